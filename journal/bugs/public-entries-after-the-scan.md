# Public entries that the node learns of after its scan

**Found by** independent testers of the core and of the operator's tools.

The archive of sent records decides about each block once.

- A node that returned beside its former standby lacked that node's public entries: see [returned-node-lists.md](returned-node-lists.md).
- A public entry that is repeated after a restore is never archived: see [repeated-entry-proof.md](repeated-entry-proof.md).
