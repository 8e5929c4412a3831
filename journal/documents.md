# Documents

**Problem.** A bill of lading of 200 KB was refused. Split by hand, it arrived as unrelated records, which held up every later record to the same recipient.
A file of up to 16 MiB had to become one record that uses only spare writes, resumes after a crash, and needs bounded memory at both ends.

## Where the content waits

| Option | Verdict |
| --- | --- |
| One request with the whole body | Every frame, replay, compaction and lookup of the outbox would hold 16 MB. |
| A spool file beside the outbox, from which the planner seals packs without requests | The cleanest queue. But the file needs its own backup, damage handling and replication, and the recovery takes an own pack that the outbox lacks for a lost outbox. |
| The client splits the file | Every client needs the logic, and a client that stops leaves half a document. |
| **Chunks as ordinary sealed requests, and then one record** | Chosen. Durability, restores, key changes and replication needed no change. Lists and counts skip chunks by one flag in the outbox's index and one in the archive. |

The API spools the upload to an unnamed file, because a chunk's label depends on the file's digest. It then appends each chunk in a transaction of its own, and the record last. That record is the commit:
chunks without one are never sent, and are cancelled without tombstones. With four chunks a transaction, accepting 16 MiB took 0.5 to 0.9 s, and raised the peak memory of the private process from 27 to 32 MB.
With one it took 3.5 s on a busy machine, but a live record waits for less. On a member with three machines the upload took 103 s, which exceeded my clients' first timeouts, and records beside it were acknowledged in 0.07 to 0.62 s.

The outbox rewrote its log after every 256 finished submissions, which would have copied a queued 16 MiB every 13 s at the busiest member. A chunk now counts as 48 submissions in that threshold.

On a ledger with rounds of 0.2 s and 32 writes, 16 MiB took 275.9 s after an estimate of 274. The private processes of author and recipient peaked at 38 and 37 MB, from 29.
Reading the file took 0.22 s, its disclosure 0.51 s, and verifying that 0.22 s in 25 MB (one run each).

A chunk of 48 KiB fills exactly 64 entries, so 0.4% is overhead. A restart seals an incomplete chunk again, which wastes under 64 entries. After `kill -9` of author and recipient in the middle of 200 KB, the file arrived whole.

## When the record is sent

The record follows its chunks, which costs one more block, about 1 s of 40. Sending it first would save that, but a recipient would need holds, timeouts and an omission for each open document.
As it is, the scan decides once, from the blocks alone, whether the content is complete, and a rebuilt inbox agrees.

Documents go smallest first. In submission order a bill of lading would wait 91 minutes behind one scan. I first planned an ordering key for the chunks, which needs no new code in the queue:
but a key waits for a block after each pack, 5 times in 200 KB.

## A hostile author

| Attack | Answer |
| --- | --- |
| Many records of one entry that all name the same 16 MB, which `inbox --output-directory` would write again and again | A chunk's label covers its record's request ID, so it serves one record. |
| A pack of 1,024 documents or shares, each of which makes the scan hash or verify a content | Such a record needs a pack of its own. |
| Another recipient, who knows the labels, supplies a chunk first | The archive's key covers the sender. |
| The author replaces a chunk after the delivery | The first chunk of a label stays. |
| Different content for each recipient | The digest is checked at the scan and at each read, and the reader withholds the last chunk of a wrong content. |
| A name with a path, or a reversed extension | Recipients refuse the pack. Commands name files by ID anyway, and the API serves every content as an attachment. |
| Chunks without a record, which no list shows | They cost disk only. `meridian inbox senders` counts them, and a purge removes them. |

## How many writes

Two things argue against the whole allowance.

**The table's margin** is sized for three lists at once, and a list lasts half a minute. Transfers of an hour overlap far more often, so files above 1 MiB get half the allowance: three lists and eight such documents then fit the Compact table.
My first run on real processes showed what happens beyond the margin. Three documents overflowed a table of K = 16, admission throttled all members, recovered, and overflowed again: 200 KB took 129 to 138 s, at a quarter of the table's capacity.
Each overflow now halves the documents' share for 600 blocks. That depends on public headers alone, and idle members track it too. The same run then took 118 to 120 s, with two overflows in its first 100 blocks: at four writes each, the members' decoys still sufficed for the second. The documents gain little, but the other members get their allowance back.

**A recipient counts the document's entries in each block.** If a document takes every spare write, a missing entry is another record of its author in that round, which is exactly what the ledger hides.

| Writes of 8 | 200 KB, three runs | What the recipient sees of other records |
| --- | --- | --- |
| 8 | 35.0, 35.0, 35.4 s | Every entry, and its round |
| **7** | 39.5, 40.0, 40.0 s | Only the rounds with two or more entries |
| 6 | 46 s, calculated | Those with three or more. It misses the target of 45 s |
| 6 to 8 at random | 40 s, calculated | Up to two entries are deniable, but a third of the rounds prove that there was none |

The limit is 267 entries at 8 a second and one block, 34.4 s. Runs are `meridian submit --wait` on `meridian dev`, on three or four cores of an AMD EPYC.

The estimate first ignored compression, and gave 21 minutes for a share that proceeded at the pace of 4. It now compresses each chunk with DEFLATE at its fastest level.

What stands in the way: a record of 1 KB that does not compress has two entries, and shows. A list takes every spare write, and so has the same leak without this margin. Only a separate allowance for transfers would close it, and every member would pay for that in every round.
Commits 63ce2a89 and e61d078c give lists the same margin. The history keeps them without their changes, because the fault checker's rule `overheld` still expects the whole allowance.
The estimate subtracts the author's recent single records, but ignores a list that is ahead.

Documents change no packet, since they only fill writes that are sent anyway. As a check of their processor and disk load, I ran the short wire test once with half of its workloads uploading and cancelling 4 MiB in a loop:
105 uploads in 1,568 member-rounds gave an AUC of 0.496 (0.474 to 0.520) for each round. That workload is not in the suite.

I first took the documents' share from the lists' count, which reserves a write even if single records have taken all. An offer then had nine attempts, and the writer panicked. My test with eight live records had passed because they shared a pack.

## Proofs and hashes

A disclosure holds the content, in strings of one chunk after the message, so a verifier streams it. A separate file would have been simpler, but an insurer would have two things to keep, and a share could not carry documents.

The salt of a file's hash is in the record, so a reader with the file can check it. It only keeps the record from being matched with another record or a list of digests by somebody without the file. The node derives it from the idempotency key,
so a repeated request is equal, and clients need only a plain SHA-256.
