# A restart before the duplicate report hid a standby's public entries

**Found by** the developer of [the fix for a returned node's lists](returned-node-lists.md). If the node stopped again between its catch-up and its
`duplicate_key` alarm, its lists lacked the standby's public entries without an omission.

**Cause.** The latest block with a public entry that the outbox lacks was only in memory, and no later process scanned it again.

**Fix.** The archive's commit file stores that block with the scanned height, and a dismissal clears it. Reading the absence again at each start would have undone dismissals.

**Tests.** `TestRestartBeforeTheDuplicateReportHidesNoPublicEntry`, `TestCommitFileOfVersion4Opens`.

**Cost.** Version 5 of the commit file. It is written no more often, except once at a dismissal.
