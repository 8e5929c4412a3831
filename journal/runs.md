# Sending without waiting: plaintext queue, packs in memory, and runs

## The problem

A port sends each event to customs, the carrier and a shipper. The writer kept each recipient's order by letting a record wait until every earlier one with a
shared recipient was saved. All events share customs, so the port saved one record a round, and 0.8 a second on a network with distant members, although it may write eight.
At 4 events a second, 89 of 242 were saved after 90 s. A list of 10,000 events to 1,000 recipient sets saved 117 in 120 s. In the full-size benchmark, all of the slowest 1% were such
records, still queued, and the p99 was 64 to 72 s.

The writer also sealed records at submission, and repaired the ciphertext later: it merged, resealed and withdrew requests under six flags. After a restart it sealed every queued record
again to look it up, at about 1 ms each, so counting 100,000 of them timed out after 40 s.

[The record format](record-format.md) has the recipient's side: a run ID and a position in each slot, by which it restores the order.

## Decisions

### Store no pack

The first plan stored each pack and its positions before sending it. That puts an fsync between a block and the next round, and it does not help after a restored backup, which has the records
but not their positions. That case needs the positions from the ledger anyway. So the ledger is the only source: the author can open its own entries, and read the position of every recipient.

- The outbox syncs only submissions and cancellations. A replica of the outbox needs nothing else.
- Progress and open runs are logged without a sync, in one transaction with the height that they reflect. After a start or an absence, the **recovery** reads the later blocks.
- A request that was checked before needs no lookup then. Only an own entry that the outbox does not know, or a skipped block, makes the writer look up each request.
- Planning is free to change its mind. A record gets a pack of its own while a write is spare, and the round is packed again once one must wait. The mailbox is never empty meanwhile;
  if the round is taken first, the plan is undone.

The cost: a restart seals a partly saved pack again, which wastes up to 31 entries of a list, or 95 of one large record. An incomplete pack also does not tell which records it held.
After a kill, the writer therefore refuses to cancel any record that had an attempt, if the missed blocks hold such a pack.

### One repair for everything

Cancellation, rotation, revocation, absence, restart and restore all **dissolve** packs. The records return to their recipients' queues. A position with a later one behind it becomes a hole, and is filled with
the queued records that precede that later pack, or with an empty pack. Trailing positions are simply used again.

Filling every hole was wrong after a lost disk. The hole's record may be lost, and an empty pack would make the recipient release the later ones as if nothing were missing. A repetition
of the lost record would then arrive late without notice. A review of the code found that. Such a hole now stays, and a new run makes the recipient report the gap.

### The last copy of a split record waits

A split record is in several packs. If the archive listed it at its first pack, a node that had lost its outbox would answer `saved` although the shipper never gets it. So every copy but the last has a
bit that only the author can read, the archive lists only the last, and the writer sends that only once the others are saved. It costs one block of delay at the end of a stream, and keeps
every lookup unchanged. One bit per pack was not enough, because a stream mixes records that have further recipients with records that have none.

The simulator found one more case, in 3 of 160 seeds: a first copy, then a rotation and a lost outbox. The repetition derived its ID from the new secret, so customs and the shipper had different IDs.
The writer now adopts the salt of the first copy.

If the last recipient of a split record is revoked, the record still needs its last copy. The first version sent that to a recipient who already had it. That showed it who the other recipient was,
and a recipient that had restarted from a checkpoint got the record twice. The copy now goes to the revoked member, under a key that nobody has.

### When to split

Records under explicit ordering keys are never split. They need no run, so those with equal recipients can share a pack wherever they are in the queue, which is better still.
For the others, the writer estimates the entries of both plans over the next 512 records. The table has the entries for 10,000 DCSA events of about 900 bytes, in a test with a simulated chain
and batches of 1,000. A member sends 8 entries a round.

| Recipients | Unsplit | First estimate | Final |
| --- | --- | --- | --- |
| Customs, one carrier, 30 shippers | about 9,700 | 2,094 | 2,094 |
| 300 shippers | about 10,000 | 2,377 | 2,338 |
| 1,000 shippers | about 10,000 | 3,233 | 2,950 |
| 1,000 shippers, Zipf | | 2,796 | 2,796 |
| 2,500 shippers | about 10,000 | 4,523 | 3,773 |
| Five carriers, 1,000 shippers | about 10,000 | 5,677 | 3,997 |
| One key for each of 2,000 containers, 1,000 shippers | 1,966 | | |

The unsplit figures without keys are counted from the changes of recipients, not run. With blocks one round late, the list to 1,000 shippers took 370 rounds instead of 369.

- The first estimate saw only its window. There each shipper has one record, so it stopped splitting halfway through a carrier's stream. The final one divides a stream's cost among all records in that recipient's queue.
- It also assumed that every record compresses as a DCSA event does. A split of random bodies doubles their entries. Each batch now stores the DEFLATE ratio of its first 64 KB, as a hint that no ID depends on.
- The largest stream must go first, so that a shipper's records are all ready for one pack. Blocking the shippers could deadlock with an unsplit record, so they are only ranked 16,384 submissions later.
- Compressing each batch by itself would leave a shipper with one event per pack. Batches therefore share compression, as the items of one always did. Single records still do not.

