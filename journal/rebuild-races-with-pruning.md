# An archive's rebuild races with pruning

**Found by** an independent tester of the operator's tools, by reading. A test with forced timing shows it; no run of the programs has.

**Cause.** The scanner checks that the ledger copy has every block, and then empties the archive. The public process learns the lower prune limit
only at the next change, and can prune the archive's first blocks before that. The gap is reported, and the records remain in `log.replaced`.

**Open.** No fix was tried. The scanner would have to lower the limit, and repeat its check once the public process has confirmed that limit.

**Test.** `TestKnownIssuePruningAtTheStartOfARebuildDropsRecords`.
