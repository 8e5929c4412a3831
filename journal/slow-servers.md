# One slow server: ejection by comparison

## Problem

On the reference network with 6,000 members, one aggregator on a 300 Mbit/s link took the p99 to 84 s, and regained its role while still capped. A replica's disk at 20 operations a second gave 9 s,
and the alarm named its link. Without any fault, noisy hosts changed aggregators up to 26 times a minute, and 2,000 far members changed workers 49,565 times.

The old election knew only "live" and "rounds fail". A slow server was live, so it kept its members and the proposer's role. All three groups blamed their own aggregators for the late rounds,
and the first replica took the role back whenever it could. Members judged each worker alone, from about one report a second.

## Design

The servers have the better view: ten heartbeats a second from every peer, and peers to compare with. So they decide, and tell the members.

- **One sample per heartbeat and server:** the larger of its heartbeat delay and its self-reported lag, up to 200 ms. The delay covers queues, loss, freezes and disks, because a sync holds the server's mutex.
  The lag covers what heartbeats miss: missing late parts, bytes that near members' kernels have not acknowledged in two round trips plus 120 ms, and work beyond half of a round.
- **A CUSUM against the median** ejects. Its allowance is 25 ms plus 1.5 times the typical mean, and its limit 600 ms plus twice the typical peak. Noise on all hosts raises both.
- **An ejected server** is not trusted as aggregator, is skipped as proposer, and its list is not awaited. Reports carry the set. A member acts on two groups' reports, so one server cannot steer it.
- **The aggregator is an incumbent.** A vote names the first round of a change, at least 200 ms ahead, so that all servers switch at one round. Keys that are bound to an aggregator will need a longer lead.
- **A stall of the observer** extends its peers' timeouts. Before, a replica that had not run for 500 ms found everybody dead.
- **Faults stay** for an aggregator that measures well but damages tables, omits workers or voids rounds. An overdue round now counts only if it took twice the usual time.
- **Congestion excuses a round** if the median peer shows it. Before, one server of each other group sufficed, and the own group never counted. Now one other group and a majority of the own one suffice too,
  but such a majority decides the election anyway. That holds for groups of equal size. A group of five and the aggregator of a group of three can feign it, which excuses void rounds until twelve in a row lack a block.

## Results

The simulator has 3 x 5 replicas and 48 members that stand for 6,000, a third of them far. The fault lasts 30 s of 60, with seed 0. The figure is the p99 in seconds of an entry of each member every 50 ms, computed from
the members' send instants and stored blocks with the writer's retry rule. It omits collisions and the hold rule. "After" also has named rounds. Without a fault the p99 was 2.65 s, and is 2.15 s.

| Fault | One aggregator | All three aggregators | Another replica in each group |
| --- | --- | --- | --- |
| A third of the link | 5.1, **4.5** | 15.3, **5.3** | 28.4, **3.8** |
| A third of the outgoing direction | 2.7, 2.7 | 2.9, **4.0** | 4.9, 2.3 |
| A third of the processors | 2.7, 2.4 | 2.7, 2.5 | 2.9, 2.5 |
| 400 ms per sync | 3.7, 3.0 | 25.7, 2.8 | 32.9, 2.7 |
| Packets to servers are dropped | 4.9, 2.7 | 6.8, 2.6 | 11.0, 2.7 |
| Packets from servers are dropped | 5.0, 2.7 | 7.4, 2.7 | 7.0, **3.7** |
| Cut off for 3 s in 7 | 4.9, 2.4 | 5.1, 2.5 | 4.4, 2.7 |
| Frozen for 0.9 s in 3.3 | 4.1, 2.7 | 5.3, 2.6 | 5.8, 2.6 |
| Frozen for 0.4 s in 1.3 | 2.9, 2.6 | 5.0, 2.7 | 4.0, 2.9 |

Each cell is before, after. Bold misses the target of 1 s above the healthy p99. Groups changed their aggregators 2 to 13 times before, and now once if it is the slow server, and otherwise never.

