# A dismissal during a pause had no effect

**Found by** an independent tester of the documented move. `outbox dismiss-loss` exited with 0, and `lost_outbox` appeared once rounds resumed.
Another tester found that a revoked member, which gets no further block, could never dismiss a loss.

**Cause.** The archive recorded the loss only with its next block, so there was nothing to dismiss. It also applied no dismissal before the end of the downtime.

**Fix.** An incomplete outbox at once makes the next height a gap. A dismissal applies immediately, and covers the rest of the downtime.

**Test.** `TestDismissalDuringAPauseIsFinal`.

**Cost.** Until the next block, the omission names a height that does not exist yet.
