# A public entry that was repeated after a restore lost its proofs

**Found by** an independent tester of the operator's tools. Its receipt and proof of authorship gave 410 once its block was pruned.

**Cause.** The archive had scanned the block before the repetition identified the entry, and is append-only.

**Fix.** The outbox stores the block's certified header and the entry's audit path in the frame of the repeated submission, so they are durable with it and in every backup.
A receipt falls back to them. So does the list of a record's receipts, in which a tester of this fix still got 410.

**Tests.** `TestRepeatedPublicEntryKeepsItsReceipt`, `TestRepeatedPublicEntryKeepsItsProofs`.

**Cost.** One read of the block for each such repetition, which gets 503 while that block is damaged, and a new frame version.

**Open.** A repetition after the block was pruned finds no proof (`TestKnownIssuePublicEntryThatIsRepeatedAfterPruningHasNoReceipt`). Avoiding that would keep every member's public entries of all missed blocks.
