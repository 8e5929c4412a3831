# A restored outbox sent records whose tombstones were pruned

**Found by** an independent tester of the clients. An old outbox beside a ledger copy with a short retention sent two cancelled records. So did a
backup without `pruned-index`.

**Cause.** A complete archive of sent records counted as knowledge of pruned blocks, but it holds no tombstones.

**Fix.** Blocks that this outbox never read, or whose index is missing, make the past of sealed records unknown too. The loss of the index is stored
before later blocks are added to it. Plain downtime must not have that effect, so missed blocks stay indexed while a queued request needs them.
The index now also opens at the first remaining gap. Before, a restart after the expiry of its first file discarded all of it.

**Test.** `TestRestoredOutboxSendsNothingWhoseTombstoneMayBePruned`, `TestMissingPrunedIndexMakesThePastUnknown`,
`TestDowntimeWithAnIntactOutboxRefusesNoOrdinaryRequest`, `TestRestartKeepsAPrunedIndexWhoseStartHasExpired`.

**Cost.** The queued records of such an outbox become `unverifiable`, and keyed records without a time are refused for a day.
