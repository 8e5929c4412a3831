# The node issued a receipt that can identify an author

**Found by** the [review of sealed records](../seal-review.md). A later review by a model pointed out that the node could refuse it.

**Symptom.** The receipt of a record in a second-release pack lists all entries of that pack. The command printed a warning; the API and the console did not,
and the console's button says that a receipt does not reveal the author.

**Cause.** [No other receipt exists](sealing-limits.md) for such a record.

**Fix.** The node answers 409 unless the request has `allow_linked_entries=true`. A pack of one entry links nothing, and needs no consent.

**Test.** `TestReceiptThatLinksEntriesNeedsConsent`, with a pack that release 1436264 sealed.

**Cost.** Programs that fetch such receipts need the parameter. The console shows the refusal, which names the command.
