# The wire test lacked its events by chance

**Found by** CI, and by a model's review.

**Symptom.** `TestWire` sometimes counted no search or no catch-up connection.

**Cause.** A trial of 12 rounds had no room for an outage of nine, so the catch-up workload never crashed there. The one longer trial stopped 8 of 16 members.
A round needs more than half, so they missed almost no block. We noticed that when an outage that waited for blocks never ended. The check passed on the incidental
catch-ups of other workloads. A search counted only if two reads finished before the trial's deadline.

**Fix.** Every workload with an outage crashes at least once. A catch-up pair stays down until it lacks 16 KiB of entries that no worker resends, and only its connections
count. A trial lasts until its catch-ups, searches, refusals and collisions have occurred. The trial with half of the roster down remains, and so do the leak check's features.

**Test.** `TestWire/scenarios` now counts five catch-ups, one in each mixed trial. **Cost.** Those trials are a few rounds longer.

**Left.** No trial waits for a regular round, and a saturated machine can have none.
