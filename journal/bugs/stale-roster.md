# A member denied a member that was already admitted

**Found by** an independent tester of the core, who also suspected the outbox list.

**Symptom.** A member that was cut off for a second, or 250 ms away, answered 400 "is not a member" for a name that another member listed, and `GET /v1/members` omitted it.
`GET /v1/outbox?state=saved` could omit a record that its recipient already had.

**Cause.** These answers accepted a tip that was confirmed within the last few rounds. Only blocks and archives had a read barrier.

**Fix.** The roster, the check of a filter's name and the refusal of an unknown recipient wait for a barrier on the verified tip, or give 503. A submission to known
recipients does not wait. A revoked name is never reused, so its refusal is final. An outbox list with `state=saved` or `since` waits for the barrier, and reports
the omission `behind` without it. Other outbox lists, statuses and the start of an event stream need none: a block in transit adds no element to them, or arrives as an event.

**Tests.** `TestAnswersIncludeABlockInTransit`, `TestSubmissionsAndOutboxDoNotRequireTheBarrier`.

**Cost.** Each of these answers takes about one more round.
