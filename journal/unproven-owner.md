# Another member's first-release directory was adopted

**Found by** the project's own review of [an earlier fix](owner-before-catch-up.md).

**Symptom.** A member whose `data_dir` was another member's served that inbox and sent those entries, unless a sealed record in a retained block showed the owner.

**Cause.** That format names no owner, and the absence of evidence counted as proof. The seed of a public entry derives from a key or nonce that the outbox does not store,
and a record in an inbox can have several recipients.

**Fix.** Only a sealed record of the member's own in the outbox proves the owner. Without one, the private half answers 503 until `data_dir_owner` names the key file's member.
The setting never overrides contrary evidence. `dev` sets it in a cluster that it resumes.

**Tests.** `TestVersion1DirectoryWithoutEvidenceNeedsItsOwnersName`, and on real processes `TestUpgradeContinuesTheChain`.

**Cost.** A direct upgrade from the first release needs that setting, unless the member has queued a sealed record or retains the block of one that it wrote. The node cannot check the operator's statement.
