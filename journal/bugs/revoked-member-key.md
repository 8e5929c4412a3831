# A revoked member with an unused key never got its last records

**Found by** an independent tester of the core. A member had run `key rotate` without the change, and was revoked while offline. Its inbox answered 503 for ever.

**Cause.** Replicas give a retired key the blocks up to its retirement. The member asked with its newest key, which no configuration had named.

**Fix.** It asks with the newest key that the chain has named.

**Test.** `TestRetiredMemberFetchesWithAKeyThatTheLedgerKnows`. **Cost.** None.
