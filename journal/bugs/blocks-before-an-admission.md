# Blocks before an admission can exist nowhere

**Found by** an independent tester of the servers, on real processes. **The bug is open.**

**Symptom.** All replicas and all older members are restored from before an admission. The admitted member proves that later blocks exist, and the ledger waits with `missing_blocks`.

**Cause.** That member's copy starts at its admission, so every copy of the blocks between the backups and the admission is gone.

**Why no fix is possible.** A hash does not give back its block. Certifying other blocks at those heights is a fork, and going on above a gap hides the loss of saved entries.
Only a later backup can end the wait. A member with `retain_blocks = 0` has all blocks, as in `TestMemberAdmittedAfterTheBackupsIsAWitness`.

**Test.** `TestKnownIssueBlocksBeforeAnAdmissionExistNowhere`.
