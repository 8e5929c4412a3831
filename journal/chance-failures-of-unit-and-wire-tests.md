# Chance failures of the unit, wire and fault tests

About half of our CI runs failed in one real-time test, and seldom in the same one. A run of `test/wire` or `test/faults` costs 12 to 18 core-minutes, so
repetition alone cannot find a failure of 1 in 50. A model read every test outside the process suites that uses real time, sockets, goroutines or fresh
randomness, and we then provoked failures.

## Method

| Tool | What it found |
| --- | --- |
| Reading | Two races and a port collision in `internal/transport`, the unseeded writer of the API's test nodes, two one-shot steps of the fault harness, the limit on a resend. It had also predicted the cause of the repeated early part |
| Stopping a test's process tree for 1 to 2 s, about every 250 ms | Three unit tests. It costs no processor time, so 26 processes ran at once on four cores |
| The same for 300 ms, about every 40 ms | Nothing in 31 runs: a uniformly slower machine breaks little. Stalls do |
| Stops of 0.3 to 2 s about every 1.5 s, or one crowded core | The benchmark's tests |
| Printing how near each run came to each limit, in a scratch build | The resend. It also cleared the suspects under "Margins" |
| Plain repetition, with the history kept | Both failures of `test/faults` |

Stalls are not hypothetical. In one run on cores of its own, workers of all three groups gave no answer for a second, although no fault was active.

## The fault test

**`overheld`, in the first run of the hold test.** A new process sends no entry until its start-up barrier has passed, which is 10 rounds of 200 ms. It
holds what arrives meanwhile, as after any lost round. The checker took those rounds for good ones. So the entries of a restart looked 10 to 15 rounds late, and the backlog seemed to end
10 rounds early. The failed run had eight such shortfalls at one member, and the rule tolerates seven. The checker now counts a barrier as lost time until the
member is writable, and for at most two rounds beyond a window. In its model, with a window of 16, a start of 18 rounds was a violation, and now one of 28 is.
No later run had three shortfalls.

**"Repeated an early part without a cause".** We logged why a member leaves a worker between its two parts. In about 40% of the cases the worker had answered everything, but two groups had
ejected it. The rule was older than ejections, and passed only because a void round was usually among the previous eight. One of six runs then failed in exactly this way, with an ejection 0.6 s before the
late part. The log showed a second cause that the proxies missed: a member that has to use a suspect worker leaves it when another one's welcome arrives.

| Option | Verdict |
| --- | --- |
| The member reports its reason | The rule exists to catch a member whose reason is its writes |
| Read the servers' log line about ejections | It covers only a server's own group, while the votes come from two |
| Excuse only a member whose own worker's ejection changed | Needs the member's word about the worker that it left |
| **An overlay logs each change of a server's ejected set, which excuses that round and the next two. A new connection is a disturbance** | On six histories, the rounds that must be exact fall from 2,796 to 2,614. A planted failover at every write has 12 violations instead of 17 |

Two steps were wrong by reading only. A disk snapshot did not wait for the private process to die, and the final height was a single request that can get a 503.

## The wire test

- **A 503 failed a trial.** A search or a sealed batch waits about 4 s for a confirmed tip. Under stops it waited up to 2.7 s. We first repeated every such refusal. An earlier review had removed
  that very excuse, and the only 503 that we ever saw was [a fault of the product](bugs/wire-test-start.md). Refusals are now tolerated in one trial of a cluster, and each fault recurs in two. A trial also waits for an accepted batch at each
  active member. This is still looser than before: a defect that shows in one trial only is logged, and passes.
- **A resend could exceed the frames of a write.** A restarted member gets four blocks in one write once or twice in a run, which is exactly the limit of eight frames. A whole fifth block was accepted, but not its stripe alone or a frame of session keys.
  Any two frames may now join a resend. We never saw this fail, and estimate 1 run in 200. Parsing the TLS records would need no such limit, but stripes are not in records, and the capture keeps no payload.
- **An extra part on datagrams is detected again.** A repair of a small frame has all its shards, and the block ID is encrypted, so no capture can tell the two apart. The overlay logs each repair, and a member may have one
  more part for each. Quiet runs had none, and a run with stops had up to three in a trial. A planted second late part to one group in every second round failed the first trial at all eight members on datagrams.

### Margins

