# A cancellation got no tombstone if many were waiting

**Found by** an independent tester of the clients. Of 100 cancelled records, 40 were delivered after a lost disk, with `max_queued_entries = 60`.

**Cause.** The outbox bounded its tombstones by dropping new ones without a notice.

**Fix.** Every cancellation stores its tombstone. The outbox refuses new submissions instead while `max_queued_entries` tombstones wait, which
bounds them at about twice that limit. Refusing the cancellation would have let the record be sent.

**Test.** `TestEveryCancellationGetsItsTombstone`.

**Cost.** 429 for submissions after that many cancellations, until a tombstone is saved.
