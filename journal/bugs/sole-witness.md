# Replicas waited for a block that they had signed

**Found by** an independent tester of the core, by reading, and then shown in the simulator. It was not shown on real processes.

**Symptom.** All replicas lost a block's certificate, as a power loss can cause. The only member with that block proved it and left before its upload. No block followed.

**Cause.** A proof suspends a replica until it has the block, and it took that only from another node, although its consensus state held the same block without a certificate.

**Fix.** A replica attaches the proof's certificate to its stored block if the headers are equal, and verifies and commits the result like any other block. The fix has no cost.

**Test.** `TestReplicasCompleteASignedBlockWithAWitnessCertificate`.
