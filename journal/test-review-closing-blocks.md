# Review of the tests changed for closing blocks, muted members and full links

A language model that wrote none of these changes checked them. This is not a human or external audit. It continues the [review for protocol 4](test-review-protocol-4.md).
The process tests' changes against chance failures have [their own](test-review-chance-failures.md).

A fault test's limits, timing, workload or seed may not be loosened to land a change, and a wrong test needs a successor that is as strict.

**Method.** The review read the changes of tests, checkers, planted bugs and expected failures from 96963fdf to 9877ef41, and searched the simulator, the history checker and `test/adversary` for unchanged assertions that a new kind of block satisfies.
No model case changed. It read `test/machines` without running it. Of `test/{operations,cluster,member,console,wire,faults}` it read only `TestSuccession` and the history checker.
The figures are from its own runs of the simulator, which repeat exactly. All its runs were at 4698e8f5 or before.

## Unchanged tests that had become looser

A [closing block](closing-blocks.md) raises the height and saves nothing. Its author had adapted the main counters, but these assertions still took it for progress. No diff showed that. All pass in their strict form, which is restored.

| Test | What could pass |
| --- | --- |
| `TestVoidRoundsOfAChangeOfAggregator` | Closed rounds beyond its limits of 0 for a planned change and 2 for a crash |
| Three tests in `reduction_test.go`, and `TestRemovingAllWorkersVoidsAtMostOneRound` | Void rounds, if they were closed |
| `TestServiceTargets` | A longer gap between blocks. A closing block after a gap also reset the time until the full rate to 0 |
| The moving partition, and two scenarios of a restart | A closing block in place of a resumed ledger |
| Resumption within 5 s, silent cuts, and the latency in `TestSlowServers` | A closed round whose table had been proposed counted as saved. None of the 250 default seeds has one |

Two changed tests were restored too:

- `TestFalseArrivalTimesExcludeNoMember` gave a restarted member 12 rounds instead of 3. It now has 5, the least that its barrier permits.
- Far members with processors at 60% had left an expected failure without joining a passing test, and those with links at 30% were in neither. Both must now meet their targets, in one seed each.

## Looser than at b02b658

