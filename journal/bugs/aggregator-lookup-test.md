# A test asked a replica that was no longer the aggregator

**Found by** a run of the operator tests.

**Symptom.** `TestRosterMoreThanDoublesInTwoChanges` failed once, when the aggregator changed between two steps.

**Cause.** It looked up the aggregator, and then passed its address to `change propose --activate-connected`. Any other replica refuses that command, and says which one to ask.

**Fix.** There is no lookup. The test proposes at each replica in turn, and accepts only that refusal. It starts with the last replica, so ordinary runs meet the refusal too.

**Test.** The same one. **Cost.** None.
