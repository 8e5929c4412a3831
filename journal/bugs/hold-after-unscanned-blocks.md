# A follower lost a held record when its inbox was rebuilt

A node started from a checkpoint in the middle of an author's run. The run's next pack waited for positions in the skipped blocks, so it stayed held, and a follower passed its block expecting to get it later.
The node then rebuilt its inbox from all blocks, which is the remedy for skipped ones. That gave the record a cursor in its own block, behind the follower. The follower had an omission only for the skipped blocks.

The simulator found it in a seed with random gaps. After unscanned blocks, the block of a held pack is now an omission until its release, as that of an unfinished record already was.

Test: `TestHoldAfterUnscannedBlocksIsAGapUntilItEnds`.
