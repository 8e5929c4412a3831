# A standby that took over with the previous key file dropped its queued records

**Found by** an independent tester of the fixes. `key rotate` restarted the active node first, which stopped before the standby's restart. The standby's acknowledged records became `unverifiable`.

**Cause.** An unknown past was always final, although the newer key file, which the standby got seconds later, makes it known.

**Fix.** A request whose past the operator can still make known stays queued, with the reason `missing_key`. The verification skips it until that cause ends. A cancellation or a revocation makes it `unverifiable`.

**Tests.** `TestTakeoverWithThePreviousKeyFileKeepsQueuedRecords`, `TestStandbyWithThePreviousKeyFileSendsNothingThatTheActiveNodeDecided`.

**Cost.** Submissions that are ordered after such a request wait for the restart too.

**Limit.** The wait needs a report of the other node in this process. A restart with the previous file therefore ends it with `unverifiable`, like a restore of that file:
otherwise a lost key file would stop the member's writes. A standby that has pruned blocks [cannot use the newer file](standby-after-a-rotation.md) for them.
