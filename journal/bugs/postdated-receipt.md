# Anybody could postdate a receipt

**Found by** the [review of sealed records](../seal-review.md). An unrelated later entry in a receipt's `record` made `verify` and `Receipt.GetTime` give
that entry's height and time. This worked for public entries too, and needed only public data.

**Cause.** The verifier dated a receipt by its last entry, although the link between the entries of an unpacked record is encrypted.

**Fix.** `Receipt.GetProvedPosition` returns the block of the entry that has the receipt's ID. `verify` and `GetTime` use it. Refusing the further
entries would have invalidated the receipts that two releases issued. Nodes still list the completing entry, because programs read its height from `checkpoint`.

**Tests.** `TestUnrelatedEntryDoesNotPostdateAReceipt`, `TestVerifyPrintsThePositionOfAReceiptsOwnEntry`.

**Cost.** If a later block than that of its first entry completed a single record, `verify` gives its receipt an earlier time than the inbox and its
disclosure do. The writer sends the first entry last, so that takes a retry.

**Remains.** A member that has seen a packed record's receipt can [commit to it again](proof-limits.md).
