# A cancellation took effect after its refusal

**Found by** an independent tester. A client cancelled a long record during its first attempt, and was told that the remaining entries would follow. After a restart the record was `cancelled`.

**Cause.** The node had stored the cancellation before the attempt saved some entries. A later term finds the tombstone and must obey it, since another process may have confirmed it.

**Fix.** While that tombstone exists, the reply says that the outcome is unconfirmed, and names both. Only a cancellation that was never stored is refused.

**Test.** `TestStoredCancellationOfAPartlySavedRecordIsUnconfirmed`.

**Cost.** Such a request waits for the outcome, like any unconfirmed cancellation.
