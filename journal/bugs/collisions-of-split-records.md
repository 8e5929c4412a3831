# The rule `collision` took the copies of a split record for retries

**Found by** `TestPromisesHoldUnderFaults/port-1`, in one run.

**Symptom.** An event of the port had "6 attempts in accepted rounds and 0 collisions".

**Cause.** The checker was wrong. It took a record with one element in `entry_ids` for a record of one entry, and expected
`collisions` to be `attempts` - 1. But `entry_ids` lists only the pack that completed the record, and `attempts` sums over all its packs.
A [split](../runs.md) event is first in a pack of several entries for customs and the carrier, and then in a pack for its shipper.
Five entries and one give 6 attempts without any retry. The run's history was not kept, so that division is inferred. The writer's
test below gives the same kind of status: 4 attempts, no collision and one entry ID. The rule applies only if no round from the
submission to the saving is void or missed, which is rare for a list under faults.

**Fix.** The rule requires `collisions` = `attempts` - the saved entries of all copies, which it takes from the recipients' inboxes and finds in the
ledger. For a record of one entry, that is the same equation. It skips a record to several recipients without an ordering key in two cases where the history cannot count
those entries: no inbox page of some recipient lists them, or the record is split and was pending at a key rotation, which can dissolve a partly saved pack.

**Tests.** `TestCheckCollisionsOfASplitRecord` has a record without a retry, and unreported and surplus collisions.
`TestSplitRecordCountsTheAttemptsAndCollisionsOfAllItsPacks` pins the writer's counts, with and without a collision in the earlier pack.

**Cost.** None in the product. As before, the rule does not examine a record whose last pack has several entries.
