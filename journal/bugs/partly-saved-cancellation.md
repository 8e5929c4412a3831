# A restart cancelled a partly saved record

**Found by** an independent tester of the private half. A client cancelled a record of 13 entries during the attempt that saved 8. After a restart it was `cancelled`, although its
recipients could decrypt those 8. The third release refused that cancellation and completed the record.

**Cause.** Only the process's memory knew that the cancellation had come too late. It posted the tombstone anyway, which every later term had to obey.

**Fix.** Tombstones wait while an earlier undecided request of several entries is in flight or partly saved. If a part is saved and no tombstone is, the verification removes the tombstones
from the outbox and completes the record. That decision needs only the outbox and the ledger. A saved tombstone still cancels, since another process may have confirmed it.

**Tests.** `TestPartlySavedRecordIsCompletedDespiteAStoredCancellation`, `TestTombstonesWaitForTheOutcomeOfAPartialAttempt` and `TestSavedTombstoneCancelsAPartlySavedRecord`.
They replace `TestStoredCancellationOfAPartlySavedRecordIsUnconfirmed`, which asserted the bug. With real processes and a kill, both of two such records were cancelled before, and are delivered now.

**Cost.** Other cancellations' tombstones wait for that decision too: one block, or the scan after a start.
