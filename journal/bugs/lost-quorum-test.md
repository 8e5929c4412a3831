# A block in the first round of a pause

**Found by** runs of the process tests on a loaded machine.

**Symptom.** `TestLostQuorumPausesRoundsUntilItReturns` saw a block of the second round after the loss, certified after the quorum's return.

**Cause.** Consensus keeps the first candidate that it cannot decide. The test assumed that this is of the first round after the loss. If the aggregator survives, that round lacks
the members of the lost workers and is void, while the second one is within the failure timeout and the grace period. The test kills replica 0, which is the aggregator unless load has moved the role.
The simulated clock reproduces that block exactly. The logs of the two real failures were not kept, so their cause is inferred.

**Fix.** The product follows docs/protocol.md. The process test accepts that one block, if the first round has none and the survivors had not yet reported the loss.

**Test.** `TestLostQuorumVoidsRounds` states exactly which rounds get a block: none if the aggregator is lost, and none after the grace period. **Cost.** None.
