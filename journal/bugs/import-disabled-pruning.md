# `store import` turned off a new member's pruning

**Found by** an independent tester of the operator's tools. A member with default settings, whose empty directory `store import` had filled, had no `window` marker.

**Cause.** `import` created the store without a size limit, like the first release, whose copies the default limit must not prune.

**Fix.** It opens the store with a default limit that no chain reaches, which marks only a new store.

**Test.** `TestDefaultSizeLimitAppliesToACopyThatImportCreated`. **Cost.** A member that imports a whole chain needs `retain_blocks = 0` to keep it.
