# The fork procedure halted the ledger if only members held the longer branch

**Found by** an independent tester of the operator's tools, on real processes.

**Symptom.** All replicas were rolled back, and members returned with the longer branch. After the manual's three steps the replicas stayed at height 0 without an alarm, and the rotation timed out.

**Cause.** The procedure assumed that a replica holds the longer branch. A member that a fork has stopped sends only the evidence, so no replica learns of its blocks.

**Fix.** Step 1 now has each replica import a member's copy. Stopped members still offer nothing: those on the discarded branch would offer theirs too, and a replica without blocks could take it.

**Test.** `TestForkIsResolvedToABranchThatOnlyAMemberHolds` follows the procedure, and times out without the import.

**Cost.** One more step. Operators who omit it still get no alarm.
