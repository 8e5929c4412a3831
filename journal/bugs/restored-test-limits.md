# Tests that were looser than in the third release

**Found by** independent reviews of the changed tests.

| Test | What had been lost | Now |
| --- | --- | --- |
| `TestMetricsDescribeFailures` | It slept through the grace period of a lost quorum | The sleep is gone, and [the server is fixed](ready-without-quorum.md) |
| `proposeChange` | It repeated any refusal for unknown presence, also the aggregator's | The aggregator must succeed. Only the answer that it has lost that role leads to another lookup |
| `testLostResponse` | The shown time could lie anywhere from `first_submission_time` to the submission | A second case freezes the browser's clock, and requires exactly `first_submission_time`. With a running clock, that time is the node's latest response and not the post |
| `TestNoKindOfClientStarvesAnother` | `RLIMIT_DATA` gave each of two processes the whole limit | Their data segments must also fit in it together. Go's unused FIPS array of 32 MiB counts once, as in one process. With both copies we measured 250 of 256 MiB, which would fail by chance |
| `TestTablesLeaveRoomForFourColluders` | Repeated pauses lasted 120 rounds instead of 600 | Both lengths run and pass. The long ones take about 12 minutes of processor time, so `make test` omits them |
| The barrier in `unheld` | The first rounds after a short absence, and the long window under a stride | It begins three rounds after the member has served a block that shows the absence, and covers the long window of a known header. The cases "late barrier" and "short barrier under a stride" plant both faults |

`testLostResponse` also failed once at a load average of 180, when a post just after a reload never appeared. The first refresh restores the scroll position, which
can move the button away from the click, so the test now waits for that refresh. This cause comes from reading the code.

These limits are expected failures, on the real hold rule or writer.

| Limit | Why it is missed | Test |
| --- | --- | --- |
| `overheld` without the barrier's rounds | With rounds of 125 ms, 13 blocks lack a new entry, where 7 may. Without the barrier, a node would send what another had saved or cancelled | `TestKnownIssueBarrierDelaysEntriesWithoutDebt` |
| `overheld` without a wait in FIFO order | New entries first [starves old ones](starved-backlog.md), and both at once raise the load, which leaks | `TestKnownIssueFIFOOrderDelaysEntriesWithoutDebt` |
| The same after a loss | The age of a backup that is restored in a pause counts as an outage, since the node cannot tell it from downtime | `TestKnownIssueRestoreDelaysEntriesWithoutDebt` |
| No entry from the first round after an absence | Until the block arrives, the node cannot tell its round from a void one. The other process waits for such attempts, so nothing is saved twice | `TestKnownIssueAttemptPrecedesTheBarrierOfAShortAbsence` |

**Tried and undone.** We stopped a loss from enlarging the checker's FIFO backlog. Random histories of the real rule with a lost state then had false alarms in 19 of 400 seeds instead of 13,
and the third test above shows why. The 13 were not traced, and that model starts a round without the barrier of a real start.

For the last row, we barred attempts whenever the node had missed the tip's round and the round before the next could complete an absence. The expected failure went away.
But a node also loses that round while its report is merely late, which failed `TestOfferIsEncryptedAgainForAnotherRoundOrConfiguration`. We did not keep a delay for an attempt that duplicates nothing.
