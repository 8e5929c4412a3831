# Lists of sent records hid the blocks of a lost key

**Found by** an independent tester of the operator's tools. After a lost disk and key file, a restore and a new key, the outbox
listed 1 of 4 sent records without an omission.

**Cause.** The lists dropped `missing_key` if the outbox had any submission from before the new key, on the theory that it had
outlived the key. A restored outbox has such submissions too, and without the key no scan can show what it lacks.

**Fix.** The exception is deleted: sent lists report these blocks, as the inbox always did.

**Test.** `TestSentListsReportTheBlocksOfALostKey`. **Cost.** A member that loses only its key gets the omission for its downtime too.
