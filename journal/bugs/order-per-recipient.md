# Records without an ordering key arrived out of order

**Found by** an independent tester of the clients. With default settings and no fault, 24 single records to one recipient arrived with 10 inversions.

**Cause.** [An earlier decision](../single-records.md) left such records unordered to gain throughput. Entries of one round are shuffled and collide
independently, so order exists only where one request at a time is in flight. The product promises that entries are never misordered.

**Fix.** A request with a keyless submission has one queue key per recipient (`outbox/order.go`). The keys derive from the stored recipients, so no format
changes, and records that are queued during the upgrade become ordered too, except that a pack which the third release merged stays as it is. Keyless batches have these keys besides the empty one. A merge takes only
requests that are adjacent under every key. `order_records_without_key = false` still means unordered. Sequence numbers in the seal were rejected: a
cancellation would leave a hole, and a counter shows a recipient the author's volume.

**Tests.** `TestRecordsWithoutKeyReachEachRecipientInOrder` (seeded: singles, batches, collisions, cancellations, restores) and
`TestMergeOvertakesNoRecordOfEitherRecipient`. The fault tests' checker now demands the order per recipient, and no longer expects a record to be sent while an
earlier one to its recipient waits. The two tests that asserted unordered records keep their assertions under the explicit `false`, and
`TestOrderedStreamWithoutKeyBuildsNoBacklog` holds the default to the same backlog limit.

**Cost.** The p99 rises by 0.6 to 1.2 s.
Records whose recipient sets overlap but differ cannot be packed, so few are saved per round until the client sends an `Ordering-Key` per
container. The waiting reason and the 429 say so. A single record waits behind a keyless batch to the same recipient.

Each stream below has its own author in a seven-member `meridian dev` cluster with `--round-capacity 100 --cell-count 80`, on an idle 32-core AMD EPYC. It posts single
1 KB records over HTTP at Poisson times, 4.3 a second for 60 s, and is read 20 s later. The table has the p99 in seconds over three runs of each version.

| Recipients and body | Unordered (359ac9d) | Ordered per recipient (820464f) |
| --- | --- | --- |
| One; JSON | 1.17 to 1.26 | 1.80 to 1.86 |
| One of five; JSON | 1.16 to 1.17 | 1.96 to 2.02 |
| One of five; incompressible | 3.48 to 3.67 | 4.39 to 5.00 |
| One common and one of four; JSON | 1.32 to 1.34 | 53, with only 107 of 262 saved |
