# Members left workers that were only slow

**Found by** the simulator's load seeds.

**Symptom.** With processors at a quarter of their need for 60 s, members changed workers up to 8.6 times per group. The limit is 4. Load seed 13 of 140 failed for that.

**Cause.** A member judged each worker alone. When all were slow, it left each after about three rounds, and repeated its early part at the next.

**Fix.** While reports of two groups have shown a backlog within 16 rounds, and no block has been on time since, reports may be 12 rounds later and a miss is no reason to leave.
One group cannot cause that. A closed connection or a machine that acknowledges nothing still counts as before, and so does a contradiction between the groups.

**Tests.** `TestStarvedProcessorsCauseFewWorkerChanges` has 32 seeds, and `TestSeedsThatFailedEarlier` the load seeds 13, 34 and 56.
A timeout that only grew with the stall left one seed at 4.5 changes.

**Cost.** If a worker freezes during such an overload, its members stay for up to 13 rounds.
