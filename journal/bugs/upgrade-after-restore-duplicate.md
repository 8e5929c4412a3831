# A public entry was saved twice after a restore under the first release

**Found by** an independent tester of the operator's tools. That release restored a backup and pruned the block of a later entry. After the upgrade, a repetition with its correct `First-Submission-Time` was sent.

**Cause.** Outbox format 1 has no gaps, and its converted cursor counted as proof that the outbox knew every earlier block.

**Fix.** That release's pruned blocks before the first gap have a horizon. A keyed request that may be as old, and that the node does not find, gets 409. Requests that an earlier release queued are exempt. [A later fix](chained-upgrade-duplicate.md) covers an outbox that the second or third release converted.

**Test.** `TestRepetitionFromAPrunedBlockOfVersion1IsRefused`.

**Cost.** A node that retains less than a day refuses keyed public entries without a time for up to a day after that upgrade, as it already did sealed records.
