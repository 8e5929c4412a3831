# Duration of `make test`

The target is about 10 minutes on two cores, and one run had taken 15. Run one after another, the five packages with real-time clusters
left a fifth to a half of the two cores idle, and the console test more. The simulator and the storage tests waited for nothing.

Those now run beside the clusters under `SCHED_IDLE`, which yields to any other process. Tests without such clusters, and the compiler, get
`GOGC=400`. By itself that took a subset of the adversary tests from 15.1 s to 13.0 s (one run each, the first with a profiler). The overlap was not measured alone.

Each run had an empty build cache and two cores that other programs used too, at a load average of 50 to 220 on 32 cores. The runs of a row were simultaneous.

| Commit | Serial | Overlapped |
| --- | --- | --- |
| df79417 | not run | 523 s |
| 9c029ec | 662 s | 577 s, with the second failure below |
| 5fb9105 | 677 s | 535 s |
| ad46c3e | 621 s | 548 s |

The passing overlapped runs used 884 to 931 s of processor time, so no schedule can be much faster than 450 s. On a machine without idle time the simulator waits.

Not tried: more clusters at once, since `test/operations` already uses 1.6 cores; and idle priority for the adversary tests, whose TLS handshakes have real timeouts.

## Two flaky tests, both faults of the product

| Test | Cause | Fix and result |
| --- | --- | --- |
| `TestWire/planted_delay` ran for more than 7 minutes | `meridian leakcheck` read `/proc/net/tcp` between two posts. With 138,000 sockets on the host, only 15 to 40% of the entries made their round, so each result was inconclusive | It lists concurrently, and only after the node opens a socket. With 191,000 sockets, 40 of 40 were on time and the subtest took 25 s |
| "withheld blocks" with two groups: a lag of 6 blocks, limit 5 | Every second catch-up dial went to a responsive replica of any group. For some member keys, several in a row were dishonest | Three consecutive dials reach all groups. The lag was 2 or 3 in 40 runs |

## With padded rounds

At 9626fb5, `make test` needed 1,173 s on two cores before its last group of packages, with 2,284 s of processor time. A timeout of 120 s is part of that. Two tests failed, and both are
fixed: a member lost its fork alarm, and a test raced with the latest early part. The target of ten minutes is missed.

Lockstep clusters now keep their files in memory, since none loses power. `test/adversary` went from 163 s to 144 s on two cores, with several more tests
(one simultaneous pair of runs). Its 250 s of processor time did not fall, and are mostly curve arithmetic. The lockstep tests of `test/cluster` moved there too,
so that they run at idle priority and not beside real-time clusters.

## Two targets

At 9ecfdd7 the tests took 2,470 s of processor time, and compiling them from an empty cache 495 s: at least 25 minutes on two cores. Each package
ran once with `GOMAXPROCS=2`, at a load average of 130 to 230 on 32 cores.

| Package | Processor time, s | Wall time, s |
| --- | --- | --- |
| `internal/sim` | 544 | 506 |
| `test/operations` | 526 | 235 |
| `test/faults` | 452 | 195 |
| `test/adversary` | 279 | 321 |
| `test/wire` | 230 | 164 |
| `test/member` | 102 | 79 |
| `test/console` | 88 | 107 |
| `test/cluster` | 58 | 46 |
| All others | 191 | |

Some work was repeated. The upgrade test builds the releases with `-trimpath`, which compiled every dependency again, and `go test` repeated the
`go vet` of `make lint`. All test builds now use `-trimpath`, and have neither that vet nor debug information.

| Processor time from an empty cache, s | Before | After |
| --- | --- | --- |
| Packages | 140 | 123 |
| Test binaries | 186 | 134 |
| One release | 118 | 24 |
| Kernel tests without the simd experiment | 51 | 45 |

That is far from enough, and a smaller workload would loosen the fault tests. No test changed, but the longest ones now run only in `make test-full`,
which CI calls. `make test` keeps the main fault test, the wire scenarios, the simulator's fixed scenarios and six seeds, one planted bug, one kind of
exclusion and three operator procedures. It has no case of the upgrade test, the hold test on real processes or the planted delay. Sharing clusters
between the operator procedures was not tried, since most of them destroy disks or change the configuration.

Two runs of `make test` had an empty cache, and two cores that other programs used too. **Neither passed**, so about 11 minutes is an estimate.

| Load average | Result |
| --- | --- |
| 50 to 260 | 580 s and 1,063 s of processor time, without about 200 s of processor time that two failures cut off. Both are fixed. The browser test set a field before the form existed. The fault test drew a body that starts with `FE FF`, which search read only as UTF-16 |
| 220 to 500 | 1,105 s. The fault test passed, but took 623 s instead of 169: void rounds and a stride gave the backlogs debts, which the hold rule released at about 0.2 entries a second. The wire test failed, because no round was regular |

On two idle cores, `make test` reached the wire test after about 6 minutes, and **failed there** in both runs. The scenarios saturate two cores. At first no round was
regular. A light first trial was tried and removed, because it alone satisfied that coverage check. With it, three runs failed the size check, which passes on 30 cores. It found five blocks in one segment, where it allows
four: a worker resends up to four, and a new one can join them. It also found frames of exactly one and two quarter stripes, and summaries on standby connections. So a restarted
member had taken the delays of the saturated machine for a long, lossy path. The check was left as strict as it is.

## Clusters at once

Go runs one parallel test per core, and each operator procedure has a cluster that needs about a core. So `test/operations` saturated any machine by itself, and the nodes of a CI run on 32 cores logged `congested`.
With 16 procedures on 10 cores, four of the first 29 failed. Three had met [a bug](bugs/address-after-replaced-directory.md), which now has a forced test.
In the fourth, a starved private process did not answer for 60 s, which is the recorded cost of its [low priority](bugs/private-process.md).

We limited the run to one procedure per four cores, and undid that. An independent checker found it looser, because that load had exposed both behaviours. The starvation is a known issue.

`TestAPIRefusesRequestsWhileThePrivateProcessCannotOpenItsDirectory` failed once in seven runs of the package. It posted as soon as the restarted private process answered `/v1/health`, and got the documented 503 "the node is starting":
a node with a storage alarm does not wait for its outbox. The test now waits until the node is writable and takes part in a block.

## Suites side by side

CI took 29 to 55 minutes on 32 cores, because its steps ran one after another and the real-time suites left most cores idle. `.ci/schedule` now gives each job its own cores
and network namespace. No test, seed or planted bug changed. The first run passed in 19 min 15 s while other work kept the load average at 40 to 100.

| Job | Cores | Wall time, s | Processor time, s |
| --- | --- | --- | --- |
| Race detector | 5 | 1,131 | not recorded |
| Planted bugs | 5 | 923 | over 2,986 |
| Adversary, collusion, count leak | 2 | 631 | 577 |
| Spin | 2 | 517 | 290 |
| Simulator | 5 | 465 | 1,199 |
| Console | 2 | 445 | 217 |
| Operator procedures | 5 | 333 | 1,339 |

Four planted bugs took 62% of their job, since few seeds reach them. Under the race detector, the writer's sweeps alone took ten minutes of processor time.

A long test now calls `testutil.SkipIfShort`, which replaces the Makefile's lists of names. The short tier leaves out the tests whose real-time clusters saturate two cores: the fault test, the wire
test and most operator procedures. From an empty build cache, `make test` passed on two cores of the busy machine in 9 min 52 s, with 18 min of processor time.

On an otherwise idle machine, with the simulator as two jobs, every job but the planted bugs ended within 621 s.
