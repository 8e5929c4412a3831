# A saved record stayed unverifiable

**Found by** an independent tester of the clients. A restored node that started from a checkpoint rightly made a queued record `unverifiable`. After it had fetched the
whole ledger again, a search listed the record, but its status and its proofs were refused, and an outbox list disagreed with its count. The fix that introduced the state caused this.

**Cause.** Only pending submissions were looked up in the ledger and the archive.

**Fix.** Every read looks an unverifiable submission up too. Lists and counts by state or time add those that are found.

**Test.** `TestUnverifiableSubmissionsAreSavedOnceTheirBlocksReturn`.

**Cost.** Such a list makes one lookup per unverifiable submission, and its count reads every match if one is found. A public entry is found only while
the node has its block, and only the outbox lists it.