| Hosts stop for a fifth of the time, for 3 minutes | Changes of aggregator | Changes of worker per member | p99, s |
| --- | --- | --- | --- |
| In bursts of 20 ms on average | 33, 0 | 8.7, 0 | 2.6, 2.3 |
| 50 ms | 47, 0 | 11.0, 0 | 3.7, 2.8 |
| 100 ms | 86, 1 | 20.2, **0.9** | 8.5, 7.7 |

The targets are 3 and 0.3. With bursts of 100 ms, two more seeds had 1 and **8** changes of aggregator, and **0.6** and **0.8** of worker.

With real processes and 400 ms per sync at one aggregator of nine replicas, 60 of 60 rounds had a block from 20 s after the fault's start, and the alarm named the disk.

## What each step gained

The figures are the simulated p99 with all three aggregators slow. Each build also had smaller changes.

| Step | Effect |
| --- | --- |
| Ejection that only servers obey | Disk 25.7 to 22.8 s. The members stayed, and were no longer awaited |
| Members leave an ejected worker | Disk 3.3 s, link 6.8 s |
| Far members take no stripes and no blocks from suspects | Dropped packets 5.6 to 2.5 s. Three of their six sources were bad, and catch-up then took 15 s |
| The lag of transfers | Outgoing direction 5.6 to 2.7 s in that build |
| A worker reads on after its own stall | Misses that made a member leave, in bursts of 50 ms: 70 to 0. Named rounds came in the same build |
| `SO_PRIORITY` on connections between servers | On a saturated 300 Mbit/s `tbf` with `pfifo_fast`, the p90 delay of a small message fell from 66, 126 and 130 ms to 0.2, 0.3 and 0.2 ms. It cannot help in a switch's queue |

## Wrong guesses

- **Heartbeats would show a slow link.** Its queue holds 100 ms, and healthy links had 30 ms. A threshold on peaks took 4 s for a slow link, and never found a slow outgoing direction.
- **A short probation suffices after an outage.** A slow link looks like one, and returned after 8 s. Only a restart or saturated peers shorten it now.
- **An outlier can always be spared.** With all links at 60%, ejections concentrated the members and gave a gap of 25 s. Behind emulated links that were 80% full, three false ejections cut participation from 286 to 230 of 300.
  Hence no probation while all are slow, and eight times the evidence without headroom.
- **A replica that distrusts itself has resigned.** With different demotions at different replicas, the role changed 45 times in a minute. Resignation is now a flag.
- **Members that are missing are late.** An aggregator that omitted a worker drove its members away, which made that worker lag and excused the omission. Members that an audit has rejected no longer count.
- **An aggregator without members** (commit 8d91cdd) should make its link irrelevant. It costs a fifth of the group's capacity: the healthy p50 rose from 1.25 to 1.50 s, and the p99 from 2.3 to 3.0 s.
  Each ejection then moves members twice, and a slow link gave 11 to 27 s. Groups with stand-alone workers already have this.

## What stands in the way

- **The onset of a slow link.** Members' early parts fill the link before any round shows it, and the tables of two rounds wait behind them. The ejection follows after 1.6 to 1.9 s. One void round is 1.7% of a minute, so it decides the p99.
- **Different replicas in the three groups** have 49% of the members, so one round is void. Its authors retry only after the next block, which costs far members two more rounds.
- **A slow link measures well without members,** so a lasting one returns after 60, 120, 240 s and so on, and each return costs an onset. A probe of its capacity would avoid that.
- A quarter of one worker's members can get it ejected by sending late, with an alarm. The budget of one server bounds that.
- Stalls of 100 ms on all hosts make rounds last over a second. Members still leave workers two or three times in ten minutes.
- Behind emulated links with real TCP, a slow link still gave a p99 of 27 s, and [the run without a fault](worker-choice.md#real-tcp-does-not-confirm-it-yet) misses its limit too.
- Nothing was run with 6,000 members on separate machines.
