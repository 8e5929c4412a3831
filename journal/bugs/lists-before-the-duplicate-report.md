# Lists that preceded the duplicate report lacked a standby's public entries

**Found by** an independent tester of the lists. A node returned after a failover. In its first seconds, up to 40 of 40 clients that paged through the
timeline got neither the standby's entry nor an omission, `export records` exited with 0, and `/v1/outbox` counted 1 of 2 entries.

**Cause.** The node scans the missed blocks before workers report the other node. The later omission ends at the entry's block, before those clients' cursors.
With the wait below, 2 of 51 returns after a partition still gave such lists. In the one that was logged, the omission did not even follow the alarm, which
fits a report that followed the node's start-up barrier, which had ended the absence.

**Fix.** While an open absence has a public entry that the outbox lacks, a list of sent records waits until the node has passed its barrier or stored the
omission. Full pages before that absence, searches by counterparty and the inbox do not wait. Neither does a read while no blocks are made, since no barrier passes then.
A report up to 64 blocks after an absence now counts for it.

A first attempt waited only for the read barrier, and failed: after a partition the report took up to 6 s.

**Tests.** `TestListsOfAReturnedNodeWaitForTheReportOfItsStandby`, `TestListsOfAReturnedNodeWaitOnlyWhileAReportCanCome`, `TestDuplicateReportAfterTheBarrierCoversTheAbsence`.

**Cost.** After a restart or an outage during which any member saved a public entry, those lists wait or get 503 until the node can write.

**Still open.** A list that is read in a pause, or between the barrier and a later report, lacks the entry (`TestKnownIssueListBeforeALateDuplicateReportLacksPublicEntries`), as it does if no report ever comes.
An omission for the duration of the pause is untried.
