# Two fixes for standbys were incomplete

**Found by** an independent tester of the fixes. In 1 to 3, a node cancelled a request and stopped before its tombstone was saved, and its standby saved a repetition.

1. The first node's lists omitted a public entry, and pruning ended its receipt. The scan searched the outbox's history only at heights with a certified request.
2. After `key rotate`, that entry stayed `cancelled`. Compaction had removed the input of its seeds.
3. A sealed record had no proof of authorship. One-time keys were recovered only for certified submissions.
4. A standby that takes over with the previous key file makes its queued records `unverifiable`. That outcome is final, so the new file does not undo it.

All four are open, with tests in README.md.
