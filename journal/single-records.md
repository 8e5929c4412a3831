# Single records at the busiest member's rate

## Problem

An ordering key has one request in flight, and all records without a key shared one. A member that posts 4.3 single records a second
therefore saved one a round. The benchmark hid this, because it uses many keys.

## Decision

A single sealed record without a key is unordered. An outbox from an earlier release keeps the order, since its clients may rely on it.
That fact is stored in the outbox, so it follows a backup but not a lost disk.

A record that is submitted behind a backlog is sealed as a pack of one, whose ID does not depend on its entries. Once it is next to be
sent, the reviser merges it with its successors into one round's writes. A record without a backlog keeps the single form, which is smaller.

| Trap | Answer |
| --- | --- |
| Shared compression makes the entry count an oracle | Each record is compressed by itself |
| Old and new entries are both saved | Only scanned requests without an attempt in flight are merged, after their offer is withdrawn, in one transaction and with a fresh nonce |
| Packing releases held records | Only released records are merged, and the pack takes over their counts in the hold rule |
| The take falls into the merge's fsync, and the round is lost | A pack is not merged again in the last 15% of a round |
| A repeat after a lost disk gets the other form | The archive finds either form by request ID, and a tombstone tells the form |

Merging without an fsync was rejected unbuilt: after a later failed fsync, the only copy that the process knows of acknowledged records could be
unreadable. Packing every record with a key would make its ID predictable, but lowers what fits into one entry for all of them.

## Results

Each stream had its own member of `meridian dev --members 6 --swarm-members 200`, with Poisson arrivals of 4.3 a second over HTTP and idempotency keys.
The time runs from the scheduled post until `GET /v1/entries/{id}?wait` says saved. The recipient's inbox was compared with every ID and body, and
for a key also with the order. The machine was shared, at load averages of 77 to 140 on 32 cores; no round was void.

| Stream | p99 at 1436264, one run of 30 s | p99 now, three runs of 120 s |
| --- | --- | --- |
| JSON events of 970 bytes, no key, varying recipients | 91 s | 1.64, 1.39, 1.67 s |
| The same with one key and one recipient | 95 s | 1.91, 1.85, 1.83 s |
| 1,024 random bytes, no key, one recipient | 103 s | 3.91, 4.35, 3.77 s |
| The same with one key | 102 s | 2.79, 4.15, 3.19 s |

The first row is the gain of unordered records, and the second that of packing. Incompressible records miss the target of 3 s: eight entries hold five of them, so
the stream needs 86% of the member's writes. Unpacked they would need 8.6 writes a round, which is why unordered records are packed too.

In the same runs, 2,000 DCSA events took 23.9 s, and 27 urgent records beside them at most 1.26 s.
