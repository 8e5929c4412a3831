# The main job on separate machines

## The question

6,000 members and their servers saturate a machine with 32 threads, and the emulated links scale 300 members up to that size, with frames 20 times as long.
Neither shows what a deployment gets. So: with protocol 4 and named rounds, what is the p99 of the Compact load on the reference network, where does
the time go, and what does one slow aggregator cost? The smallest set of machines that answers it has 15 servers with 4 cores, and 30 machines with 8 cores and 200 member processes each.

## Method

3 x 5 replicas on links of 1 Gbit/s, which their settings declare. 4,000 members are near, at a round trip of 30 ms, and 2,000 far, at 250 ms with 0.5% loss. Each is a process with packet shaping.
The load is 40 entries a second for 60 s, and the ten busiest authors post sealed records over HTTP. All machines are virtual EPYC machines with AVX-512.
Their traffic crosses software tunnels with an MTU of 60,000 bytes, which take as much processor time as the server does. Each figure is one run.

## Just after the switch to protocol 4

Commit ae53890, with TCP and the hold rule. Other tenants took 0.04 to 0.5 cores of a server, and up to 3.1 of the 8 cores of a members' machine. No entry was lost, altered, duplicated or misordered.

| Seconds | p50 | p99 | b02b658, p50 and p99, on other noisy machines |
| --- | ---: | ---: | --- |
| Near members | 1.54 | 2.39 | 1.77, 3.11, public entries only |
| Far members | 1.86 | 3.78 | 2.21, 4.39, public entries only |
| Sealed records of the ten busiest authors | | 2.57 | 6.02, 63.7 |
| The same, until the recipient's client has them | 2.42 | 3.92 | |
| Limit for a far member: next round, uploads, distance, and 1,266 MB over 15 links | 1.20 | 2.02 | |

Milliseconds from the round's start, as medians over 60 rounds. The shares are those of the servers' machines.

| Phase | Half | 90% | Last | Computing, sending, stolen, waiting, % | Out, Mbit/s | Why the last was last |
| --- | ---: | ---: | ---: | --- | ---: | --- |
| Collect | 129 | 173 | 202 | 7, 14, 4, 76 | 320 | It waited for a core, or for late parts |
| Audit | 205 | 208 | 208 | 5, 9, 2, 84 | 223 | The last worker's list |
| Select decoys | 227 | 228 | 228 | 7, 11, 4, 78 | 244 | The same |
| Combine | 243 | 245 | 245 | 8, 11, 4, 77 | 371 | The same |
| Order | 280 | 288 | 297 | 13, 14, 4, 68 | 566 | It started late |
| Decrypt and certify | 300 | 304 | 318 | 27, 25, 5, 43 | full | It started late, or waited for a core |
| Deliver | 788 | 1,057 | 1,878 | 13, 24, 5, 58 | 841 | Loss, and stolen time of its machine |

The certificate now exists at 304 ms, against 686 ms before. What remains:

- **The links decide.** Members received 211 KB a round, of which about 175 are content, because far members get parity. Delivery overlaps the next round's uploads.
- **A healthy server of each group was ejected,** for about 20 s. Its members were left out of a round or two, so participation fell to 3,178, and the other four links were 90% full. Members changed their worker 5,443 times.
- The slowest 1% of the entries waited 2.4 s for the round that saved them, with 1.6 attempts. So lost rounds make the tail, not slow ones.

**With one aggregator's link at 300 Mbit/s for 30 s,** the p99 was 9.1 s, against 83.7 s with b02b658. Two rounds were void, and members changed their worker 19,428 times.
The slow server lost its role within 2 s, but was readmitted while it was still slow. The other two groups ejected servers too. Its successor was the machine that lost most time to its host, 1.1 cores, and the audit ended at 415 ms.

## The second question

Datagrams have run only behind emulated links that were not full, and the world load's table only on loopback. Do datagrams help when a server's link is the limit, and
what do a server and a member cost at 200 entries a second? 3,000 members on 27 servers give each server the members that it has at the full world load.

Commit 314391d has datagrams for far members and sums tables in slices, and still has the hold rule. Other tenants took up to 1.5 cores of a server, and 3.2 of a members' machine.

