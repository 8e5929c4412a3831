# A member kept a discarded branch that it could not compare

**Found by** the project's own review of [two](checkpoint-after-a-fork.md) [earlier](pruned-hashes.md) fixes.

**Symptom.** An outbox and archives of a discarded branch stayed in use if the new ledger copy started above them and no rotation followed. A `trusted_checkpoint` of another
branch was accepted if its block was pruned, and an earlier release had stored it or a power loss had dropped its hash.

**Cause.** An unknown hash counted as equal, and hashes were written only when a block was appended.

**Fix.** Private data whose hash the ledger copy cannot compare answers 503, until the copy is fetched from earlier or `fork_free_height` confirms the branch.
Before it removes a segment, the store writes and syncs the hashes that it lacks, 256 per appended block. It also records the hash of its starting checkpoint.

**Tests.** `TestOutboxBelowACheckpointStaysClosedUntilItsBranchIsConfirmed`, `TestArchiveBelowItsLedgerCopyStallsUntilItsBranchIsConfirmed`,
`TestMissingHashesAreWrittenBeforeTheirBlocksAreRemoved` and `TestHashOfTheStartingCheckpointIsRecorded`. The refusal, the setting and the hashes after an upgrade were also tried on real processes.

**Cost.** A member that keeps its private data and skips blocks by a checkpoint needs the setting. After an upgrade, the removal of an old segment reads its headers first.

**What remains.** A block that an earlier release pruned, or that precedes the copy, has no hash (`TestKnownIssueCopyWithoutHashesIsNotComparedWithAnOlderCheckpoint`), nor has a release's
private data. A refusal would stop every upgrade, and every member that trusts a checkpoint from before its admission.
