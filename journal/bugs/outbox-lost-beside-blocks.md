# A lost outbox went unreported if the node already had the blocks

**Found by** independent testers of the operator tools and of the clients: after `store import`, and when `ledger` or `sent` survived the loss.

**Cause.** Stored blocks counted as proof that the member had run with this directory and submitted nothing.

**Fix.** They count only if the archive exists too, or the first release stored them. An archive with records beside an outbox without a log is a loss.
The node then creates the log, so that a dismissal survives a restart.

**Tests.** `TestRemovedOutboxIsReportedUntilItIsDismissed`, `TestOutboxWithoutALogIsLostOnlyIfTheMemberRanWithAnotherDisk`.

**Cost.** A late first start on imported blocks can need `outbox dismiss-loss`, like one on an empty disk.
