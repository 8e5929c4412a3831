# Review of the tests changed for protocol 4

A language model that wrote none of these changes checked them. This is not a human or external audit. It continues an [earlier review](test-review-named-rounds-and-runs.md).

A fault test's limits, timing, workload or seed may not be loosened to land a change, and a test of a deleted mechanism needs a successor that is as strict. Since 65e3b48,
[protocol 4](protocol-4-switch.md), the [release rule](fifo-release.md), a window of rounds, [datagrams](datagram-wiring.md) and the [replicated member](replicated-member.md) have replaced much that had tests.

**Method.** The review read the changed lines of existing tests, checkers, planted bugs, model cases and CI jobs from 65e3b48 to db8e506, and compared the lists of test functions and expected failures.
Of the deleted packages `padding` and `table`, and of the transport experiment, it compared only the names of the tests. It read a new test only where that succeeds an old one, and ran no suite.
"Measured" means that the review ran that one test.

| | b02b658 | 65e3b48 | 682874a |
| --- | ---: | ---: | ---: |
| Distinct names of tests and fuzzers | 1,530 | 1,764 | 1,823 |
| Expected failures among them | 68 | 71 | 61 |
| Planted bugs in the simulator's list | 36 | 37 | 37 |
| Removed defences | 0 | 53 | 73 |
| Model cases | 36 | 55 | 67 |

## Looser than at b02b658

