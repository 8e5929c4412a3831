# Packs of version 3, and delivery by position

**Problem.** A record waited until every earlier one with a shared recipient was saved. A port sends everything to customs, so it saved about one record a second: 89 of 242 events
in 90 s, and on the reference network its p99 was 64 s and growing. Authors must send without waiting, so recipients must restore the order. The format had four more faults.
A record had another ID once it was sealed again. An author could recover a one-time key only by compressing and sealing again, and Go 1.27 changes DEFLATE's output. Trial
decryption took 29 HMACs for each entry. And single records and packs were two formats.

Byte counts are calculated. The arguments and simulations are a model's, and no audit.

## Order

| Option | Verdict |
| --- | --- |
| Each record names its unsaved predecessor | "No predecessor" is ambiguous after a retry. With 5% void rounds and 1% collisions, 75 of 100 simulated streams were misordered. |
| One counter for each author | Every recipient would see the author's rate. |
| A run ID and a position of one byte for each recipient | Misordered none. But a run of 64 positions must drain every 2 s at 32 entries a second, and a long run strands a recipient that has missed its start. |
| A run ID, a position of 22 bits, and the distance to the first unsaved position | Chosen. A run lasts 36 hours at that rate, and any later pack tells a recipient where to resume. |

All three values depend only on the packs to that recipient, and a mask from its own key exchange hides them from the others. A run ID has 32 bits because an author that has forgotten its
last one must not draw it again: with 24 bits and 200 runs a second, that would happen daily. Run 0 has no positions. A record with an ordering key uses it, and so does not wait behind a list.

The orders are in the first entry of a pack, and not in each slot, since they matter only once it is complete. That gives every further entry 771 bytes instead of 707.

**Holds.** A pack that is ahead waits in the archive's log, where its entries are anyway. Each block appends the state of the runs that it changed. A crash, a rollback after a fork and
a rebuild therefore need no logic of their own. A held record gets the cursor of the entry that releases it, so a follower skips nothing, and keeps the time of its own block, which its proofs show.

- Times then no longer increase with the cursors, and the search by time is a binary search. The archive stores the longest delay that any record has had, widens the range by it, and filters
  the rows. A disclosure is in ledger order, so it buffers the IDs of that period. A hostile author can raise the delay to 100,000 blocks, which costs a scan of that period's rows.
- A hold is an omission while it lasts. A permanent omission after a forced release was rejected: one author could make every later search of its recipient exit with an error, although the missing
  record is in no block. The next record has `follows_gap` instead.
- In a simulated port, 3% of the hub's reads met a hold. A read therefore waits up to 3 s for one of under 8 blocks, and ignores those that began after it.
- A page may end below the scanned height, so the lists of holds are linked, and the omission is that of the page's height.
- My first version found the latest list through the hash index. Every start then read that index, and repaired its damage before a test could observe it. The commit file now has the offset.

## One format

Every message is a pack, and a record's ID is the hash of its author, salt, fields and body. One record can thus be in several packs, as lists need, and an empty pack fills a cancelled position.
Without fields, the ID is that of version 2, so queued records keep theirs.

| Decision | Alternative | Reason |
| --- | --- | --- |
| Each entry is signed | A chain of entry IDs with one signature saves 32 bytes an entry | A recipient stores nothing that it cannot attribute, entries are independent, and any one proves a record. |
| The signature covers the ciphertext, and has its own key | Two layers of encryption and a MAC | A disclosure reveals the signature alone. The ID binds the body, so no MAC must commit to the key. That saves 32 bytes. |
| A pack of one record is disclosed with its data keys | Only commitments | It still proves that the body is saved. Its receipt now proves only a commitment, which is the price of a stable ID. |
| The one-time key derives from the entry secret and the entry's commitment | A nonce in the entry | The commitment is there anyway, and does not depend on the key. |
| A salt for each record | A key for each batch | A shipper would see where batches end, and so how many records others got. It costs 16 bytes more only after a rotation. |
| Records for different recipients never share an entry | Filling the half-empty entries of shippers | A recipient would know the author of its neighbours' receipts, and their sizes. |

The author's note holds its sequence number, the recipients, and a bit for each record that has further copies to come. The archive of sent records lists only the last copy, so "sent" still means saved for every
recipient after the loss of an outbox.

A record's fields are CBOR that omits zero values, with up to 1,024 bytes, so adding one changes no ID. A document can be a record whose fields hold its name, media type, size and digest, after records of run 0 whose
fields hold that document's ID and an offset. The same record without parts is a salted hash, and a shared record is a body that holds a disclosure. [Documents](documents.md) and [sharing](sharing.md) describe what was built.

## Trial decryption

One SHA-256 of the shared secret gives a view tag, the mask of the key and the mask of the order. A slot whose first byte is not that tag is skipped, so 3% of foreign entries reach a second step.
That step decrypts the author's index, which is rarely in the roster, and then checks the signature. A short check value would not do: one false match in 10^8 entries could shadow the right slot, and lose a record every day.
The mask covers the recipient's index. Otherwise a member that registers another's seal key would give it two slots with different orders.

`go test -bench TrialDecryption` on one leased core of an AMD EPYC, three runs, in us for each foreign entry:

| Step | Version 2 | Version 3 |
| --- | --- | --- |
| Recipient, without the X25519 of 14 us | 13.9, 14.8, 14.8 | 0.34, 0.34, 0.35 |
| Author | 3.8, 3.5, 3.5 | 1.1, 1.1, 1.1 |

The old formats are tried only in blocks whose header has version 1 or 2. A candidate that an earlier release has locked keeps such a header.

[The size of a list](record-compression.md) has its own page.
