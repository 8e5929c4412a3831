# A standby of the third release confirmed a wrong cancellation

**Found by** an independent tester of the fixes to overload.

**Symptom.** Under a stride with late blocks, an upgraded node died. Its standby, still on the third release, reported a request as `cancelled`, and the next block held its entry.

**Cause.** The [longer attempt window](attempt-window-under-a-stride.md) exceeds that release's start-up barrier.

**Fix.** An active node cannot know which program will follow it, and the short window saved no entries on slow links. A worker can: earlier releases send no start time marker.
It withholds their confirmed height until that block's short window covers the long ones. A standby that was standing down needs nothing, since it waits longer than a candidate lives.

**Test.** `TestBarrierOfTheThirdReleaseCoversALongAttemptWindow`. Under a stride, the real program of the third release passed its barrier 4 rounds after the tip at its start, where
attempts reach 6. It now passes after 8. We did not reproduce the wrong answer itself, which needs blocks that are almost 4 s late.

**Cost.** Under a stride, an earlier release starts two blocks later, and this one gets its confirmed height only after its first early part.
