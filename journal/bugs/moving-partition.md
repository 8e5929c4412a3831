# A minority partition that moves stops all blocks

**Found by** an independent tester of the core, on real processes.

**Symptom.** One replica of each group was cut off from the other servers, and the cuts moved on every 7 s. No block came for 21 to 25 rounds, although every group had a quorum.

**Cause.** A member left an [isolated worker](isolated-servers.md) after 2 to 15 reports. The void rounds meanwhile raised the stride, which halved the rate of reports.
Members then reached a healthy worker just before it was cut off.

**Failed attempts.** Both exchanged the worker with the standby, which needs no dial.

1. After 2 to 4 reports of isolation: a gap of 22 rounds remained in the simulator.
2. At the first report in which the worker lacks its own group: `TestLoadScenarios` failed. A worker that is only behind sends that report too.

**Fix.** The exchange follows the first report that lacks the quorums of all three groups, also between the two parts of a submission.
Of two isolated workers, the member uses the one with the older evidence. A dial still needs 2 to 4 reports, or 8 to 15 if all groups' workers are isolated.
The inputs are reports and the member's public key.

With six members on real processes and six moves, the longest distance between blocks fell from 16 rounds to 3, in one run each.

**Tests.** `TestBlocksContinueDuringAMovingMinorityPartition`. `TestMembersReplaceAnIsolatedStandby` shows that the exchanges do not prevent the dial.

**Cost.** One repeated early part per exchange. After a brief cut, a worker's members stay away for 24 to 47 rounds in a group of three.
After a lasting one they keep it as their standby, and try it up to three more times, before they replace it.

## Regression: members concentrate on one replica

**Found by** an independent tester of this fix, on real processes. After a 3 s cut of two replicas, the third kept 12 of 18 members. Operators size it for 9.

**Cause.** Members also exchanged workers while the whole group was paused. A standby sends no report, so nothing reverted the exchange.

**Fix.** A member reverts a group's exchanges once all three workers report, for one submission, that the group lacks its quorum, and one of them has its own.
A worker that the member has judged isolated stays avoided. The tester's script now ends with 6 members on each replica, 10 s after the cut, in one run.

**Test.** `TestBriefQuorumLossDoesNotConcentrateMembers`.

**Cost.** A member that returns to a worker which is still cut off after the pause needs one more report to leave it.

## Still open: most members are distant

If all members have a round trip of 250 ms, blocks still come over 8 s apart (`TestKnownIssueMovingPartitionDelaysBlocksOfDistantMembers`).
The void rounds cause a stride. Servers also take the heartbeats that TCP delivers after a cut for congestion, and then need 2 s to detect the next cut.

Ignoring heartbeats that are over 4 s late shortened the gaps in one simulated run, and passed `TestLoadScenarios`. Another run still exceeded 8 s, so that change was not kept.
