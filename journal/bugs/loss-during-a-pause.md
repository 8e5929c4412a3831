# A loss of the outbox went unreported after a start in a pause

**Found by** an independent tester of the private half. `outbox` listed 1 of 4 acknowledged records and exited with 0.

**Cause.** The report is a range of blocks. The downtime had none, and the outbox's own flag was cleared all the same.

**Fix.** The first block after such a downtime is the range.

**Test.** `TestLossOfTheOutboxIsReportedAfterADowntimeWithoutBlocks`.

**Cost.** A restore or a move during a pause needs `dismiss-loss` like any other.
