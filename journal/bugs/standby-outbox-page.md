# A standby's outbox page lacked the active node's latest record

**Found by** an independent tester of the lists. For about a second after it was cut off, a standby served a full page without that record. The next page had it, out of order.

**Cause.** The list assumed that a block in transit can only change the node's own unsaved submissions. Another node's record is inserted by its round, so it precedes a later repetition.
Lists without a filter had the same mistake, and never waited. Inbox, timeline and block pages are in ledger order, so a full one is final.

**Fix.** A full page is final only if its newest submission is no later than the stored tip. A standby puts every list that includes saved records behind the read barrier.

**Test.** `TestOutboxPageOfAStandbyIncludesARecordInTransit`.

**Cost.** A standby's last outbox page waits for a round.
