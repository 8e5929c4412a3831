# A returned node's lists lacked its standby's public entries

**Found by** an independent tester of the core. After a kill or a partition and a failover, the first node listed 1 of 2 entries, without an omission.

**Cause.** The archive decided about each block once. It scanned the missed blocks before workers reported the other node, and ignored that report for blocks before its own start.

**Fix.** The scanner remembers the latest block with a public entry that the outbox lacks. Every scan asks whether the absence around that block had another node, and then reports `lost_outbox`.

**Test.** `TestReturnedNodeReportsPublicEntriesOfItsStandby`.

**Cost.** The returned node needs `outbox dismiss-loss`, as a standby does.

**Still open.** That block is only in memory, so a second stop before the workers' report loses it (`TestKnownIssueRestartBeforeTheDuplicateReportHidesPublicEntries`).
Storing it needs a new format of the commit file. Reading the absence again at each start would undo a standby's dismissal.
