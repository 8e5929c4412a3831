# Public entries that the node learns of after its scan

**Found by** independent testers of the core and of the operator's tools. **The second bug is open, and no fix was attempted.**

The archive of sent records decides about each block once.

- A node that returned beside its former standby lacked that node's public entries: see [returned-node-lists.md](returned-node-lists.md).
- A public entry that is repeated after a restore is never archived, so its receipt and proof of authorship end when its block is pruned (`TestKnownIssueRepeatedPublicEntryIsNotArchived`).
