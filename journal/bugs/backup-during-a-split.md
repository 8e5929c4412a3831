# A backup failed while its member split segments

**Found by** an independent tester of the operator's tools, as a lead: one of 162 backups of a member that restarted with changing retention failed with "corrupt frame: truncated".

**Cause.** After its retention is lowered, a starting member renames and truncates segment files. `backup`, `check` and `import` took that for damage, and `backup` could publish a copy without those blocks, which it reported as damaged.

**Fix.** They repeat a failed attempt if a segment of the source was split during it.

**Test.** `TestSourceMayRestartWithALowerRetention` forces the rename. The truncation during a read, which the tester's message suggests, was not reproduced; it follows a rename, so the same retry applies.

**Cost.** Such a command takes longer.
