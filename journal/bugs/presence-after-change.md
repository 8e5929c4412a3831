# Absent members counted as connected after a change

**Found by** independent testers of the core and of the operator's tools. Within four rounds of a change or of an aggregator's election, `propose` admitted new
members as active although the ledger then lacked its majority, and rounds stopped.

**Cause.** A new aggregator counts misses from zero, so every absence looked brief, and a brief one counts as connected.

**Fix.** An absence is brief only if this aggregator has accepted the member before it. Until it can tell, its answer is `provisional`, and the commands wait for
up to 14 rounds. They also wait while it has audited no round under the new configuration. If it yields meanwhile, its
provisional answer applies: the first version dropped that, and a second tester stopped the ledger again.

**Tests.** `TestNewAggregatorTakesNoLongAbsenceForABriefOne`, `TestPresenceIsAwaitedAfterAChange`.

**Cost.** A `change` command with `--admin` can take 5 rounds longer after a change, and 14 while rounds are paused.
