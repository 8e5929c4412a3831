# Cancellations of the second release were lost with the disk

**Found by** an independent tester of the operator tools. Records that were cancelled under 1436264 were saved when they were repeated after
the upgrade and a lost disk.

**Cause.** That release derived a tombstone from the record's ID, and a repetition now gets another ID.

**Fix.** The lookup also computes the IDs of that release: packed, and unpacked under the keys of the missed blocks. That release gave a random ID
to some unpacked records on nodes with pruned gaps. Nothing but its outbox had that ID, so those tombstones cannot be found.

**Test.** `TestRecordTombstonesOfFormatVersion2Cancel`; `TestKnownIssueVersion2TombstoneOfARandomIDIsNotFound` for the remainder.

**Cost.** Each keyed record is sealed once more per set of keys, while a new or upgraded outbox has unexpired gaps.