| | Compact load, 45 s | 200 entries a second from 3,000 members, 40 s |
| --- | --- | --- |
| Round, K, servers | 1 s, 160, 15 | 500 ms, 320, 27 |
| p50; p99, s | 1.53; 2.97 | 1.01; 2.84 |
| p99 near; far; the busiest author | 2.38; 3.70; 2.93 | 2.97; 2.00; 1.44 |
| Limit for a far member | 1.16; 1.95 | 0.73; 1.14 |
| 90% have collected; audited; combined; certified, ms | 104; 200; 283; 332 | 56; 119; 247; 323 |
| Half; 90%; the last member have the block, ms | 748; 1,036; 4,956 | 592; 690; 1,738 |
| Cores of a server's process; of a member | 0.74; 0.012 | 0.61; 0.025 |
| Down; up, KB a round | 188; 106 | 365; 209 |
| Changes of worker | 3,942 | 174 |

**The second run is unchecked.** The results of the two machines with the full ledger copies were too large for one transfer, and we released the machines before we noticed. Its figures are what the other 2,800 members reported.

- Datagrams gave far members the median of near ones. But the last far member of a round now took 5 s instead of 1.9 s, so their p99 did not move.
- The servers were 60% idle, and yet audit, selection and combination took twice as long as before. Their messages waited behind the previous block on full links.
- Two thirds of the slowest 2% at 200 a second were one near author's records of the first 7 s.

## The third question

Does the world load run at its full size, and where does its time go? Sums among 25 workers, 10,000 audit items and replicas without members exist only at that size.
It needs 90 servers with 4 cores. A members' machine with 8 cores carries 100 processes beside its tunnel and other tenants, so 100 of those.

Commit d5b3ce3a also has the release rule, a fan-out that counts datagram sessions at their rate, and the window rule for rounds. A group has 5 replicas without members and 25 workers. Rounds last 500 ms with K = 320,
and the load lasts 45 s. Some machines had only AVX2. Other tenants took up to 1.6 cores of a server, and 3.0 of a members' machine.

**The world load runs, and misses its target by far.** There were 118 blocks and one void round, with at least 8,463 participants. No entry was lost, altered, duplicated or misordered, and no height had two hashes.

| Seconds | p50 | p90 | p99 |
| --- | ---: | ---: | ---: |
| All members | 1.53 | | **97**; 367 of 8,959 entries were still queued |
| Without the 13 members' machines that were over 80% busy or stolen | 1.50 | 2.01 | 4.26; near 3.76, far 7.04 |
| Limit for a far member | 0.73 | | 1.13 |

| Phase, ms | Half | 90% | Last | Computing, sending, stolen, waiting, % | Why the last was last |
| --- | ---: | ---: | ---: | --- | --- |
| Collect | 110 | 207 | 306 | 17, 28, 6, 48 | Stolen time in 59 of 89 rounds; one worker in 32 |
| Audit | 355 | 362 | 362 | 17, 29, 7, 48 | It waited for that worker |
| Select decoys | 437 | 442 | 442 | 20, 31, 7, 43 | It started late |
| Combine | 583 | 586 | 586 | 17, 28, 7, 48 | It started late |
| Order, decrypt, certify | 662 | 675 | 744 | 21, 29, 7, 43 | Stolen time of one replica |
| Deliver | 1,020 | 1,293 | 38,700 | 18, 30, 6, 46 | Members that had fallen behind |

A worker's process took about 0.9 cores for 760 Mbit/s out and 440 in. A real idle member took 6.6% of a core and 36 MB. Three things stand in the way:

1. **A member that falls behind on a busy machine stays behind.** Eight machines had no processor time left, and their members ended 50 to 130 blocks below the tip. Catching up costs more than following.
2. **Among 75 workers, one is always slow,** and each phase waits for it. With 27 servers the certificate came at 323 ms.
3. **A late worker demotes its aggregator.** Aggregators changed 18 times during the load, and members changed their worker 19,704 times.

The benchmark's check failed too, by two faults of its own. It counted members above the last height of its ledger copies as divergent, and reported 33 entries as misreported, probably those whose lagging authors had not yet seen them.

## The fourth question

The session rates, the ejection rule and the fan-out have changed for what the first runs showed, and none of those faults appears on one machine. Are they gone?
This needs the machines of the first question again: one run without a fault, one with a slow aggregator, and one in which all three aggregators are killed.

Commit 664ad19b, on machines of which some had only AVX2. We stopped after two of the three runs, because both showed faults to fix first.

| | No fault | One aggregator's link at 300 Mbit/s for 30 s |
| --- | --- | --- |
| p50; p99, s | 1.66; **76**, with 27 entries queued | 1.47; 9.39 |
| p99 near; far; the busiest author | 2.32; 102; 2.13 | 9.21; 11.7; 8.71 |
| Limit of the p99, near; far | 1.52; 1.74 | 1.49; 1.71 |
| 90% have collected; combined; certified; the block, ms | 406; 527; 613; 1,191 | 78; 155; 218; 830 |
| Void rounds; changes of worker | 0; 3,477 | 5; 1,700 |

