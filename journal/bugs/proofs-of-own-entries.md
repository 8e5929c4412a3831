# An author got the wrong receipt, or no proof of authorship

**Found by** an independent tester of the clients.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The receipt of any entry of an own record was that of its first, so `--output-directory` wrote 1 of 5 proofs | Every ID that the outbox knew was replaced by the record's | An entry's ID is proved as it is |
| A revoked member could not prove its authorship | Its key was looked up among the unrevoked members | It is looked up in the whole roster |
| Nor could a member that was cut off | The proof was treated as an answer that a later block can change | It is as final as its receipt |

**Tests.** `TestAuthorProvesEachEntryOfItsRecord`, `TestRevokedAndCutOffMemberProvesItsAuthorship`. **Cost.** None.
