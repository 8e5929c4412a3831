# An archive's rebuild raced with pruning

**Found by** an independent tester of the operator's tools, by reading. A test with forced timing showed it; no run of the programs has.

**Cause.** The scanner checked that the ledger copy has every block, and then emptied the archive. The public process learned the lower prune limit
only at the next change, and could prune the archive's first blocks before that. The same held after a failed write of the emptied commit file, and when
a replaced private process set a log without a commit file aside under its predecessor's limit.

**Fix.** The scanner lowers the limit first, and repeats its check. The store announces each segment that it is about to prune, and then reads the limit
again. So either the store sees the lower limit, or the scanner sees the announcement and keeps the old log. Neither waits for the other, and it works in a pause.

**Tests.** `TestRebuildSuspendsPruning`, `TestReplacementOfACommitFileSuspendsPruning`, `TestRebuildDoesNotStartAfterAnUnnoticedPruning`,
`TestPruningObeysALimitThatFallsBeforeItsAnnouncement`.

**Cost.** One more word of shared memory.
