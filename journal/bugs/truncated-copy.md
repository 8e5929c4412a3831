# An outbox log that was truncated during a move raised no alarm

**Found by** an independent tester of the private half. Three acknowledged IDs gave 404.

**Cause.** The count of acknowledged transactions was discarded if its file was a copy.

**Fix.** The count holds for a copy too.

**Test.** `TestTruncatedCopyIsDamaged`.

**Cost.** A file copy of a running node that reads the log before the count can raise the alarm. `store backup` reads the count first.
