# A public entry of 1,024 random bytes was saved twice after an unnoticed restore

**Found by** the developer of the [permanent index](permanent-index.md), as its limit. A repetition without a time was sent if its block was pruned and over a day old.

**Cause.** That index cannot tell such an entry from a sealed one, and a request without a time counted as at most a day old.

**Fix.** Such a request counts as of any age, so it gets 409 wherever the node could not find it.

**Test.** `TestOpaqueEntryIsNotSavedTwiceAfterAnUnnoticedRestore`.

**Cost.** Once a node has pruned missed blocks of over a day ago, which any restart leaves, keyed entries of that form need `First-Submission-Time`.

**Open.** The same rule for skipped blocks and an earlier release's would refuse every keyed request without a time, for ever, on each node that started from a checkpoint or
upgraded with pruned blocks (`TestKnownIssueEntryOfASkippedBlockIsSavedTwiceAfterADismissal`). It was not built.
