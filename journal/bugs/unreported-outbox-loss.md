# A restored outbox hid public entries without an omission

**Found** in our own design, and reproduced by an independent tester of the clients: after a restore, a search listed 1 of 4 public entries and exited with 0.

**Cause.** The node looked for signs of a loss only in the blocks, and public entries carry none.

**Fix.** The outbox now knows that it is a copy. Its file of acknowledged transactions holds its own inode number and birth time, and
`store restore` empties it. The outbox keeps that fact until the archive of sent records has stored the gap, which includes blocks that a
checkpoint has skipped. Change times were rejected: a `chown` at every start would look like a restore.

**Tests.** `TestCopiedOutboxIsIncompleteUntilCleared`, `TestRestoredOutboxIsReportedUntilItIsDismissed`, and on real processes
`TestRestoredOutboxOfPublicEntriesIsReported`.

**Cost.** Every restore, and every move to another file system, needs `meridian outbox dismiss-loss`.

**What remains.** A snapshot of the file system leaves the same disk as a restart (`TestKnownIssueSnapshotHidesLostPublicEntries`).
[The fix for an early loss of the disk](early-disk-loss.md) lists the attempts.
