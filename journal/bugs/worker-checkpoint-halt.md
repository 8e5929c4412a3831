# A halt after workers caught up in a pause

**Found by** an independent tester of the core, on real processes.

**Symptom.** One group's stand-alone workers were frozen for 14 blocks and resumed while another group had no quorum. After the last fault, no
block came for 130 s, although all 18 servers were ready.

**Cause.** The workers [kept their old height](worker-checkpoint-stale-reads.md) after the checkpoint. A worker lists no member that is ahead of
it, so every round lacked half of the members, and only a block would have corrected the height.

**Fix.** The checkpoint advances the worker.

**Test.** `TestWorkerListsMembersAfterACheckpointInAPause` in `internal/sim`.

**Cost.** None.
