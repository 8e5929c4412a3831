# A rebuild dropped records with a retired key

**Found by** an independent review of the known issues, by reading. The second release archived records that were
[signed with a retired key](../retired-member-keys.md). One damaged bit anywhere in that archive's log removed all of them, without an omission.

**Cause.** A rebuild judged each record by the ledger alone, where an honest one looks like a thief's. It ignored that the member already had the record.

**Fix.** A scan that meets such a record looks for it in `log.replaced`, and keeps it with its flag if the frame of the record or of its message is intact.
The evidence is on disk, so it outlasts a restart during the rebuild. No record is admitted that the archive did not have.

**Test.** `TestRebuildKeepsOnlyTheArchivedRecordsOfARetiredKey` damages each frame in turn, in both archives.

**Cost.** One read of `log.replaced` per process or rebuild that meets a retired key.

**Still open.** The record is dropped silently if the old log is lost, is damaged in both frames, or is replaced again before the rebuild reaches
the record. Reporting every refused record instead would let a thief add omissions at will.
