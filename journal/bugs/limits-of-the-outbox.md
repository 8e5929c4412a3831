# Four limits of the outbox that no fix can remove

Each leaves a node with the same disk and blocks in two histories that need different answers.

**A lost disk loses unsaved submissions** (`TestKnownIssueLostDiskLosesUnsavedSubmissions`). One node queued a record during a pause, and another did not. Both sent the same traffic,
and no server may keep an unsaved attempt, so nothing outside the lost disk differs. Acknowledging only saved records would avoid it; a client gets that by waiting for `saved`.

**A second-release tombstone of a random ID** (`TestKnownIssueVersion2TombstoneOfARandomIDIsNotFound`). An entry is that tombstone, or a decoy. It derives from 256 random bits
that only the lost outbox had. The node refuses once the blocks of a reported loss are pruned. Refusing earlier would refuse every keyed record without a time after every restore.

**The first ID of a resealed record** (`TestKnownIssueAcknowledgedIDOfAResealedRecordIsUnknownBeforeItsRepetition`). An ID belongs to entries that were replaced, or to nothing. Those entries
never reached the ledger, and derive from the idempotency key, which only the client still has. The record could carry its first ID only in a format that released recipients cannot read.

**A kill at the start of a pause** (`TestKnownIssueKillAtTheStartOfAPausePreventsCancellation`). The disk is intact, or was rolled back after a process sent the same request in the last round, whose block
can still be certified when the pause ends. Confirming would be wrong in the second case. The node stores the cancellation, and confirms it after the pause.
