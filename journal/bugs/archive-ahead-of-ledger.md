# After a power loss, a cut-off member refused its saved data

**Found by** an independent tester of the core. It was a regression of the fix in [discarded-branch.md](discarded-branch.md).

**Symptom.** A member that restarted after a power loss without a path to the servers gave 503 for stored blocks, records, statuses and proofs.

**Cause.** Archives are synced and the ledger copy is not, so they can be ahead of it. A backup copies the ledger first, with the same result. Only the archive's last block
was compared with the ledger copy, and every final answer waited for that.

**Fix.** A block needs no archive. While an archive is ahead, the hash of the block of its last record within the ledger copy verifies all records up to that copy's tip.
Later records still give 503, since they may be of a discarded branch. Each header of a proof is compared as it is read, because the copy can grow during a request.

**Test.** `TestCutOffNodeServesTheVerifiedPrefixOfItsArchives` restores archives beside a shorter ledger copy of the same branch, and of another.

**Cost.** One more lookup per archive and read, only while an archive is ahead.
