# An upgrade from the first release reported an intact outbox as lost

**Found by** an independent tester of the operator's tools. After one restart under that release and a later sealed record, the upgraded node reported `lost_outbox`.

**Cause.** The conversion renumbered the submissions after the history, but kept the old last sequence. The newest records seemed to be submitted after the start.

**Fix.** The conversion updates that sequence.

**Test.** `TestLastSequenceIncludesTheMigratedHistory`.

**Cost.** None.

**Open.** The third release has the same bug, and its stored report outlasts the next upgrade (`TestKnownIssueFalseLossReportOfTheThirdReleaseRemains`). Removing reports
of that release would also hide true losses of public entries, which leave no other evidence.
