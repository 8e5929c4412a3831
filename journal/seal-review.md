# Review of sealed records

A language model read `internal/crypto/seal`, package `disclosure` and the record receipts at commit 1436264 against docs/records.md. It had
written none of that code. This is not a human or external audit. The same model then wrote the fixes, including
[the second pack format](pack-proofs.md), and nobody else has reviewed those.

The adversaries were a dishonest author, a co-recipient, the holder of a receipt or a disclosure, and the holder of a retired key file.

## Faults fixed

The three leaks of packs and [the retired signing key](retired-member-keys.md) were known before. The review added these.

| Fault | Fix | Test |
| --- | --- | --- |
| The receipt of a large single record linked up to 80 entries too | It lists one, or two if the first is not in the last block | `TestProofsLinkNoFurtherEntry` |
| Every packed receipt showed the record count and the record's index | A padded tree | `TestProofOfOneEntryShowsNothingOfThePack` |
| A packed disclosure showed the request tag, from which a retired key file confirms the recipients and the idempotency key | It shows a salt that needs the current secret | `TestRetiredSecretDoesNotDeterminePackedID` |

The new format had three traps of its own.

- An author who picks the pack key zero would make the verifier open the pack layer, find an incomplete chain, and refuse a true disclosure. The verifier opens only the entry layer.
- An author could sign or commit wrongly in just the entry that it sends last. Recipients check all entries (`TestPackWithOneUnprovableEntryIsRefused`).
- An author can give two request tags one ID. A second record under that ID would spoil every disclosure that covers it, so archives drop it (`TestSecondRecordWithOneIDIsDropped`).

## Checked without a finding

- Every cipher key depends on the one-time key, which depends on every input of the plaintext. The zero nonce is safe, also after a lost disk.
- All keys of 128 bits are used with a binding, so an attack on many entries at once gains nothing.
- The MAC commits to its key, so all recipients and verifiers of an entry get one plaintext.
- The signature covers the ledger, all one-time keys and all slots. A recipient cannot readdress a record, or move it to another ledger.
- Small-order and negated one-time keys, and points of the twist, open nothing. The batch inversion has no zero denominator.
- Every length is checked before it indexes, and decompression stops at its limit.

## Not fixed

- The disclosure of a single record shows its request tag. Somebody who also holds the author's retired key file, and guesses the idempotency key,
  confirms the recipients. A single record has no layer that a disclosure leaves closed; packing it closes this.
- Anybody can add an unrelated later entry to a single record's receipt, and so postdate it. The first entry and its block stay in the file, and a disclosure proves the true time.
- Anybody who has seen a packed receipt can commit to its ID again, and obtain a receipt with a later time. Nobody can obtain an earlier one.
