# A read was stale after ledger time stepped back

**Found by** our simulator. It was not tried on real processes.

**Symptom.** All replicas restarted with clocks 3 s ahead, and then with correct ones while a block was being delivered. A member answered a read without that block, which another had stored.

**Cause.** A read skips its wait if the round after the stored block has not begun. After the step, that round seemed to be in the future although it had a block.

**Fix.** When a group's reports step back by over 100 ms, the member keeps the highest time that the group's clock may have reached. Only a round after that time counts as not begun.

**Test.** `TestReadIsCurrentAfterLedgerTimeStepsBack` in `internal/sim`.

**Cost and limits.** After a step, or a submission that was delayed by as much, reads wait for reports until the chain passes that time. A member that got no report from before the step cannot notice it.
