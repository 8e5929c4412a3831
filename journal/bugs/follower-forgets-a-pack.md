# A follower kept a saved record queued

**Symptom.** With two clusters of `test/machines` on one core, one follower's queue did not empty in two minutes. Thirty further faults on a quiet core did not repeat it.

**Cause,** found by reading. A follower forgets the incomplete packs that began up to the watermark's `RecoveryHeight`, once it has read up to its `Height`.
The leader took `Height` from its view, but scans up to the tip of its store, which a delayed process finds ahead of that view. It had then seen a pack's last entry
in a block above `Height`. The follower dropped the first entry before it read the last, and listed the record as unsaved until its next synchronization.

**Fix.** `Height` includes every block that the leader has scanned. `TestFollowerKeepsAPackThatTheLeaderCompletedAboveItsView` fails without it.
The seeded failovers had missed it, because their harness updates the view and the store together.
