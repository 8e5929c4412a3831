# A node that restarted in a pause confirmed a cancellation that its standby ignored

**Found by** an independent tester of the fixes. With two groups down, a node accepted a keyed record and was stopped. The client repeated the request at the standby.
After its restart the node answered `cancelled`. When the groups returned, the standby delivered the record.

**Cause.** The node trusted the pause that its previous process had stored. Only the duplicate reports of two groups ended that trust, while one group sufficed to confirm the tip.

**Fix.** The stored pause counts only once workers have answered three of the last eight shares, and no group has reported another process in it.

**Test.** `TestCancellationInAPauseAfterARestartExcludesAStandby`. The tester's script passes.

**Cost.** For about three rounds after a restart in a pause, a cancellation is stored but answered with 409. One dishonest group can extend that to the whole pause.

**Open.** A standby that no worker reports, because it is cut off, can still send the request before the tombstone is saved (`TestKnownIssueUnreportedStandbySendsARequestCancelledInAPause`).
The node sees what it sees without a standby, so a fix would refuse every cancellation after a restart in a pause.
