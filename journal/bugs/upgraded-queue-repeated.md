# A record of the upgraded queue was saved twice, or reported cancelled

**Found by** an independent tester of the operator's tools. A member of the first release made a backup after the servers had stopped for the upgrade, and then
accepted two keyed records, which were saved after the upgrade. After a restore, one repetition was saved again, and the other was confirmed `cancelled`.

**Cause.** Such a record has no key for its author, so the node finds it only by sealing the repetition in the old way. It did so only if the outbox's first gap
began with a version 1 header. A queue outlives that release's blocks.

**Fix.** The block before the gap decides, since it tells which release last had the outbox. If it is unreadable, the node looks the record up. The horizon for
expired blocks includes the ten minutes for which that release accepted records without a new block.

**Tests.** `TestVersion1RecordInALaterBlockIsSavedOnce`, `TestVersion1RecordInAnExpiredLaterBlockIsRefused`.

**Cost.** While the block before its first gap is pruned, a node seals each new keyed record once more.
