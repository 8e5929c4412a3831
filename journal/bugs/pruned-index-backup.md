# Backups omitted the index of pruned blocks

**Found by** independent testers of the clients and of the operator's tools. After a restore, a member refused new keyed public entries, and delivered a record
whose tombstone was in a pruned block.

**Cause.** The backup skipped every subdirectory as a rebuildable index. `outbox/pruned-index` was added later, and describes blocks that no longer exist.

**Fix.** `datadir/contents.go` lists each file that a node writes as copied or omitted, and backup, manifest and check use that list. Every operations test ends by
requiring a rule for each file of each node. A running node merges the index's files, so they are copied again until a pass finds no change.

**Tests.** `TestBackupHasThePrunedIndex`, `TestIndexIsCopiedWhileItsFilesAreMerged`, `TestRestoredMemberKnowsItsPrunedBlocks`.

**Cost.** A backup grows by about 40 bytes per entry of the last day's blocks that the member missed and has pruned. With the default retention there are none.
