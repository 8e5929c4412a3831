# Summing the workers' tables

## Problem

Every worker sent its whole table to its aggregator. At the world load a table has 885 KB, which is 7.7 ms of a 1 Gbit/s link, and a group has 25 workers. The
aggregator's link alone would have taken 190 ms of every round, and 390 ms with rounds of 1 s. We calculated that before the load could run, and never ran that version.

A design must keep three things. A share enters at most one sum that leaves its group. A lost worker voids at most one round. And a worker learns nothing about
the members of another: with two dishonest groups, one worker of the third shows its own members' authorship, and must not show more.

## Options

T is one table's link time, and N the number of workers. A **barrier** is a step that waits for the slowest of the busy workers. The audit lists are the first.

| Design | Time on quiet links; at N = 25 | Barriers in a round | Verdict |
| --- | --- | --- | --- |
| All to the aggregator | N T; 190 ms | 2 | Kept for up to three workers |
| A chain, in chunks | T and N hops; about 28 ms | Delays add up along the chain | Not built |
| A binary tree, in chunks | 2 T and four hops; 18 ms | 1 + the depth | Not built |
| **Each worker sums one slice of all tables** | 2 T and two hops; 16 ms | 3 | Built first |
| **The four other replicas sum a slice each** | N T / 4 + T; 56 ms | 2 | Chosen while they serve no members, up to nine tables each |
| Tables before the verdict, and corrections after it | Hides about 25 ms | 2 | Not built: among 10,000 members nearly every worker has a rejected share |

We first chose by link time, and that was the wrong measure. On 90 shared machines, the verdict's round trip to the slowest worker took 80 ms, and the
table was complete and decoded 224 ms after the audit, with [links that were 75% full and up to 1.6 stolen cores](reference-network.md). Bytes explain 50 ms of that.
So a barrier costs more than five tables do. The replicas of such a group have idle links and cores, and already have connections to every worker.

Both forms are one mechanism, because the verdict only names the reducers. Beyond 36 workers it falls back to the workers, so no link grows further.

## Faults

A partition between two workers is a new fault. Heartbeats do not show it, since workers exchange them only with replicas, and it would have voided every round.
We rejected heartbeats between all workers, which grow with the square of their number and change what counts as live.

Instead every message names the workers whose parts it sums. A reducer sends what it has after a tenth of a round without a part. After a fifth of a round without a sum,
the aggregator asks the workers for the missing parts. That request is also the only sign of a half-open connection, so the worker then dials again.

| Fault among 27 workers, in the seeded test | Tables on the busiest link |
| --- | ---: |
| None | 1 |
| Two workers cannot reach each other | 1.1 |
| One worker is 600 ms late | 4 |
| Every part takes 900 ms | at most 7 |
| No worker reaches another | 27, as before |

**The first version sent 28 tables over the slow network.** Each reducer timed out with only its own part, and the aggregator then asked for everything. No timeout can tell
a slow network from a partition. So the aggregator now asks for two tables' worth, and for more only once that has arrived.

A worker that is lost between its list and its table still voids that round. Its shares exist nowhere else.

## Masks

A reducer would see a slice of every worker's table. With the other two groups' shares, it could tell which worker's 400 members wrote the attempts in that slice.
The verdict therefore has a fresh key for each worker, whose keystream the worker adds. The aggregator computes all of them while the parts are in transit.

That work grows with N, but AES is about fifty times as fast as the link. Masks that cancel along a ring would be constant, but two dishonest workers could remove those between them.

## Evidence

Workers as reducers ran at the full world load, with one void round in 119. Replicas as reducers have run only in the simulator, and as 27 processes on one machine with 48 members.
There, killing one reducing replica of each group voided no round. **Their gain on busy hosts is an inference from the first run, and has not been measured.**

## What stands in the way

Slices from 25 workers reach a replica at the same time, up to 5.5 MB. A switch with a short queue drops part of that, and we have measured none.
