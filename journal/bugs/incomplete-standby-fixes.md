# Two fixes for standbys were incomplete

**Found by** an independent tester of the fixes. In 1 to 3, a node cancelled a request and stopped before its tombstone was saved, and its standby saved a repetition.

1. The first node's lists omitted a public entry, and pruning ended its receipt. The scan searched the outbox's history only at heights with a certified request.
2. After `key rotate`, that entry stayed `cancelled`. Compaction had removed the input of its seeds.
3. A sealed record had no proof of authorship. One-time keys were recovered only for certified submissions.
4. A standby that takes over with the previous key file makes its queued records `unverifiable`. That outcome is final, so the new file does not undo it.

**Fix of 1.** The scan searches a history with a cancelled or unverifiable submission at every height (`TestCancelledEntryThatAStandbySavedIsArchived`).

**Fix of 2.** The history keeps the seed input of such submissions (`TestCancelledEntryThatARotatedStandbySavedIsReportedSaved`).

**Cost.** Such a node does one index lookup for each entry that it scans, which was not timed, and keeps 32 more bytes for each such submission. Neither fix repairs what an
earlier release has scanned or compacted.

The rest of 1 is in [rotated-standby-entry.md](rotated-standby-entry.md), and 4 in [takeover-with-previous-key.md](takeover-with-previous-key.md).

**Open**, with a test in README.md: for 3, resolving the submission in `RecoverOneTimeKey` passed a unit test without a rotation, but not one with it, nor the tester's script. It was left out.