The [earlier list](test-review-protocol-4.md#looser-than-at-b02b658) still holds, except for its last row. The review of chance failures has [more](test-review-chance-failures.md#they-accept-more-and-stay). These are new:

| Test | At b02b658 | Now | Why |
| --- | --- | --- | --- |
| A worker's early close | A slow member is awaited after 2 misses | After 6, and then for at least 100 rounds | A trade-off: waiting took the last close to the deadline. A new model bounds the misses at 0.4 to 0.75% |
| The same, after a silence | No such rule. At 96963fdf, 13 of 1,200 missing members kept a round open until its deadline | 36 do, and 13 only at first | The same |
| `TestPollsAreFrequentOnlyWhileAReplyIsDue` | 16 polls, and a delay of one interval | 18 polls, and two intervals | A trade-off for [fewer wake-ups](member-wakeups.md) |
| History checker, `overheld` | A list uses all writes | 7 of 8. Using 6 is a violation | By design: the free write [hides another entry](allowance-leak.md) from the list's recipient |
| History checker, tables | Every block has a table with its members' attempts | A muted table of decoys is valid, and excuses its round as an overflow does. Closing blocks must be empty, and fewer in a row than an attempt window | By design. A history cannot show who was muted, so only the simulator and `test/adversary` notice a table that is muted without cause |
| The simulator's extra rounds of traffic | Against the measured content per block | Against one whole content per member and block. Small stripes on a lossy path count two thirds | The baseline varied by an eighth. The limit is still 4, but such a member may take half as much again unnoticed |
| `TestFalseArrivalTimesExcludeNoMember` | The member counts from round 4 after its restart | From round 5 | By design: it [counts only after its barrier](muted-members.md) |
| `TestSpreadStripesLeaveEvenly` | Stripes are spread over the gap | Deleted | With its mechanism. Four tests of the measured rate succeed it |

## Looser than at 96963fdf only

| Test | Now | Judgement |
| --- | --- | --- |
| `test/machines`, timeouts | A step may take 4 minutes instead of 2. A client's timeout of 2 s doubles after three timeouts, up to 16 s. Rounds last up to 1 s instead of 500 ms on a busy host | The old values failed by chance. No process test bounds a failover more tightly than that timeout, so only the unit tests of the rule and the benchmark would show a slow one |
| The same, answers | A 503 may recur until that timeout | Its workload now also requires that no submission with a 503 is saved. A follower's document and list have idempotency keys, so only single records test its path without one |
| The same, stalls | A logged stall excuses two trials of the unrelated node, and alarms that end | The log is the product's own, so a defect that also ends sessions is excused. The alarm about many leaders may then stay. An `outbox` alarm never passes |
| `TestSuccession` | Up to three entries of a member may fail as `round_replaced` | By design: sending them again would identify their author. They must be absent from the ledger. The fence is tested more strictly |
| A preemption after many others | After 1.5 s instead of 16.5 s | The expected value follows a new rule. `TestNetworkCannotRepeatPreemptionsFreely` is unchanged, but its cuts last 0.6 s. **Cuts of over 1.5 s can now repeat preemptions without a limit,** which took cuts of 16.5 s |
| `TestForcedGapKeepsPaddingAndRaisesAlarms` | Four single entries instead of a batch | A batch leaves a write unused. All four must still be in the next block |
| The benchmark's check | A copy of a record whose author has no result is `unchecked`, and a missing one at a lagging inbox counts as lag | Both still fail the run, under another name |

One fault came and went. `TestLeaderWithAFailedPrivateHalfIsReplaced` lost its hung private process in 1049cfca, because that failover could show the member's load.
Such a leader now blocks all changes until an operator stops it. That is a known issue **without an expected failure**, and no test checks the records after such a hang.
The expected failure for the leak was deleted too. Its successor tests the count of errors, but not that a slow probe causes no failover.
After this review the fault returned in `TestOnlyErrorsOfAPrivateHalfReplaceItsLeader`, which expects no failover and checks the records. It fails with the timeout put back.

## Expected failures

| Case | Measured | Judgement |
| --- | --- | --- |
| `TestSlowServers`, seven cases with a stopped aggregator | Six raise the p99 by 1.25 to 1.7 s | They moved from a passing test with 3 to 4.5 s to the expected failure, which fails beyond 2.5 s. That is stricter |
| Near members, links at 60% | p99 of 6.0, 9.2, 17.6 and 19.8 s; target 10 s | It was an expected failure, and now passes if half of four seeds meet every target. **Exactly half do,** so the next change of the nodes may fail it. The others have no upper limit |
| Near members, links at 30% | All four seeds meet the targets | Stricter |
| Far members, processors at 85% | p99 of 12.6 to 17.8 s in four seeds; target 6 s | No better than before. The manual had 7 s, which none of them reproduced |
| Far members, links at 60% | p99 of 10.2 to 21.2 s in four seeds; target 10 s | No test ran it before |

The expected failures about a rejoined machine's subscriptions and about an entry of a replaced round became passing tests with more cases.

## The earlier review's findings

| Finding | Now |
| --- | --- |
| `TestSlowServers` allowed 2 s more for each void round | Restored: the limit is 1 s for every case. The product still misses it, as above |
| Slow disks at all aggregators had no upper limit | Restored: 4.5 s. No case raises the p99 by more than 2.5 s |
| Slow processors at all aggregators | Still an expected failure. It meets 1 s in the test's phase of a round, but by its author's runs not in all |
| An extra part on datagrams went unnoticed | Restored |
| Far members with processors at 60% | 7.4 s instead of 17 s in the first seed, and a passing test |
| `TestServiceUnderAGap`, and all other rows | Unchanged |

## As strict, or stricter

| Tests | Finding |
| --- | --- |
| The planted bug that ignores `min_participants` | As strict. A second check now hides the first edit, so the bug removes both, and the same property must fail. A new one sums a muted table |
| `TestTablesArePaddedOutsideAttemptWindowAndBarrier` | The same counts of entries and participants. The state must be `muted` exactly in the rounds in which the new entry has no attempt |
| The simulator's checkers | They derive the muting and the participant count from the submissions, and forbid that a closing block names a new round |
| Its network and costs | Links, delays, losses and processor costs are unchanged. Nodes only get two new readings: stolen time, and the age of a socket's input |
| History checker, rule `change` | As strict: no closing block can follow a change |
| The emulated network | The same limits. Its router has more threads on over 15 cores |
| The Go client, the HTTP server and a held list | The same assertions on a fake clock |

## Chance failures

The new unit tests of the member, the servers, the protocol, the transport and the history checker passed 30 times each on a saturated machine, apart from the seeded model of early closes, which was not repeated.
Seven new or changed tests of `test/adversary` passed 10 times. The simulator and those scenarios are seeded. Reading `test/machines` found no precondition that is asserted without a wait.