### Smaller decisions

- **The hold rule counts entries, and only sealing tells them.** A request counts as one entry per KiB until its pack's first attempt, and the pack's entries replace that. Records that wait for each other share a queue
  of the rule. With one queue per first recipient, a port's backlog would have waited for its oldest debt and then left at once. `select.go` has every question to the rule, so another rule replaces one file and the counting.
- **One tombstone instead of two, and no withdrawal.** Posting it only after the confirmation failed an existing test: a standby with an unconfirmed cancellation was replaced, and the other node sent the record.
  It is now posted at once, unless an attempt can still save a part of the record.
- **An idle outbox logs no cursor.** Its recovery could have read a month of blocks before the first keyed request. It reads at most 2,048.
- **Tombstones of earlier releases** are sought only if the missed blocks have their headers. That cut the intake of 1,000 keyed events from 1.18 s to 0.17 s, in single runs on a busy machine.
- **Documents** that use only spare writes fit as a further priority below batches. Under their own ordering key they need no run.

## Results

`meridian bench --members 400 --rate 0` on five cores of an AMD EPYC, with the writer before and after this change in turn, three seeds each. Every run checks each inbox, and none lost, repeated or misordered a record.

| Workload | Before | After | Target |
| --- | --- | --- | --- |
| 6 events a second for 45 s; p99 until customs has the record | 51 of about 280 saved after 50 s | 1.88, 1.96, 1.61 s | 3 s |
| 100 small records a second for 3 s, to one recipient; p99 | 5.3, 5.8, 6.0 s | 1.59, 1.78, 1.72 s | |
| The same, each under its own ordering key | 34.9, 36.8, 35.1 s | 1.87, 2.15, 2.16 s | no slower |
| A list of 10,000 events to 300 shippers | not run | 299 s and 311 s; 446 s before the [new compressor](record-compression.md) | 420 s |
| One event a second, each under its own ordering key, beside that list; p99 until delivery | not run | 2.76 s, with the list saved in 305 s; one run of 239 events, 200 members | 3 s |
| Counting 100,000 queued records after a restart | timeout after 40 s | under 0.5 s, one run | 1 s |

One ordering key for all live events beside a list was a wrong reading of the target. Such a key saves one event a round if the shippers differ, so at one event a second its queue never settles: the p99 was 11.7 s.

With protocol 4, the release rule and [one free write beside a list](allowance-leak.md), on three cores: 1.81, 2.20 and 1.74 s for 6 events a second; 308 s for the list; 1.96 s for live records beside it,
which then took 348 s; 1.50 to 1.71 s for small records, and 1.49 to 1.63 s with keys. On a simulated chain, the list takes 305, 383 and 488 rounds for 300, 1,000 and 2,500 shippers.

## The busiest author's tail

In one run on 6,000 members, the busiest author had a p99 of 7.4 s while the next two had 2.1 and 2.2. Its machine was the last in half of the rounds, mostly with stolen processor time.
The 6 blocks from height 74 to 79 had only 4 of its records, and left a backlog of 26. The next four carried 8 each, as did four after each of two other stalls. So the release rule held nothing that the allowance could have carried.

| Idea | Why not |
| --- | --- |
| Split a backlog of single records, like a list | An event takes about 210 bytes when compressed by itself, so customs needs a quarter of an entry. Each shipper still needs a whole one: 1.25 entries instead of 1, and one more block for the last copy |
| Release a short personal backlog at once | The network can make the busiest tenth of the roster miss rounds unseen. With four rounds of their time, a table overflows (calculated) |
| Retry on three groups' reports of a miss, before the block arrives | It saves a round for about half of the misses. Two quiet runs had 1 and 2 retries in 2,400 entries, so their p99 would not move. In noisy runs a retried entry took 5 s, mostly for the stall itself |
| **Several packs in one entry** (not built) | One event uses 261 of an entry's 771 bytes. Three packs with their own keys would triple the drain, and bring 2,500 shippers within 420 s. It needs a new record format, in which a recipient cannot tell whether the other parts are used |

## What stands in the way

- **A list to 2,500 shippers** needs an entry for each of about 2,450 shippers and 1,020 for the shared stream, which is 434 rounds at 8 writes even without waste. It has 3,758.
- **The package did not shrink.** It had 7,400 lines and has 8,900, with documents and replication; the aim was 5,000. Merging, resealing, withdrawal and the search for nonces took about 1,400 lines with them, and the planner, the runs and the recovery need more.
  The estimate had counted on deleting the indexes of pruned blocks, the horizons, the markers and the reconciliation of lists, about 2,600 lines. They serve public entries, which carry no tag that their
  author could recognize, and the data of the first two releases. They can go once an attempt has room for such a tag, or once a replicated outbox makes a lost one a rare, explicit event.
- **Eight writes a round** bound single records to different shippers, since one entry can have only one set of recipients. At Poisson arrivals of 6 a second, the queue alone delays some records by two rounds.
- **A saved record can stay held** after its author loses the disk and skips the blocks of its earlier entries, until that author's next record to the recipient, or for 100,000 blocks.
  [A replaced key file](bugs/held-after-a-new-key-file.md) no longer causes that.
