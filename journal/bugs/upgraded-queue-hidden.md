# A disclosure lacked the records of the upgraded queue

**Found by** an independent tester of the operator's tools. Three records were queued at the upgrade from the first release, and saved after it. After a lost
disk, `disclose --since` held one of four records, and exited with 0.

**Cause.** The omission for records without an author's key covered only blocks with version 1 headers.

**Fix.** If the first release can have had the lost part of the outbox, the omission extends to the end of the loss. No earlier end is sound: a member can upgrade
at any time, and its old entries look like all others. A rebuild reports such a record in any block.

**Test.** `TestLostVersion1QueueHidesRecordsInLaterBlocks`.

**Cost.** After a lost disk, a member from the first release's time gets `lost_outbox` for sealed records up to its restart, until it dismisses the loss.

**After a checkpoint.** A node that starts from a checkpoint has no block that shows the release of that time. If its loss is certain, it reports the omission too, unless
a change up to its admission or its backup has a later header version. A possible move reports nothing more (`TestLossAfterACheckpointCoversAVersion1Queue`).
The cost: a member of the genesis gets this omission also on a ledger that the first release never ran.
