# Public entries that the node learns of after its scan

**Found by** independent testers of the core and of the operator's tools. **Both bugs are open, and no fix was attempted.**

The archive of sent records decides about each block once.

- A node that returns beside its former standby has scanned the missed blocks before workers report that node. Its lists lack the standby's public entries, without an omission
  (`TestKnownIssueReturnedNodeMissesPublicEntriesOfItsStandby`).
- A public entry that is repeated after a restore is never archived, so its receipt and proof of authorship end when its block is pruned (`TestKnownIssueRepeatedPublicEntryIsNotArchived`).
