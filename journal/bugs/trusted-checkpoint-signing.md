# Replicas signed against their trusted checkpoint

**Found by** an independent review of the design, and then shown on real processes.

**Symptom.** All nodes were restored from one backup, and the replicas' `trusted_checkpoint` was newer. All nine signed a block that contradicted
it and panicked. Four panicked again after a restart.

**Cause.** Only a witness's certificate suspended a replica. The checkpoint was checked when the block was appended, after its certification.

**Fix.** The checkpoint counts like a witness. Below it, a server votes, decrypts, signs and confirms nothing, fails `/readyz`, raises
`missing_blocks` and asks the members for the blocks. Two related gaps are closed: a replica whose stored tip contradicts the checkpoint does not
start, and a member below its own trusted checkpoint does not count as caught up.

**Tests.** `TestReplicasWaitBelowTheirTrustedCheckpoint`, `TestReplicaRefusesATipThatContradictsItsTrustedCheckpoint` and
`TestNodeBelowItsTrustedCheckpointIsBehind`.

**Cost.** If nobody has the blocks, the ledger waits until the operators remove the setting.
