# A batch item could be sealed to one reader and public to another

**Found by** independent testers of the clients and of access. `POST /v1/batch` accepted `{"to":["member-1"],"to":null,"public":true}` and `"PUBLIC"`, so a
gateway that checks the first or the lower-case field would let a public entry pass.

**Cause.** `encoding/json` takes the last of repeated fields and ignores their case.

**Fix.** Every JSON request body gets the check of field names that the ledger's documents already had.

**Test.** `TestBatchWithAmbiguousFieldNamesQueuesNothing`. **Cost.** One more pass over the body, and 400 for field names in another case.