| Test | At b02b658 | Now | Why |
| --- | --- | --- | --- |
| `TestServiceUnderAGap` | New entries wait at most 6 s | 8 s. The old limit is an expected failure | [A trade-off](#service-under-a-gap) |
| `TestRoundSurvivesAFailoverBeforeItsAudit` | The round has a block | Only if the failover precedes the submissions. A crash may void two rounds | By design: one key opens one table |
| `TestOverflowingTableStaysInItsWorkers` | No table leaves a worker | None leaves its group | By design: it saves a message delay |
| History checker, lists | A new list starts at once | It may wait until the lists have caught up after an outage, except for its first 8 public entries | By design: waiting lists filled tables |
| The bound of a drain | An hour after any outage | None: a day's outage drains in a day | By design: the bound let one group cause overflows |
| The writer's limits on a burst | 3 entries after withheld blocks; record 30 is still held after 10 rounds | 5; record 38 after 9 | They follow the faster drain. The tests with four colluders bound its effect |
| A second node that is not joined | Lists wait for its public entries, or report them as missing | Neither. Six passing tests are gone. For joined machines, `test/machines` requires equal outboxes | By design, and in the changelog |
| The same, after a checkpoint or a late rotation | Two expected failures: it holds or refuses keyed requests | Neither fixed nor tested. The manual still has both limits | The tests that it repeats nothing remain |
| The long run of `TestTargets` | 1,000 pairs, and a confidence interval for ten outages | The manual says 200 pairs, which bound only the estimate for ten outages | The limits for colluders are stricter, and cover the busiest member |
| `test/wire`, members on datagrams | All used TCP, where an extra part fails the test | A repair looks like an extra part, so only the sizes and the classifier can show one | Members on TCP keep the check |

## Looser than at 65e3b48 only

| Test | Before | Now |
| --- | --- | --- |
| `TestSlowServers`: an aggregator with a slow disk, a partition or repeated cuts | The p99 rises by at most 1 s | Seven cases pass with 2 s more for each void round, one per aggregator, and 4.5 s at most. According to their author they rise by 1.4 to 2.8 s, since a failed aggregator now voids a round |
| The same, with slow disks at all three aggregators | At most 4.5 s, even in a known issue | 6.8 s, as an expected failure without an upper limit |
| The same, with slow processors at all three aggregators | At most 1 s | 1.3 s, as an expected failure |
| CI's operations suite | Five clusters on five cores | Four on six, with the same assertions |
| `stall moves no members` | 4 s between blocks | 5 s, against 10 s at b02b658. The simulator now charges more for late parts |
| The benchmark | Its load starts once all members can write | It waits up to 20 rounds for the ledger to settle, so a p99 from before afc506f includes a start that later ones lack |

An expected failure also hides a regression. The known issue of far members under a shortage of processors went from a p99 of 10.4 and 12.4 s to 14 and 17 s, and no test's result changed.
A starved ledger of 12 members without a block for 45 s is a new one.

## Service under a gap

The workload is 6 void rounds, and then every second round for two minutes, at 40 entries a second. These p99s are measured, for both loads and both default tables.

| | New entries | The backlog |
| --- | ---: | ---: |
| b02b658, K = 160 | 2 s; limit 6 s | 85 s; no limit |
| Now, K = 160 | 8 s; limit 8 s | 9 s; limit 9 s |
| Now, K = 192 | 5 s; limit 6 s | 9 s; limit 9 s |

The [argument](fifo-release.md#the-margin-during-a-gap) that K = 160 cannot give all entries 6 s is sound, but the old test did not require that. An order that sends new entries first meets the old limit, so the new test
is **not as strict**, and the case with K = 192 is another workload. The choice is still the better one for users: the backlog is 5% of that period's entries, so their joint p99 fell from over a minute to 9 s.
It is acceptable as long as the old limit stays an expected failure and a known issue. Both new limits have no slack.

## The earlier review's findings

| Finding | Now |
| --- | --- |
| `stall moves no members` | Restored: 4 s, and no header with a gap |
| `TestWriterLearnsEachRoundInTime` | Restored: half a round |
| `TestOnlyCongestionOfMostPeersPostponesADemotion` | Restored: 4 rounds |
| The extra record of `TestRandomEventsKeepEveryAnswerTrue` | Restored: it is gone. A hold after a lost disk and a checkpoint remains an expected failure |
| Its exemption for `follows_gap` | Unchanged: only for requests that were unsaved when an outbox was lost |
| One-time keys of old records | Restored, except with a random nonce. Packs of several records are tested only in `crypto/seal` |
| The overdue omissions at the standby | Restored: they have all deviations again |
| `TestEntriesOfSkippedRoundsDoNotLeaveTogether` | Removed with the hold rule. `TestRandomOutcomesCarryAllTimeWithinTheSpan` bounds every round at 2.12 rounds of arrivals |
| `TestServiceUnderAGap` | Still looser, by 2 s instead of 3 |

## Restored during this review

- The tests with four colluders had come to count trials with an overflow, instead of overflows. They now bound both by 0.25 a trial. Measured: all loads pass.
  Before the last changes to lists, one strategy with arriving lists did not: it overflowed 6 blocks in 2 of 16 trials.
- The short wire test had 24 pairs for each transport, too few for their classifiers, which were skipped silently. Its author restored 48 each, and the check of the downloads.
- New entries had come to wait for their member's whole backlog. `TestBacklogIsHeldAndNewEntriesAreNot` is back, with 4 rounds instead of 8. Its backlog is now in the middle of a longer outage.
- The history checker exempted every list after the first outage. The exemption now ends, and `TestOverheldBoundsTheDelayOfAList` tests that.
- `TestSlowServers` passed 6.8 s, because its limit grew with the measured void rounds. The cap of 4.5 s is back.
- `TestTargets` had lost its limit for ten outages. The review did not run that long test.
- `TestSumThatDiffersFromItsCommitmentVoidsTheRound` had come to flip a bit of the salt. It flips one of the table again.

## As strict, stricter, or removed with the mechanism

| Tests | Finding |
| --- | --- |
| Suppliers, their schedule, decoy keys, the rotating circuit | Removed. [The author's list](test-changes-of-the-switch.md) of successors holds. It omits the subtest "one group locates no decoy", which `TestGroupCannotTellRealAttemptsFromDecoys` succeeds |
| Deviations from a padded round | As strict, with three more cases. The compared view omits only steps that precede the count |
| The simulator's checker of sums | Stricter: it counts the decoys of each sum, and allows a key one table |
| Its load scenarios | The same table, links and limits. A submission has half the size, so links are less full. Processors are as full as before |
| Its random tables | 8 or 24 cells instead of 8 to 10. Two thirds of the seeds have the smallest |
| Six planted bugs with scenarios instead of seeds | As strict: the same edits, and a named property must fail, which for three of them is another one. They no longer show that random seeds would find those bugs |
| The planted early sum | Cruder: it omits both commitments instead of one. `TestSumWaitsForBothCommitments` covers one |
| The gap controller's tests | Removed. `TestRoundsStartAtTheRateAtWhichTheyEnd` requires the full rate after 6 rounds, where they allowed 12 |
| The hold rule's tests | Removed. The release rule's are exact. Three expected failures about starvation and repeated outages went with their causes |
| The history checker for held entries | As strict for the new rule: an exact bound replaces a statistical one, and every planted fault is still found. It counts requests, and starts anew after a restart |
| The fault test of that rule | Its backlog arrives in the middle of an outage, which is now held longest. A long partition lasts until the connections time out |
| Count leak | Stricter: colluders claim all their writes, every strategy and gap has a limit, and two expected failures pass |
| Datagram sessions | Rewritten for a stream, and they were unwired before. Loss, reordering, forgery, false reports and independence of the content have successors |
| The benchmark's checks | As strict: `unchecked` and `queued` answers still fail a run. Its own test needs no slowest entry if a round was void and none was traced |
| Two aggregators in one round | As strict: the first withdraws its readiness, since a silent one now keeps the round |
| The emulated network | The same limits, with 8 writes instead of 4. `lan` misses its limit by 2%, which is a known issue |
| CI | The same jobs, and `test/machines`. No seed range shrank |
