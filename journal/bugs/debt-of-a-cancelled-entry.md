# A later entry inherited the debt of a cancelled one

**Found by** `TestOnlyBacklogsOfOutagesAreHeld`, which reported `overheld` in one of three runs. With five members on that run's schedule, one of eleven more failed, and we traced that history.

**Symptom.** An entry was queued during an outage and cancelled after it. The next entry of its ordering key was saved 56 rounds after its own debt had ended. Nothing was lost or misordered.

**Cause.** The [hold rule](../hold-rule.md) counts entries per ordering key, and dropped ready ones first both for a saved and for a cancelled request. The cancellation thus used up the later entry's release, and left it the older debt.

**Fix.** A request that leaves the queue unsent takes the counts of its own round with it. If an older entry has used its release, it takes a held one. No count is released earlier than before, so no round carries more.

**Tests.** `TestCancelledEntryPassesOnNoDebt`, `TestWithdrawalDropsTheDebtOfItsOwnEntries`. The checker and the fault test are unchanged. The history of the first failure was not kept, so we do not know that it had this cause.

**Cost.** 8 bytes of memory per queued request.
