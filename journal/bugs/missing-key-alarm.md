# The alarm for a missing group key expired

**Found by** an independent tester of the operators' tools, on real processes.

**Symptom.** A rotation of a group key was saved before the replicas had the key. The ledger paused, the replicas stayed ready, and after five minutes no alarm was left.

**Cause.** The replica raised the alarm once per decided height, and the height never advanced.

**Fix.** The server checks the key at every heartbeat. Without it, it fails `/readyz` with the cause, and renews the alarm unless it is still catching up.

**Test.** `TestReplicaWithoutTheGroupKeyKeepsItsAlarmAndIsNotReady`.

**Cost.** None.
