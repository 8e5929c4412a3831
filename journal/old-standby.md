# A standby of the third release confirms a wrong cancellation

**Found by** an independent tester of the fixes to overload. **The bug is open.**

**Symptom.** Under a stride with late blocks, an upgraded node died. Its standby, still on the third release, reported a request as `cancelled`, and the next block held its entry.

**Cause.** The [longer attempt window](attempt-window-under-a-stride.md) exceeds that release's barrier. The same standby does not find this version's tagged tombstones.

**Not fixed.** An active node does not know its standby's version, and the short window saved no entries on slow links. The upgrade steps put the standby first.

**Test.** `TestKnownIssueAttemptOutlastsTheBarrierOfAnOldStandby` shows the cause, and runs no old program.