| Check | Limit | Worst value seen |
| --- | --- | --- |
| Stripes without a summary | 2 | 1 |
| Least delay of a late part, above which a path counts as long and stripes are split | 60 ms | under 25 ms |
| Extra time of a download with a stalled disk | 1.25 s | 0.03 s in 6 runs |
| AUC of the link's datagram count. Its first two values, 0.61 and 0.56, looked like a leak | about 0.85 | 0.42 to 0.61, with a mean of 0.50 in 7 runs |

## Unit tests

| Test | Cause | Now |
| --- | --- | --- |
| `TestLocalRunWithLostQuorum`, `TestRunFromSeparateCommands` | The breakdown needs a block from the load, which had four rounds. With the fault, one round had 167 ms for it | 18 rounds, and one cluster at a time. Four clusters on two cores still failed 2 of 4 runs |
| `TestServerIgnoresDatagramsFromAnotherAddress` | It gave the server's handshake 5 ms, and expected a second report that a stall of 400 ms cancels | It waits for the session, and sends a probe for each answer |
| The transport tests' proxy | It bound UDP to a port that the kernel had chosen for TCP | It finds a port that is free for both |
| `TestStalledUploadYieldsItsResources`, `TestListWaitsForARecentHoldAndIgnoresALaterOne`, the client's follower tests | Real timeouts of 0.5 to 3 s | `testing/synctest`, with `testutil.PipeListener` in place of sockets |
| `TestSilentConnectionsAreEvictedAndAdmittedOnesAreNot` | A read with a deadline of 1 ms does not read if its thread is preempted first | It waits for the end of the stream |
| All tests of the API, the commands and the client | Their writers drew from `crypto/rand` | Seeded |

The tests of concurrent calls in ten packages passed 5 to 60 repetitions each on saturated cores. The three tests of heap size or allocations are not parallel.

## Statistical tests

The lockstep clusters, the count-leak model, the peeling and the uniformity tests are seeded, so a commit always passes or always fails. These use fresh randomness:

| Test | False alarm in one CI run | Missed planted leak |
| --- | --- | --- |
| `TestWire`, three analyses | At most 3 in 10,000, by Hoeffding's inequality for any noise | It adds trials up to 200. It needed 11, the fewest that can show a leak, and once with stops 12 |
| `TestMachineLink` | At most 1 in 10,000 | It adds pairs up to 1,000, and needed 60 |
| `meridian leakcheck` on a planted delay | None | It doubles its rounds up to 1,280, and needed 80, or twice with stops 160 |
| The checker's rules `padding` and `traffic`, three histories | About 1 in 1,000,000: a few hundred tails of 1e-9 | Planted in seeded unit tests |

The sum is below 0.05%. In `TestWire` the planted delay showed in all 33 pairs of each transport. If it showed in only 72%, the 600 pairs of 200 trials would still miss it less than once in a million.
The false alarm rates assume that activity has no effect on the packets. On a host whose scheduler shows a member's load, an alarm would be right.

## Runs

The runs had three or four cores of their own, on a machine at a load average of 100 to 230. Some had stops of 0.3 to 2 s, about every 10 or 30 s.

| Test | Before: failures of runs | After | Of those, with stops |
| --- | --- | --- | --- |
| `TestPromisesHoldUnderFaults` | 1 of 6 | 0 of 9 | 4 |
| `TestOnlyTheTimeOfOutagesIsHeld` | 1 of 3 | 0 of 14 | 4 |
| `TestWire` | 0 of 1, and 1 of 4 in earlier CI runs | 0 of 7 | 4 |

With stops, the hold test once lacked a barred block and repeated with longer rounds, as designed. These counts bound each failure rate only to between 1 in 3 and 1 in 5. The evidence for a lower one is the margins and the reading.

## Review

A model that wrote none of these changes accepted all but the cause for failovers, which it found wider than needed: a change at any server excuses every member. The figures above are its cost.
It had accepted the first treatment of the 503. The second one, which is stricter, and the last unit test have had no such review.

## Left

- The hold test needs a restart with held entries, and always had exactly the two that it arranges. It repeats with longer rounds only if rounds were void.
- Many API tests wait up to 5 s of real time for a scanner. Their longest wait for the processor was 0.14 s without the race detector.
- A stall of the whole machine above 1.25 s fails the test of the long gap, if it hits only the second that one member downloads alone.
