# An outbox that had lost its end opened without an alarm

**Found by** a model's review of the design, which cut a log in half and opened it. Damage to both copies of the last transaction had the same result.

**Cause.** Only later commits of the log said how much of it was durable, so the loss of all of them looked like a torn tail.

**Fix.** Each commit counts the transactions with a change. After the log's fsync, and before the acknowledgement, that count goes to a second
file. A log with a lower count is damaged: the node raises `outbox`, and `store check` fails. Deleting the second file accepts the loss, which lists
then report as `lost_outbox`. Syncing the log's two copies in turn was rejected, since it would not show a truncation.

**Tests.** `TestLossOfTheLastTransactionsIsReported`; `TestNoDiskFailureMakesAnOutboxIncomplete` excludes false alarms.

**Cost.** A second fsync for each group of submissions, one descriptor, and format version 4. A failed write of the count does not fail its
request, so the count is too low until the next one. No fix can bring back the unsaved requests of a lost disk.
