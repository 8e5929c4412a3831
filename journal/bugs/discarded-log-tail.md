# A lost commit file restored discarded records

**Found by** a developer of the archive, by reading, and then shown by a test.

**Symptom.** An archive left a discarded branch, and later lost its commit file. It then listed the discarded record again.

**Cause.** The rollback lowered the committed size of the log, and left the bytes. The recovery of a commit file adopts every intact item.

**Fix.** The rollback truncates and syncs the log after its commit. A crash between the two leaves the bytes until later records overwrite them.

**Test.** `TestLostCommitFileRestoresNoDiscardedRecord`. The fix costs one fsync per rollback.
