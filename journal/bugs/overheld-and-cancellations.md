# The rule `overheld` ignored cancellations

**Found by** a recorded check of the promises, and by `TestOnlyBacklogsOfOutagesAreHeld`, which failed twice on a busy machine. Both causes are faults of the checker.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a long outage, a member saved 7 of 8 entries for nine rounds, and none of a batch | The batches' write carries the tombstones of its many cancellations first, and they look like decoys | Each reported cancellation accounts for two unused writes, at most two a round. Idle rounds use them up | `TestOverheldCountsEachTombstoneOnce` |
| A pack waited nine rounds | Its batch had a cancellation that took 1.1 s to confirm. The pack left in the next round | A request is ready once the earlier cancellations of its own queues are confirmed, and at the latest after an attempt window and two more steady rounds. An independent checker asked for that bound | `TestCancellationExcusesOnlyItsQueueUntilItIsConfirmed` |

Both histories now pass, and seven passing histories of the hold test keep all their cases. The history of its other failure, at the same member, was not kept.

**Cost.** None.
