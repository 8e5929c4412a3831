# Sealed records and the inbox

## Problem

A record of 64 KiB to 8 recipients must fit 80 entries, so each entry can spend at most 204 bytes on overhead. Entries must
look random and can be saved in any order. A co-recipient knows every key that a recipient knows and can post entries of
its own. Every member trial-decrypts every entry, within 100 us each (0.4% of a core at 40 entries a second).

Byte counts below are calculated; only the chosen format was built. Times were measured on a shared 32-core AMD EPYC
under other load, with `go test -bench . -cpu 1` in `internal/crypto/seal` and `internal/member/private/inbox`.

## The ephemeral key

| Option | Bytes per entry | Verdict |
| --- | --- | --- |
| X25519 key in the payload, as in HPKE | 32 | Distinguishable. The bias test detects it and keeps it as its positive control. |
| Elligator 2 representative | 32 | Needs the inverse map and a random torsion component, which we would have to write. |
| The entry's one-time Ed25519 key in Montgomery form | 0 | Chosen. Every entry has such a key already. |

The one-time key then both signs attempts and agrees keys. Ed25519 is a Schnorr signature, so in the random oracle model
its signatures can be simulated from the public key alone and give no help with Diffie-Hellman. In the other direction,
shared secrets are used only as input to HKDF, so under gap Diffie-Hellman they give no help with forgery. The key meets at
most 8 public keys, all fixed before it exists, and never decrypts anything. Conversion drops the sign bit, so the key
derivation takes the Edwards encoding; a test reposts under the negated key. This is a model's argument, not an audit.

## Authenticating entries against a co-recipient

| Option | Overhead | Verdict |
| --- | --- | --- |
| One record key and an AEAD per entry | about 146 | A co-recipient posts a false entry for each index. The victim loses the record or tries 2^80 combinations. |
| Slots in the first entry only; the others found by ID | about 48 | An entry saved before the one that names it may be pruned before it is recognized. |
| A signature in every entry | 217 | Holds 64,560 bytes in 80 entries: too few. |
| Slots and the next entry's ID in every entry, one signature | 203 | Chosen. Holds 65,624 bytes. |

The first sketch had the signature in the first entry. A co-recipient could then post its own first entry in front of the
author's other entries and claim them. In the last entry, the signature ends every chain that touches the author's entries.
The 8-byte record tag stops a sender from making the victim walk one 79-entry chain once per cheap first entry.

With ChaCha20-Poly1305 or AES-GCM, an author could put different keys into two slots and craft one ciphertext valid under
both. Encrypt-then-MAC with a full HMAC-SHA-256 commits to the key, for 16 more bytes. Entry keys have 128 bits, the security
level of X25519; 256-bit keys would cost another 128 bytes and not fit.

Deriving one-time keys from the request's seed and the index alone would reuse a keystream when a repeated request meets a
rotated key or another compressor. The derivation covers all inputs. The repetition then has a new ID, so a request tag in
the trailer lets recipients drop it.

## Cost of trial decryption

X25519 alone, three runs at a load average of 23: `crypto/ecdh` 63 to 70 us, `edwards25519.ScalarMult` with conversion 51 to
77 us, CIRCL 34 to 38 us. Converting the one-time key takes 8 to 12 us. Whole trials in us, alternately, at a load average of 260:

| Seal keys | `crypto/ecdh` | CIRCL (chosen) |
| --- | --- | --- |
| 1 | 96, 92, 111 | 81, 81, 82 |
| 2 | 188, 198, 205 | 145, 145, 150 |
| 3 | 242, 290, 295 | 209, 212, 217 |

At a load average of 54, scanning a block of 40 foreign entries took 2.4 and 3.0 ms (0.24 to 0.30% of a core), and a trial
with two keys 86 to 133 us. So the budget holds with one key and is reached or exceeded after a rotation. Expiring old keys
would fix that, but would silently lose a record whose author was offline for longer than the expiry, so none expires. For the
same reason a retired signing key was accepted, and the record flagged, [which was a mistake](retired-member-keys.md).

## Compression

| Public EPCIS example, bytes | DEFLATE 6 | DEFLATE 9 | Zstandard, best |
| --- | --- | --- | --- |
| 777 | 447 | 447 | 469 |
| 1,204 | 631 | 631 | 652 |
| 1,767 | 693 | 693 | 709 |
| 2,809 | 710 | 704 | 698 |
| 8,927 | 1,936 | 1,927 | 1,991 |

All three give 1, 1, 1, 1 and 3 entries, so the standard library's default level is used.

## Incomplete records

A fragment has no author until its chain is complete, so a quota in memory would let an anonymous flood evict honest
fragments. Fragments go to an append-only hash trie on disk, in which the newest node is the root. Committing one offset
commits data and index together, and readers keep a snapshot without blocking the scanner. `internal/storage/hashindex` was not
used because it keeps one value per key, has no concurrent readers and needs a replay after a crash.

A block of 40 records for this member takes 20.5 ms with its three fsyncs, and 1,404 bytes of disk per entry. Bodies are
decompressed when read: storing them expanded would let one entry cost 64 KiB.

The first version retried a failed state write on the same handle, which refuses every write after a failure. It now reopens
the file. An inbox failure never stops the node, since going offline on receipt would identify the recipient.
