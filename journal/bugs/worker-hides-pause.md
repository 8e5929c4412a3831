# Stand-alone workers hid a pause

**Found by** an independent tester of the core, on real processes.

**Symptom.** With one group down, a member on stand-alone workers raised `no_blocks` instead of `paused`. With two down, it answered reads and
new records with 503, while a member on replicas accepted both.

**Cause.** A stand-alone worker has no link to the other groups, so its reports never named them as paused.

**Fix.** A replica's heartbeat names the groups without a quorum, and the worker reports those that most of its live replicas name. The three bits
use the spare bits of `TrustedReplicas`. A new field would have needed a new wire version, and so a simultaneous upgrade of all members.

**Test.** `TestMemberOfStandAloneWorkersRecognizesAPause` in `internal/sim`.

**Cost.** None. It takes effect once a group's workers and replicas are upgraded.
