# The outbox and the writer

This page explains format 2. The current [format 3](../docs/outbox.md) keeps its layout, and also records whether an outbox was upgraded.
[Single records](single-records.md) and [restored outboxes](restored-outbox.md) have later rules for order, repeats and cancellations.

## Problem

The outbox is the only member data that cannot be fetched again. It must survive power loss and a lost sector, keep a
history for ever in bounded memory, cost nothing while idle, and never delay a round by an fsync.

Format 1 stored only sealed entries, so nothing could be listed, cancelled, packed or sealed again. On real processes:

| Case | Format 1 | Format 2 |
| --- | --- | --- |
| A recipient's key is replaced while 2 records are queued, one partly sent | Both `saved`, none delivered | Both delivered |
| A recipient is revoked | `saved` | `failed`, with the name |
| A revoked member submits | Queued | 403 |
| Old backup, `retain_blocks = 64`, 10 repeated entries | 20 copies | 10 |
| Old backup and a new key file, 3 repeated records | Delivered 6 times | 3, and a refusal |
| Lost disk and rotated keys, a repeated batch | 100 of 100 queued again | 0 of 2,000, same IDs |

## Decisions

Except for the first row, the alternatives were rejected by reasoning, and only the choice was built.

| Question | Choice | Rejected |
| --- | --- | --- |
| Redundancy | Each 4 KiB page twice in one file, so one fsync covers both copies and no sector holds both. | Two adjacent copies in one frame, the first layout: one lost sector destroyed both. Two files: twice the fsyncs. |
| Failed fsync | Rewrite the log before the next acknowledgement, and once after every start. | A second fsync: Linux reports success after dropping the pages. |
| Progress | Written without fsync, and only while entries are queued. | A write per block while idle, which pacing needed. |
| When to seal | At submission, and again if keys change. The ID is known at once, and a backup holds the very entries that were sent. | At the first send: an fsync on the send path, and no entry ID to return. |
| Finding a repetition | The archive recognizes the member's own records, and is asked by request tag. | Sealing again under every earlier key: it misses every other division into packs. |
| Public entries in pruned blocks | Index the IDs of blocks that the outbox missed, for a day; then refuse. The default window is longer, so it indexes nothing. | Keeping those blocks: it breaks the disk limit. One-time keys with a secret mark: 256 key generations an entry. |
| A replaced key file | Refuse what may be older. | A copy of the secret in the outbox: every backup would open later records. |
| Cancelling across a restore | A tombstone on the ledger. | Nothing: the restored outbox sends the record. |
| Filters | A 64-ary tree of counts and time ranges, as further keys of the existing hash index. | A database: a second durability model, which the simulator's disk cannot run. |

## Measurements

AMD EPYC, 32 cores, at a load average of 20 to 60 from other jobs. On `meridian dev` with 8 or 12 members:

| Case | Result |
| --- | --- |
| 2,000 generated DCSA events, until they are in the inbox: one ordering key, 2,000 keys, `submit` | 20.2 and 20.9 s; 18.9 and 19.0 s; 20.1 and 20.1 s |
| A record with its own ordering key behind 9,000 packed events, 20 times | 0.3 to 1.2 s |
| 20 records with their own ordering keys, from the start of a new member; after 10 minutes stopped; frozen (one run each) | 8.1 s; 6.4 s; 7.2 s |
| Peak resident memory: idle; filled with 10,000 entries; restarted so | 30 MB; 42 MB; 41 MB |

In packs of version 1 the events needed 151 entries, so 19 rounds were the floor.

| Benchmark | Result |
| --- | --- |
| `Advance`: idle; 8 queued; 10,000 queued | 1.2 us; 1.5 to 1.7 ms; 2.7 to 2.9 ms |
| `Close` and `Open` with 10,000 entries | 0.48 to 0.60 s |
| A page of 100 among a million: all; cancelled; a rare recipient; a time range | 3; 19; 16; 40 ms |
| Their counts: without a time range; with one | 1 ms; 72 ms |

## Failures and wrong guesses

- Keyed submissions were first refused while the ledger copy was damaged or did not yet name the member's key. The simulator treats
  that as a fault, rightly: they are now accepted, and checked before they are sent.
- Sending single records first was not enough, because batches can fill the outbox. Single records now have a reserve.
- The time to open the outbox depends on the backlog, and would show in the time of a member's first connection. The public half therefore starts first.
- A damaged block made `Advance` fail only while entries were pending, which would have stopped writing members and no
  others. It now suspends attempts until the block is repaired.
