# What a proof cannot show

**Found by** the two [reviews of sealed records](../seal-review.md). `verify` printed "From NAME, saved at height N" for every disclosed record, also if the
file showed one entry of a pack whose other entries were never saved, or a signature by a retired key.

**Cause.** The verifier used the heading of the inbox, which knows more than a proof shows.

**Fix.** A packed record is "committed to at height N", and has `is_commitment_only` in JSON and `IsCommitmentOnly` in Go, for receipts too. A retired key
gives "Signed with a retired key of NAME". **Test:** `TestVerifyStatesOnlyWhatAProofShows`. **Cost:** the text output changed.

## Why these proofs cannot be refused

A verifier has the genesis and one file. In each row it gets files that it cannot tell apart, so refusing the second refuses the first.

| Honest history | Misleading history | What would tell them apart |
| --- | --- | --- |
| The disclosed entry completes its pack | It is saved first, and the others later or never | All entries of the pack, which [identify the author](../pack-proofs.md) and leak the size of the other records |
| The record is sealed to the counterparty | It is sealed to nobody else | The recipients, which a disclosure must hide |
| The author commits to a packed ID in block 2 | It does so in block 1, and a holder of that receipt in block 2 | The author's signature, which a receipt must hide. A disclosure has it, and only the author can postdate that |
| The first release queues a record, rotates the key, and sends the record within 1,000 blocks | A thief of the key sends it | Nothing: both hold the same key file |
| The replicas keep their keys, and certify a block | They rotate, and thieves of a quorum of old keys certify the same block | The rotation, which the forger omits. Only the verifier's own checkpoint has it |

The fourth row also covers the honest record that is [refused after a later rotation](../retired-member-keys.md#what-the-rule-costs): accepting it accepts the thief's.
Requiring a checkpoint would not close the fifth, since keys can be retired after any checkpoint.

## Letting only the last entry prove

We designed this, and did not build it. A dishonest author would save only the last entry, so the first row stays. It would stop a recipient from
choosing an earlier entry of an honest pack, if the last entry waited a round for the others. But the third release ignores a pack unless every entry
has the commitment, so each recipient that has not upgraded would silently lose the records.
