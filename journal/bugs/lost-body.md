# A lost body was returned as an empty one

**Found by** an independent tester of records. After `sent` was restored from an old backup and the blocks were pruned,
`meridian show ID -o FILE` wrote 0 of 26 bytes and exited with 0.

**Cause.** The outbox drops a body once the archive has it. Its lookup took "not in the archive" for an empty body. Lists added an
omission for that, but the answer for one record had no such field.

**Fix.** No submission is empty, so `GET /v1/records/{id}` now looks in both archives for a missing body, and otherwise answers 410.
A 404 for a record had the same flaw on a node with gaps, and now names the blocks that the node could not search.

**Test.** `TestRecordWithALostBodyIsAnError`. **Cost.** The status of such a record needs `GET /v1/entries/{id}`.
