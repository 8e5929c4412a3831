# A held rotation marker delayed new submissions

**Found by** an independent tester, by reading. A marker that was queued just before a long stop was held like a backlog, and new submissions waited for it.

**Cause.** The hold rule applied to markers. Small rosters hide that, since they release short queues at once.

**Fix.** A marker is never held. It depends on no submission, and normally leaves just after a start anyway.

**Test.** `TestMarkerFromBeforeALongStopDelaysNoSubmission`, with 200 members.

**Cost.** Two entries for each pending rotation directly after an outage.
