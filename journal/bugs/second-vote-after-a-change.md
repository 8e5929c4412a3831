# A rollback across a change of replicas permitted a second vote

**Found by** our review of the protocol. It was not tried on real processes.

**Symptom.** A replica was rolled back to before a change of replicas. The replaced replicas still ran without that block, and answered its recovery.
It then fetched the later blocks, and prevoted for a second value in a view in which it had voted.

**Cause.** Replies bound a replica's votes because every later quorum includes one of their senders. That holds only under the senders' configuration.

**Fix.** A replica repeats its recovery after each block that changes the replicas' keys, until it has certified a block that does not.

**Test.** `TestRollbackAcrossAChangeOfReplicasPermitsNoSecondVote` in `internal/server/replica`. It replaces an expected failure that drove the consensus package alone, which knows no chain.

**Cost.** If such a change is the first block after a start, the next vote waits for one more query, up to 1.5 s, and two view changes.
