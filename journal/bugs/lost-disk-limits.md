# Two limits of the recovery of lost disks

**Found by** our review of the protocol, and by the simulator. **Both are open.** In each, every group of three has a silent replica.

## A false claim of an intact disk

Two groups also have an empty disk. The third, a dishonest one, denies a decision and claims that both its replicas kept their disks. The empty replicas then vote again.

**Attempt.** Recovery required intact disks in two groups instead of one. That removed the second decision. But 8 of the 250 default seeds no longer resumed, nor did
`TestReadableStatePermitsNoWait`, `TestInitializedNewReplicaIsAWitness` and `TestQuorumWaitsForHiddenBlocks`. The rule breaks the documented progress
"once half of some group answers with its disks", so we removed it.

**Why no rule gives both.** If the third group is honest and nothing was decided, it sends the same replies. A replica can prove that it has a vote, but not that it has none.

**Test.** `TestKnownIssueFalseClaimOfAnIntactDiskPermitsASecondDecision`.

## A wait although every group has a majority

All three groups also have an empty disk. The empty and the silent replicas are a quorum. In one history they certified blocks while the others were cut off, and in another
they did not. The running replicas have the same disks in both, so resuming in the second forks the first. `TestResumptionWithoutIntactDisksForks` removes the wait, and gets that fork.

**Test.** `TestKnownIssueEmptyDisksAndStoppedReplicasHaltTheLedger`.
