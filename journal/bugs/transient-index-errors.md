# A transient disk error made a member refuse new idempotency keys

**Found by** an independent tester of the core, with three triggers on real processes and two more by reading.

**Symptom.** A member that retains less than a day of blocks answered 409 for keys that were never used, long after the fault. Queued requests could end as `unverifiable`.

**Cause.** The indexes of pruned gaps cannot be rebuilt, but were treated like those that can.

- One `EIO` counted as damage and removed intact files.
- After a restart, a merge removed durable inputs before its output was synced, so a power loss destroyed both.
- An index that did not open, as with `EMFILE`, counted as empty, and that loss was stored. An unreadable permanent index also counted as lost.
- Conversely, if a merge discarded a file that was really damaged, the next block raised the cursor. A restart then hid the loss, which permits a duplicate.

**Fix.** With `IsIrreplaceable`, only a wrong checksum or a missing file is damage. A new file is synced at once and removed if that fails, and no file is removed before its replacement is
durable. Any other error fails the lookup or the release, and changes no horizon. After a loss, an index takes no block until the next release has read what it still covers.

**Tests.** `TestIrreplaceableIndexSurvivesAnyFailedCallAndAPowerLoss`, `TestTransientIndexErrorChangesNoOutcome`, `TestLaterBlocksDoNotHideARunThatAMergeDiscarded`.

**Cost.** A few more fsyncs per indexed gap. A sector that stays unreadable fails the requests that need it, and can suspend pruning, until the operator restores or removes the index.
