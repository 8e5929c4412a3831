# Packs, receipts and disclosures

This describes packs of version 1. [pack-proofs.md](pack-proofs.md) says why their commitment, IDs and receipts were replaced.

## Problem

A batch of 2,000 events took 2,000 entries and 250 s. Sealing records together fixes that, but the keys of a pack's entries would
then disclose all of its records at once. Each record must keep an ID, a receipt and a disclosure, against a dishonest author too.
Only the chosen format was built; sizes of the others are calculated. The arguments are a model's, not an audit.

## Where the commitment lives

| Option | Verdict |
| --- | --- |
| A signature on each record, and no commitment | 64 incompressible bytes a record, 156 more entries, and nothing ties a body to a date |
| A manifest entry with the root, disclosed alone | Small files, but the author can post the manifest early and the rest later, so the record has two heights |
| A second layer inside version 1 entries | Chosen. 162 bytes a pack. A disclosure opens the outer layer of all entries, so links, signature and height are checked by the code that recipients run |

The price is that disclosing one record of a full pack carries all its entries: 120 KB for one of 1,000 records, measured.

The root first sat in the outer plaintext. A receipt would then need an entry key, which reveals the author of a one-entry pack. The
commitment is pseudorandom, so it can appear in the payload as it is. Three corrections followed:

- It covers the entries' bindings. Otherwise the same records sealed twice would show the same 32 bytes twice.
- It has a salt from the pack key. Otherwise the holder of a retired key file who guesses every record could recognize it.
- The ID is a hash of the leaf. With the ID as leaf, an audit path would link a neighbor's known ID to the disclosed author.

A separate salt per record would cost 39 entries for 2,000 records, so the request tag is the salt. Events with a random UUID and
two times each take 151 entries with DEFLATE, 39 of them tags, and 31 ms to seal. Zstandard was not measured.

## IDs

A packed ID depends only on ledger, author, tag and body, so cancelling one record or rotating a key changes no other ID. The
alternative, first entry and index, would give each ID exactly one date. Now an author can seal a record to itself first, and later to
its recipient, and disclose the first. That date is still true for that author and body, and the same was always possible under two IDs.

A resealed single record gets a new ID. Carrying the old one was rejected: recipients cannot verify it, so an author could shadow
another's record.

## Repetitions after a lost key file

Recipients can drop a repetition only if its tag is equal. A tag that survives the loss of every secret is a public function of the
idempotency key, which a recipient can then guess; keys are often counters, and would tell a rival how much the author sends. A short
tag loses records, and so does dropping equal bodies. The tag therefore stays secret and derives from the first entry secret, which
rotation keeps. The outbox handles a key file without it.

## Recognizing one's own entries

Entry keys derive from the entry secret and the one-time key, so a node finds its sent records after a lost disk with 2 us an entry.
The cost is that a stolen key file identifies past sealed records, where before it needed the idempotency key and body, or the outbox.

## Whole-record receipts

The first plan made the completing entry the receipt's `payload`. Anybody could then append an entry of their own to another's ID, and
claim its authorship. The payload is now the first entry's, and a packed receipt refuses authorship, since whoever has seen a leaf
can commit to it again.

## Trial decryption

One core, `go test -bench Trial ./internal/crypto/seal`, on a loaded machine; compare within a row.

| Version | X25519 alone | Whole trial | Garbage per entry |
| --- | --- | --- | --- |
| CIRCL, one inversion per block, no square root | 31 us | 50 us | 6,525 bytes |
| With HMAC and HKDF over `sha256.Sum256` | 35, 39, 40 us | 40, 40, 39 us | 249 bytes |

Two keys take 74 to 84 us, and three 114 to 124. The rest is the library's ladder. A ladder of our own over eight vector lanes is
the remaining headroom, and was not built because the budget is 109 us.
