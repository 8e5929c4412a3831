# A distant member denied saved records

**Found by** an independent tester of the core, on real processes behind a proxy with 125 ms each way.

**Symptom.** Without any fault, 20 of 20 reads gave 404 or a complete-looking inbox for a record that its author already showed as saved.

**Cause.** A read skipped its wait if the store had the latest released round. The member subtracted its own send lead from the time, although
that lead delays nobody else's block.

**The same mistake elsewhere.** The simulator now starts a read at every member when the first one stores a block. Before the fix, 19 of
the 250 default seeds passed such a read too early. The rule had four more wrong assumptions:

| Assumption | Why it fails | Now |
| --- | --- | --- |
| The member's clock is right | It is corrected only to within the delay of the path | The arrival times in two groups' reports give an upper bound of ledger time |
| No member has a block before `release_offset` | Catch-up serves it once it is certified | The limit is the start of the round |
| A report describes the instant at which it leaves | A worker that is cut off counts its replicas as live for 0.5 s, or 2 s under congestion. A slow round can be certified meanwhile | Workers use only statuses of the last 750 ms, and a read needs a report that is as much newer |
| A second welcome bounds the height | Replicas that were all rolled back send it before they hear a witness | It passes no read's barrier |

**Tests.** `TestDistantMemberAnswersNoReadEarly`, `TestReportFromOldHeartbeatsAnswersNoLaterRead` and the default range in `internal/sim`.

**Cost,** by calculation. A read in the first 75 ms of a round now waits for that round's block, and a distant member waits until the block reaches it.
While no blocks come, a read waits 750 ms longer. If round trips within a group exceed 550 ms, its workers state no bound.
