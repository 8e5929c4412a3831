# An unconfirmed cancellation was forgotten with its tombstone's block

**Found by** seeds 411, 818, 1019 and 1067 of `TestRandomEventsKeepEveryAnswerTrue`, once [cancellations waited longer](overlapping-terms.md). The record was sent after a restart.

**Cause.** The tombstone is the only record of such a cancellation. The outbox dropped it once it was saved, and a block that the node has not missed is pruned without an index.

**Fix.** A saved tombstone stays in the log while an earlier submission is pending, and a start loads it.

**Test.** `TestUnconfirmedCancellationOutlastsTheBlockOfItsTombstone`.

**Cost.** About 2 KB of log per such tombstone.
