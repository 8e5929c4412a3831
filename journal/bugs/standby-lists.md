# A standby's lists lacked the first node's public entries

**Found by** an independent tester of the clients. After a failover, an export had 2 of 4 submissions and exited with 0.

**Cause.** The archive looked for another outbox only in the blocks before the start of its process.

**Fix.** A later block is reported as `lost_outbox` too if it has a sealed record of this member that the outbox lacks, or any public entry during an absence with a known other node.

**Test.** `TestSubmissionsOfAnotherNodeAreReported`.

**Cost.** A standby needs `outbox dismiss-loss` after it takes over. A frozen node whose replacement saved only public entries still notices nothing, as after a snapshot.
