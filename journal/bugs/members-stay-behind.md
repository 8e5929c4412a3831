# Members that had fallen behind never caught up

**Found by** a run of the world load on separate machines. Eight of the members' 100 machines were short of processors for a while, and their members ended 50 to 120 blocks behind, also where the machine had recovered.

**Causes.** Each replica subtracted a worker's load from its budget for catch-up, although it had no members. The 15 replicas sent 25 MB/s each, their messages to servers included, while 800 members need 560 MB/s.
And each further skip of a member's tip discarded the blocks that it held above its gap, so one missed content in a while sent all of them through the replicas.

**Fix.** A replica that is no member's first choice gives catch-up half of its link. Held blocks survive a skip, and the gaps close one by one.

**Tests.** `TestReplicaWithoutMembersGivesCatchUpHalfOfItsLink`, `TestSecondSkipKeepsTheBlocksAboveTheFirstGap` and `TestBackfillSkipsTheBlocksBetweenTwoGaps`. The second cause is from reading the code, and no run has confirmed the cure.

**Wrong first fix.** Moving the transfer ahead whenever the gap started above it undid the repetition of a whole section, which hides when a disk stalled. A test caught that.
