# A member that missed the resolution of a fork kept its discarded branch

**Found by** an independent tester of the operator's tools, on real processes.

**Symptom.** The discarded branch had a change, and one of its members was offline while the operators resolved the fork, or later restored a backup of that branch.
It raised no `fork`, and reported a discarded record as `saved`, with a receipt. Reading the code showed the same if only the surviving branch has a change below the member's height.

**Cause.** The member could not verify a header under a configuration that it never had, and relied on the servers to judge its proofs. The resolution retires the signers of those.
It compared only a checkpoint's last header with its chain, although the first transition after the branches part is certified under a configuration that it knows.

**Fix.** The member compares every transition of a checkpoint that does not extend its tip. Until it has a proof or a new block, it then asks for the transitions below its height too.
A member that has stopped keeps sending its own transitions, because the servers may be unable to verify its pair of headers.

**Test.** `TestMemberDetectsAResolvedForkWithAChange`. `TestWitnessOfTheShorterBranchStopsTheServers` now expects the stopped member's evidence.

**Cost.** A replica that sends an invalid checkpoint makes that member download all transitions from the next one.

**What remains.** If the discarded branch has rotated a replica key that signed the other one, the member ignores that header, as it must ignore a thief of the retired key
(`TestKnownIssueKeyRotationOnADiscardedBranchHidesTheFork`). It repeats the download of all transitions until its `ledger` is moved aside.
