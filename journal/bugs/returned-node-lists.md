# A returned node's lists lacked its standby's public entries

**Found by** an independent tester of the core. After a kill or a partition and a failover, the first node listed 1 of 2 entries, without an omission.

**Cause.** The archive decided about each block once. It scanned the missed blocks before workers reported the other node, and ignored that report for blocks before its own start.

**Fix.** The scanner remembers the latest block with a public entry that the outbox lacks. Every scan asks whether the absence around that block had another node, and then reports `lost_outbox`.

**Test.** `TestReturnedNodeReportsPublicEntriesOfItsStandby`.

**Cost.** The returned node needs `outbox dismiss-loss`, as a standby does.

That block was at first [only in memory](restart-before-duplicate-report.md).
