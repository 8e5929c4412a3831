# A halt during a replica's key rotation

**Found by** an independent tester of the core, on real processes.

**Symptom.** One replica of a group was down. A second was cut off just as it certified the block that rotated its own key, so no other server had
that block. After the cut ended, no block came.

**Cause.** The others knew only its old key. Catch-up accepted another key only after all replicas had failed, and the equally old peers kept answering.

**Fix.** A server that lacks a quorum accepts any key for catch-up. It verifies the blocks as always.

**Test.** `TestOnlyTheRotatedReplicaHasTheCertificate` in `internal/sim`.

**Cost.** Whoever controls a replica's address can offer blocks to a server without a quorum. Before, that needed the failure of all its connections.
