# A minority partition that moves stops all blocks

**Found by** an independent tester of the core, on real processes.

**Symptom.** One replica of each group was cut off from the other servers, and the cuts moved on every 7 s. No block came for 21 to 25 rounds, although every group had a quorum.

**Cause.** A member left an [isolated worker](isolated-servers.md) after 2 to 15 reports. The void rounds meanwhile raised the stride, which halved the rate of reports.
Members then reached a healthy worker just before it was cut off.

**Attempts.** The bug is open. Both attempts exchange the worker with the standby, which needs no dial.

1. After 2 to 4 reports of isolation: a gap of 22 rounds remained in the simulator.
2. At the first report in which the worker lacks its own group, at most twice per outage: the longest gap on real processes fell to 2 rounds.
   `TestLoadScenarios` failed with it, however, so it was not kept.

**Test.** `TestKnownIssueMovingMinorityPartitionStopsBlocks`.
