# Merged and resealed records lost their proofs of authorship with the outbox

**Found** while fixing [the proofs of other records](authorship-after-restore.md). A repetition did not bring their one-time keys back.

**Cause.** Their entries had a random nonce that only the outbox knew.

**Fix.** The nonce only has to differ from those of earlier entries, so it now derives from the tip's height. The proof takes the pack's records from the archive,
and tries the heights below its first block.

**Tests.** `TestMergedRecordsRegainTheirOneTimeKeys`, `TestResealedRecordsRegainTheirOneTimeKeys`.

**Cost.** A proof that fails seals up to 1,024 entries per entry secret, twice for a batch. A record of n entries that waited over 1,024/n blocks after its sealing is not found.

**What remains.** Every record of the pack must be repeated, which one without an idempotency key cannot be (`TestKnownIssueUnrepeatableRecordCostsItsPackTheOneTimeKeys`).
A one-time key shows an entry's recipients, so it must not follow from the key file and the ledger alone.
