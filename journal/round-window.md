# A window of rounds instead of a gap controller

## Problem

The [gap controller](named-rounds.md) estimated the servers' capacity, and did well in the simulator. A trace of 1,200 real members on about half of the cores that they need showed why it oscillated there (p99 92 s, with the old hold rule):

- **Its input was wrong.** Five eighths of the parts arrived within 150 ms while the round closed after 850 ms, because the kernel starves the largest processes first.
- **Too few cores do not slow one round.** At gap 2.5 a round ran alone, its pipeline looked healthy, and the controller returned to every round. Blocks then took 3 to 4 s, three times in 90 s.
- **A late header named rounds that had passed,** unless it had a gap. The gap rose only after two consecutive blocks, so a ledger that lost every second one never raised it.

With 12 members the collection is always timely, so a starved small ledger never asked for a gap at all.

## Design

A worker predicts when the block of its list will arrive: the time so far, plus the latest pipeline. Up to 1.75 s the header names the next three rounds. Otherwise it adds one round, 2.25 rounds after that arrival.
So three rounds at most are in progress, and they start at the rate at which they end, as TCP's segments do. No capacity, probe count or usual pipeline is stored. The gap only spreads rounds once a second break is needed.

A window works only if nothing in it is lost, so the rest of the change is waiting:

| Who waits | When | Without it |
| --- | --- | --- |
| Members, after the named rounds | Overdue rounds are in progress, and there are signs of queues | Rounds without attempts delay the header |
| A worker, for its last members | Its processors, or those of both other aggregators, are 90% busy | A process with a third of the members missed every round for 25 s |
| An aggregator, a second for the last list | The ledger leaves out rounds | Its own worker is the slowest, and was omitted: 32 of 48 members |
| The failure detector, 4 s longer | Most parts are late, or the overload has lasted 5 s | Up to 4.3 changes of worker per member and group, against 2.5 |

A third of the members can cause none of these signs. One group can delay every block, which raises the alarm after four headers, or at once for a break of eight rounds.

## Results

**With 2,500 members a first comparison showed no gain.** `test/overload/run` at 60%, alternating on a quiet machine with 32 EPYC threads; both builds have the [FIFO rule](fifo-release.md):

| Build | Cores | p99, s | Void rounds | Changes of worker | Largest process, members |
| --- | --- | --- | --- | --- | --- |
| Controller, 18e7bf7d | 8, 8, 8 | 9.2, 14.1, 11.7 | 1, 3, 0 | 1,381, 4,669, 3,592 | 420, 461, 387 |
| Window, 49 commits later | 8, 7, 7 | 10.5, 15.3, 24.1 | 0, 1, 0 | 936, 4,248, 1,984 | 584, 594, 583 |

The script rounds to whole cores and each run draws its own processes, and both went against the window, so the runs do not rank the two. The earlier 35 s was therefore mostly hold debt.

A second comparison fixed 8 cores, about 70% of the need, and gave both builds the seeds 71 to 73, with a load of 48 s. The builds also differ in other changes.

| Build | p99, s | Changes of worker | Start-up, s |
| --- | --- | --- | --- |
| Controller, 18e7bf7d | 8.8, 6.8, 6.0 | 4,148, 417, 3,292 | 7.7, 10.7, 7.4 |
| Window, 0813e9c2 | 6.9, 5.2, 4.7 | 932, 14, 155 | 19.1, 25.5, 10.3 |

The slower start is not explained: the burst of handshakes may count as an overload. 85% and 30% were not measured.

**A starved small ledger does better, and is still slow.** Each ledger had 12 members and rounds of 250 ms, and needs 1.5 cores, a sixth of them for the benchmark's sampling. One run each, side by side, against ae53890 with the controller and the hold rule:

| Ledgers on one core | Controller | Window |
| --- | --- | --- |
| Two, for 100 s | 37 and 34 blocks; 34 and 41 entries saved | 51 and 51 blocks; 55 and 62 entries |
| Three, an earlier build | No member of any ledger had a block within 50 s | Two ledgers were writable after about 50 s, and one then had a block every 1 to 4 s |

No run saved all its entries before it was ended. At a third of the need the window uses one round in seven, so goodput falls more than in proportion.

`TestServiceTargets`, three seeds, of which only the first was used for tuning:

| Processors | Near p99, s | With a far third | Goodput | Full rate after, s |
| --- | --- | --- | --- | --- |
| 85% | 5.4, 5.2, **9.8** | **13.8, 11.0, 10.0** | 1.01 to 1.05 | 0 to 3.8 |
| 60% | 9.2, 8.6, 6.6 | **15.2, 17.0, 11.6** | 0.95 to 1.07 | 1.8 to 3.6 |
| 30% | 21.8, 22.4, 21.0 | 32.6, 28.4, 28.8 | 0.52 to 0.65 | 3.8 to 5.6 |

These are not comparable with earlier figures. The simulator halved the cost of every overdue part, although workers now expand those, so its "60%" ran 24 rounds in 30 s. It now does so only for closed rounds.
Even with that discount, the controller under protocol 4 gave 5.0 to 18.2 s and 12.6 to 18.2 s with a far third. A stall of 5 s now has no header with a gap, though it leaves out the rounds that members could not have used.

## Wrong guesses

- **Heartbeats show starvation.** They waited 0 to 40 ms while blocks took 3 s: the kernel favors a process that sleeps.
- **A delay of 100 ms is a queue.** Healthy links that are half full have that, and the ledger stayed paced for 32 s after a failover. The threshold is 250 ms.
- **A timely header need only name its third round.** An unused round has no header, so each hole caused the next one for ever.
- **Idle queues end an overload.** Members resumed, servers flipped between schedules, and each flip expired the rounds in progress. After 5 s of signs only a timely block ends it: on slow links of 12 members, 9 to 13 s between blocks instead of 17.
- **The latest pipeline predicts the next.** After a stall it named a round 8 s ahead, and no earlier round could correct that. Without a backlog or saturation it now counts for 1 s, plus twice the age of an audited round.
- **A remembered usual pipeline would help slow links.** Six unseen seeds gave a mean p99 of 20.7 s with it and 22.4 s without, so it was dropped.
- **Repeating key announcements only before used rounds** gave the simulated small ledger one block in a minute instead of none, and was dropped.

## What stands in the way

- **The onset, and a gap of 2.** A table carries 2.2 rounds of arrivals, so at gap 2 nothing that the first seconds lose is repaid before the fault ends. The p99 is that loss plus the usual wait.
- **Slow links:** 16 to 30 s at 60%, and almost nothing at 30%. Once paced, blocks come every 2 s, but the first block takes 4.7 s because workers send at the declared rate and the link drops the servers' messages.
  Behind emulated links the p99 in the fault was 71 to 75 s before the last changes, and was not measured again. [A later trace](full-links.md) showed another cause: the uploads.
- **Fixed traffic.** In the simulator's ledger of 12 members, heartbeats and key announcements probably take most of a quarter of the need, and it has no block for 45 to 67 s.
- A quorum that delays have broken looks like a pause, in which members send every round.
