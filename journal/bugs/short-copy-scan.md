# A short ledger copy was never repaired

**Found by** the simulator's runs with sealed records, in about one of 80 seeds. A member with `retain_blocks` 8 lost power, which tore a block below its tip.
After 230 s it still sent nothing, and its inbox stood still.

**Cause.** A copy of fewer than about 256 blocks was scanned for damage more slowly than the chain grows, on the assumption that pruning would remove a damaged block first.
But the archives had not read this block, so pruning had stopped, and the scan never reached it.

**Fix.** After a start, the scan has the full rate until it has covered as many blocks as the copy then had. Later the rate follows the size of the copy, so it
overtakes the chain about 256 blocks after pruning has stopped. That size already decided which blocks the scan visits.

**Test.** `TestShortLedgerCopyIsScannedAtTheFullRateAfterAStart`.
