# One bad sector in an index of pruned gaps stopped a member

**Found by** an independent tester, who kept one sector of `outbox/pruned-index` or `outbox/permanent-index-v1` unreadable.

**Cause.** These indexes cannot be rebuilt, so they took every read error for transient. Every lookup failed for as long as the sector did.

**Fix.** They use the archive's test for a bad sector, now in `vfs`: it fails twice while the outbox's log is readable. Once the same read has failed for 30 seconds, such a sector counts as
damage, and the past of the requests that its file covered is unknown.

At first the process had one such timeout in its life, and another independent tester showed that a second short error deleted the index.

**Tests.** `TestBadSectorOfAnIndexCountsAsDamage`, `TestEachTransientReadErrorHasItsOwnTimeout`.

**Cost.** Lookups fail for those 30 seconds. A file that would have become readable later is lost.
