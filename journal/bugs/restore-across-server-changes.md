# Restores across changes of servers

**Found by** an independent tester of the core, on real processes.

**Symptom.** After all replicas were restored, no block came for 130 s if six workers had been added to a group since the backups, or if two replicas of a group
had moved. The second case did not even raise `missing_blocks`.

**Causes.** Members upload only while all three groups ask. They stayed on the added workers, which the restored replicas did not know. With moved replicas, one
group had no quorum, so no server welcomed members and none saw a proof.

**Fix.** Members [leave isolated workers](isolated-servers.md), and servers [welcome members in a pause](restart-in-a-pause.md). Restoration now tolerates one group
without a quorum. Its reachable replicas confirm that blocks are missing but take no upload, and fetch the blocks from the other groups. That is safe because a forged
certificate needs keys of every group, and a replica with a quorum in its own group knows that those are not retired. With fewer quorums, a server only raises the alarm.

**Tests.** `TestRestoredBackupsContinueTheChainAcrossAddedWorkers`, `TestRestoredBackupsContinueTheChainAcrossMovedReplicas` and
`TestRestoredBackupsRaiseAnAlarmIfAWholeGroupHasMoved` in `internal/sim`.

**Cost.** Members try the added workers in turn: with six, the first block came after 32 s in one run. An isolated server now also raises `missing_blocks`.
