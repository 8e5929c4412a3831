# An intact restored directory was reported as damaged

**Found by** an independent tester of the [fix that caused it](backup-without-segments.md).

**Symptom.** `store check` called a directory without blocks an incomplete copy if the second or third release had just restored it, or if its replica was recovering.

**Cause.** Every directory without an index or an intact consensus state counted as a backup, which needs the files that end one. A restore does not write them.

**Fix.** A directory with a consensus file is no copy. One with the lock file and the owner markers, and with neither final file, may be a restored one.
`store restore`, whose source must be a backup, still refuses it.

**Not fixed.** [A part of a backup](part-of-a-backup.md) can have exactly those files, and `check`, `backup` and `import` accept it if it has blocks or submissions.

**Test.** `TestCopyOfAReleaseWithBlocksOrSubmissionsIsIntact`.
