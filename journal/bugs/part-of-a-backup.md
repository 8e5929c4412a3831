# A part of a backup passed for a release's complete copy

**Found by** the project's own review of [two](backup-without-segments.md) [earlier](check-of-a-restored-directory.md) fixes.

**Symptom.** The `store` commands exited with 0 for an interrupted transfer that had the files of a backup without blocks, with an unused outbox or of a
first-release replica, or those of a directory that a release had restored.

**Cause.** The files cannot tell such a part from the complete copy, and the commands assumed the better case.

**Fix.** They refuse a copy that has neither the marker of its height nor submissions. The complete copy with those files holds no data.

**Tried and undone.** A refusal of all such files, with a flag for the operator's confirmation, left none of 450 random cuts of 18 backups accepted that lacked data, instead of 17.
But it also refused two of the complete backups, of a first-release replica and of a second-release member with an unused outbox. A release's backup must restore without a flag.

**Not fixed.** `TestKnownIssuePartOfABackupPassesForAnOlderBackup` and `TestKnownIssuePartOfABackupPassesForARestoredDirectory`.

**Tests.** `TestInterruptedTransferIsRefused`, `TestCopyOfAReleaseWithBlocksOrSubmissionsIsIntact`.

**Cost.** A release's backup without any block or submission is refused. An empty `data_dir` replaces it.
