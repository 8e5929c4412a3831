# Stale reads after a worker's checkpoint

**Found by** an independent tester of the core, on real processes.

**Symptom.** A member and its three stand-alone workers were cut off for 12 blocks, and returned while rounds were void. For all 40 s observed,
the member gave an empty inbox with status 200 and reported that it had caught up, at height 3 of 15.

**Cause.** A stand-alone worker that lacks over 8 blocks jumps to a checkpoint. That moved the server's tip but not the worker's own copy of
the height, which only a block or a change updated. Its reports then stated the old height as the latest.

**Fix.** A block and a checkpoint advance the worker through one function. A checkpoint also drops the blocks that still await release.

A report can say only that one more block may be signed, and it said the same when several were. A worker whose group may have signed two more
blocks now states no bound. A replica with an empty or restored disk counts as having signed any block until its recovery ends.

**Test.** `TestWorkerReportsTheHeightOfItsCheckpoint` in `internal/sim`, with the new property `freshness`.

**Cost.** None measured.