The limits are lower than above, because the benchmark now computes the p99 of the sum instead of adding two p99s.

- In the first run, one far machine lost 4.6 of its 8 cores to its host. Its 200 members fell behind and did not recover. Without them the p99 was 2.43 s, and 2.92 s for far members.
- Those 3% of the members also kept workers waiting until the deadline. That cost every other member 300 ms in nearly every round.
- A sealed record now reaches its recipient 0.1 s after it is saved, instead of 0.8 s: a long poll no longer waits for the proof that its page is the last.
- The slow aggregator was ejected after 5.8 s, and the other two groups changed their aggregators too. No block came for 6.4 s.

## The fourth question again

Workers no longer wait for members that missed the previous deadline, and an overdue block ends the tolerance for a busy link. The same machines and runs show whether that works.

Commit 494b5e9b, four runs of 60 s on the same machines, all with AVX-512. In each, some members' machine lost 2.9 to 4.0 of its 8 cores to its host, and some server 0.5 to 1.3 of 4.
Every entry was saved, once and in order.

| | No fault | No fault again | All three aggregators killed at 20 s | One aggregator's link at 300 Mbit/s for 30 s |
| --- | --- | --- | --- | --- |
| p50; p99, s | 1.28; **2.06** | 1.55; **5.44** | 1.72; 5.03 | 1.65; 5.93 |
| p99 near; far; the busiest author | 1.88; 2.19; 2.03 | 5.74; 2.50; 7.36 | 4.98; 5.09; 4.32 | 5.94; 5.86; 5.77 |
| 90% have collected; combined; certified, ms | 74; 137; 184 | 184; 324; 370 | 221; 471; 534 | 307; 472; 528 |
| Void rounds; changes of worker | 0; 280 | 0; 2,829 | 1; 4,525 | 2; 3,646 |

The first run is within 1.26 times its limit, which is 1.52 s near and 1.74 s far:

| Phase, ms | Half | 90% | Last | Computing, sending, stolen, waiting, % | Why the last was last |
| --- | ---: | ---: | ---: | --- | --- |
| Collect | 72 | 74 | 76 | 13, 20, 4, 63 | It waited for a core |
| Audit | 94 | 99 | 99 | 6, 11, 3, 80 | One aggregator, whose host took 0.5 cores |
| Select and combine | 132 | 137 | 137 | 10, 14, 4, 72 | The same |
| Order, decrypt, certify | 179 | 184 | 190 | 16 to 30, 16 to 27, 4, 40 to 63 | It started late |
| Deliver | 554 | 774 | 1,116 | 13, 29, 6, 52; the links carry 979 Mbit/s | One machine's stolen time, in 54 of 60 rounds |

A far machine lost half of its cores in that run too, and no longer delayed the other members' rounds.

## The third question again

Members now close their gaps, idle replicas sum the tables, and a late list demotes nobody. Only the full size shows what that gains. This time a members' machine has 80 processes instead of 100, so that fewer of them saturate.

Commit 494b5e9b, one run of 45 s. Other tenants took up to 1.7 cores of a server, and 3.8 of a members' machine. **The p50 was 1.39 s and the p99 3.59 s,** against limits of 0.81 s near and 1.03 s far.
Near members had 3.54 s, far ones 3.70 s, and the busiest author 4.10 s. Nine entries in ten took under 1.73 s. All 9,023 reported entries were saved once and in order, with two void rounds.

The benchmark's check failed all the same. The machine with the most stolen time had not finished 45 s after the load, and we ended it, so 80 members and their 64 entries have no result. If those
were the slowest, the p99 is 4.1 s. 873 members had not reached the final block when the run ended; the servers stopped 15 s after the load.

| Phase, ms | Half | 90% | Last | Computing, sending, stolen, waiting, % | Why the last was last |
| --- | ---: | ---: | ---: | --- | --- |
| Collect | 42 | 104 | 212 | 15, 25, 4, 56 | Stolen time in 42 of 89 rounds |
| Audit | 256 | 279 | 279 | 15, 27, 4, 54 | The slowest worker, and one aggregator |
| Select and combine | 456 | 469 | 469 | 15, 28, 4, 53 | That aggregator, in 68 to 82 rounds. Its host took 1.7 of its 4 cores |
| Order, decrypt, certify | 564 | 581 | 636 | 20, 28, 4, 48 | The same |
| Deliver | 927 | 1,149 | 3,359 | 16, 28, 4, 52 | Stolen time of a members' machine |

