# A pruned copy was not compared with an older checkpoint

**Found by** an independent tester of the operator's tools, on real processes.

**Symptom.** A member got a `trusted_checkpoint` of another branch, whose height it had pruned. It started, and answered `saved` on its own branch.

**Cause.** Pruning left no hash to compare.

**Fix.** A member's store keeps 8 bytes of each block's hash, with a checksum, and backups include them. The trusted checkpoint is compared with those,
and so are the positions of an outbox or an archive from an old backup.

Refusing every checkpoint below the first retained block was rejected. By default, a node would then not start with a published checkpoint that is over 32 hours old.

**Test.** `TestPrunedCopyIsComparedWithAnOlderCheckpoint`.

**Cost.** One more write per block, and 12 bytes that are never pruned: 380 MB a year.

**What remains.** There is no hash of a block that an earlier release pruned, or that precedes the copy
(`TestKnownIssueCopyWithoutHashesIsNotComparedWithAnOlderCheckpoint`). Changes are always compared, so a checkpoint from after the resolution of a fork is never affected.
