# The acknowledged ID of a resealed record was lost with the outbox

**Found by** an independent tester of the clients. A recipient rotated its key while a record was queued. After a restore and a repetition, `status`,
`show` and `receipt` did not know the first ID.

**Cause.** An unpacked record's ID is that of its first entry, which changes when it is sealed again. Only the outbox linked the two.

**Fix.** A repetition that is found in the archive is sealed with the earlier keys, and the outbox keeps the resulting IDs as aliases. Without a repetition,
or if the first entries were random, nothing holds the first ID. Packing every record would keep all IDs, but programs of the first release rely on
a record's ID being that of its entry.

**Test.** `TestRepetitionRestoresTheAcknowledgedIDOfAResealedRecord`; `TestKnownIssueAcknowledgedIDOfAResealedRecordIsUnknownBeforeItsRepetition`.

**Cost.** One sealing and 32 bytes per earlier set of keys, for a repetition that only the archive knows.
