# A revoked member misjudged what it knows

**Found by** an independent tester of the operator's tools, without any fault.

**Symptom.** A revoked member answered 404 for the receipt of another member's entry that was saved after the revocation.
After a restart its outbox had the omission `behind` for ever, although it was complete.

**Cause.** The block of the revocation is the last that can hold the member's own records, but not the ledger's last.
Receipts applied that exception to any entry, and the outbox did not apply it at all.

**Fix.** All lists of own records use `checkOwnBlocks`. A receipt that a revoked member lacks gets 503.

**Test.** `TestRevokedMemberKnowsOnlyItsOwnRecordsAreComplete`.

**Cost.** On a revoked member, a mistyped ID gives 503 instead of 404, unless the request has `stale=true`.
