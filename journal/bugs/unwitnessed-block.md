# A block without a witness can be replaced

**Found by** our simulator, and by an independent tester of the core on real processes. **The bug is open.**

**Symptom.** Replicas 0 and 1 of each group certify a block, which reaches nobody else. Replica 0 is rolled back, replica 1 is silent, and replicas 0 and 2 certify another block.

**Attempt.** Start-up recovery ended only after replies from all replicas, or from enough replicas of some group that they share two with every majority.
That removed this fork. It left the fork after a rollback of all replicas, who all reply.

It also ended two documented recoveries in groups of three: a restart of all replicas while one of each group stays down, and a rolled-back quorum that gets its blocks
from members. 14 of the 250 default seeds no longer resumed. `TestRestartScenarios`, `TestRolledBackQuorumContinuesTheChain`, `TestSharesAreCombinedDuringRecovery`
and others failed. We removed the rule.

**Why no rule serves.** In a second history, all replicas lose power at the instant of the snapshots, and replica 1 of each group never returns. No block was certified.
Every running node has the same disk and gets the same messages in both histories. The second must resume, and any wait for replica 1 lasts for ever.
If all replicas are rolled back, no node has any trace of the block.

A replica could recognize a file copy by its inode, as the outbox does. That misses disk snapshots, and would halt `TestRolledBackReplicasLoseNothing`, so it was not built.

**Test.** `TestKnownIssueRollbackReplacesAnUnwitnessedBlock`. Groups of four or five exclude the first case. No member has reported an entry of the replaced block as saved.