A server's process took 0.72 cores on average, and a real idle member 6.1% of a core. Aggregators changed 5 times instead of 18, and members changed their worker 4,145 times instead of 19,704. There were 17 ejections.

## The fifth question

Three things have changed since: workers wait only for members that are slow in most rounds, aggregators move to quiet hosts, and an empty block closes a void round. All three answer stragglers among 90 noisy machines,
which one machine does not have. What do they gain at the world load, and what does the loss of a replica and a worker in each group cost there? That has never been measured.
One run of 120 s with the loss in its middle answers both, on the machines of the third question.

The machines of the first question then repeat the slow and the killed aggregators. Four more hosts run [a member on three machines](replicated-member.md) in that ledger, because only separate hosts can lose power one at a time.

In all these runs the 100 busiest authors, instead of ten, posted sealed records, and had three or five machines to themselves. That removes their competition with 79 or 199 other members, so part of any gain is the setup's.

### The Compact load

Commit e311a802, one run each. Hosts took up to 0.5, 1.0 and 1.3 cores of a server, and about 4 of some members' machine. Every entry was saved, once and in order.

| | No fault, 120 s | All three aggregators killed at 20 of 60 s | One aggregator's link at 300 Mbit/s from 27 to 56 s; the first 60 of 90 s |
| --- | --- | --- | --- |
| p50; p99, s | 1.37; **2.19** | 1.58; 5.38 | 1.59; 6.54 |
| p99 before these changes | 2.06 and 5.44 | 5.03 | 5.93 |
| p99 near; far; the busiest author | 2.18; 2.22; 2.12 | 5.21; 6.23; 6.73 | 6.76; 6.37; 5.64 |
| 90% have combined; certified; the block, ms | 174; 228; 928 | 207; 295; 1,020 | 301; 405; 1,127 |
| Void rounds; changes of worker | 0; 1,606 | 1; 9,436 | 2; 5,695 |

**The changes gained nothing under either fault.** Killing the aggregators left at most 1.6 s between blocks, but the 12 remaining links had no room for the members that had missed one. The slowest 1% spent 2.6 s on delivery and 1.5 s waiting
for their node to accept the record. The third run's load began only 25 s after its members, so it may include part of their start.

The first run is within 1.45 times its limit of 1.51 s near and 1.73 s far:

| Phase, ms | Half | 90% | Last | Computing, sending, stolen, waiting, % | Why the last was last |
| --- | ---: | ---: | ---: | --- | --- |
| Collect | 84 | 202 | 204 | 12, 17, 4, 68 | An ejected replica, for which nobody waited |
| Audit | 129 | 132 | 132 | 10, 15, 5, 70 | It started late |
| Select, reduce and combine | 172 | 174 | 174 | 9, 15, 4, 71 | The same |
| Order, decrypt, certify | 223 | 228 | 238 | 28 to 30, 22 to 28, 6, 38 to 42 | The same, and stolen time |
| Deliver | 652 | 928 | 1,445 | 16, 28, 4, 52 | One members' machine's stolen time, in 67 of 120 rounds |

It is slower than the best earlier run because two of the 15 servers stayed ejected for their noisy hosts. In a group of five that adds a quarter to the others' fan-out, so the rule now applies only from eight servers. That is not measured.
[The member on three machines](replicated-member.md) passed its check in the third run, and had no verdict in the first.

### The world load

Commit bc429c06. **We lost the results of all but 104 members,** and with them the check against the ledger. Even the files that our script writes were empty on their machines, so the disks were full: 80 processes that each keep 256 blocks
need about 8 GB. A run of 45 s had stayed below that, and we had not calculated it for 120 s. The benchmark now keeps 64 blocks. We did not repeat the run, because its second half showed a fault to fix first.

[The critical path](critical-path.md#on-the-machines) has what the servers and the 104 members recorded. Until the failure the candidate came at 232 ms instead of 469, and the sealed records' p99 was 1.92 s instead of 3.86.
After it, their p99 was 42 s.

## What stands in the way

1. **The links have no spare capacity.** The fan-out takes three quarters of a Compact round and six sevenths of a world round. After a failure the remaining links are full, and members that miss a block cannot fetch it.
   They then delay new records. Both runs with killed servers show it.
2. **A small shortage leaves out no round.** With 20 to 22 workers of the 22.1 that it needs, the world run kept its full rate of rounds, and members fell behind instead.
3. **Ejections ignore that capacity.** They had used up the spare workers before the failure.
4. **The hosts.** An author's machine that stops for a few rounds makes 1% of all entries slow, and so does one void round a minute.
