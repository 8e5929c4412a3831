# The upgrade ended the queue of a node that had started from a checkpoint

**Found by** an independent tester of [an earlier fix](upgrade-dropped-queue.md). Two keyed records that 359ac9d had queued became `unverifiable`.

**Cause.** An archive that starts after the member's admission counted as a sign of a lost outbox. Every first start from a checkpoint leaves one.

**Fix.** Only an incomplete outbox or a `lost_outbox` report is such a sign.

**Test.** `TestUpgradeKeepsTheQueueOfANodeStartedFromACheckpoint`.

**Cost.** If that release lost a disk without reporting it, its queue is sent as it would have sent it. Recipients drop a second copy.
