# Proofs that show one entry of a pack

## Problem

The [first pack format](packs.md) leaked in three ways.

- A receipt listed up to 80 entries and their rounds. A group that excludes a few members in each round intersects those rounds, and names the author.
- A disclosure showed the exact compressed length: 648 bytes if a hidden event named the same container, and otherwise 657 to 659.
- A record's ID was a function of its request tag, which derives from the first entry secret. A retired key file could confirm a guess of a later record.

## Receipts and disclosures

Entry counts are for 2,000 events, which took 151. Only the chosen format was built; the other counts are calculated.

| Option | Entries | Verdict |
| --- | --- | --- |
| Pad the length to whole entries | 151 | The entry count is the same oracle for somebody who can vary the size of one record. Receipts still link |
| A second commitment in the last entry | 151 | After a collision another entry completes the pack, and the receipt has the wrong height |
| A commitment in every entry, and one signature under it | 157 | Needs a new disclosure format, which released verifiers refuse |
| A commitment and a signature in every entry | 174 | Chosen. Each entry looks like a whole pack of one entry, so the verifier of 1436264 accepts both proofs unchanged |

The entry key is disclosed, and the link to the next entry must not be. A second set of slots in every entry would cost 128 bytes.
The slots hold the inner key instead, and the entry key derives from it. A recipient then tries 16 keys instead of 8: 40 to 46 us an
entry against 37 to 39 us, in three runs each. Sealing the 2,000 events takes 40 to 42 ms against 30 to 32 ms.

The opening of the commitment still had the record count. That tells how many records the author had queued, and for a full pack how
well they compress. The tree now always has 1,024 leaves, and the records start at a random one. A rotation modulo 1,024 would hide the
count perfectly, but the released verifier needs ascending indexes. With an offset, the index of a record in a pack of n is within
n / 1,024 of uniform.

The price is that any entry proves the records, so one record has several provable heights. We had rejected a manifest entry for that
reason. But an author could always seal a record to itself first, under the same ID. Each of these dates is true for that author and body.

With 80 entries a pack, a batch of 1,000 events became two packs, and 2,000 took 25 rounds against a limit of 22. We tried to win the entries back:

| Compressor | Entries | Longest write of 4 KiB |
| --- | --- | --- |
| DEFLATE 6; 8; 9 | 174; 166; 164 | 0.5 to 1.1 ms |
| Zstandard, better; best | 172; 160 | 9; 48 ms |
| Brotli 6 | 158 | 3 ms, and 12 MB of tables |

Private work must yield about every millisecond, and the higher DEFLATE levels search far longer on repetitive input, so the compressor stays. A pack
may have 96 entries instead. That restores 22 rounds, and the largest record now fits, so the fallback to a single record is gone.

A single record's receipt also listed all its entries. Showing only the first would give it another height than the inbox does. It shows the
first, and one of the last block if that differs.

A pack of version 1 has no smaller proof, since its commitment hashes all bindings. Its receipt still links its entries, and `meridian receipt` says so.

## IDs

The request tag must survive a rotation, or recipients would get a repeated request twice. So the ID needs a salt of its own.

| Option | Verdict |
| --- | --- |
| A salt for each record, from the current secret | 45 more entries |
| Salts from the pack key | The ID would change whenever the record is packed again |
| One ID key for each entry secret | Any recipient of any record who also holds the retired key file could confirm all guesses |
| One ID key for each entry secret and list of recipients | Built first, and wrong: [the review](seal-review.md#second-review) showed that the key is a pseudonym of the other recipients |
| One ID key for each submission | Chosen. 16 bytes for a batch, or for each merged record |

The outbox stores the key until the record is saved, so a record that is sealed again keeps its ID. An unsaved record that is repeated in
another batch after a lost disk gets another ID.

## Proofs of authorship

`--prove-authorship` refused packed records, because anybody who has seen a leaf can commit to it in an entry of their own. A leaf that opens
to its author without its body would solve that, but the released verifier computes leaves in the old way. The proof is about the entry that
the record's receipt shows instead, which is true whoever else commits to the leaf.
