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
