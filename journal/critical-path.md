# The critical path among 90 noisy servers

## Problem

In [the world load's second run](reference-network.md#the-third-question-again), half of the workers had collected at 42 ms and the candidate came at 469 ms. The p99 was 3.59 s against a limit of 1.03.
The report blamed stolen time: it named the last worker of 42 rounds in 89 as a victim of its host. We believed that, and planned to hide slow workers behind speculation.
**Until the audit, that guess was wrong.** We then listed every round with each server's stage times and counters, and every slow entry with its author and round.

## What each step waited for

| Step | Median, ms | What the rounds showed |
| --- | ---: | --- |
| Half of the lists to the last | 170 | In 80 rounds of 90 a list came at 200 to 225 ms, which is the submission deadline, often from one worker on a quiet host. It was waiting for a member |
| The same, in about a sixth of the rounds | 130 to 250 more | The aggregator waited until its timeout for an ejected worker. That took its leaving members for a backlog, and held its list until the block arrived |
| Last list to the audit | 25 to 45 | 9 ms of link for the bundles, 6 ms of computing, two messages |
| Audit to the selection | 64; 23 to 234 | Five messages, of which two involve the slowest worker |
| Selection to the candidate | 104; 45 to 500 | The floor of 45 to 55 ms is the commitments, 15 ms of link for the sums, and decoding. The rest is the tables. Idle replicas had been ejected, so busy workers summed most slices |
| Candidate to the first bytes for members | 50 to 75 | Two messages and 30 ms of link. The content could also wait for a sync of the consensus state |
| The first 130 ms of the fan-out | | Links carried 300 to 650 Mbit/s of datagrams, and later 1,200, which queued the servers' messages |

Stolen time does explain the tail after the audit. We grouped the rounds by the most cores that a contributing worker had lost in the 250 ms before its list. A worker needs about two of its four, with its tunnel.

| Stolen cores | Rounds | Audit to candidate, median and 90th percentile, ms | In the first run |
| --- | ---: | --- | --- |
| 0.7 to 1.2 | 29 | 140, 224 | 148, 159 |
| 1.2 to 1.8 | 63 | 157, 267 | 174, 415 |
| More | 24 | 300, 403 | 251, 434 |

Four workers, which were ejected and readmitted in turn, made 19 of those 24 rounds. Only one of the 24 was void, so refusing such a worker's list would cost as many entries as it saves.

Computing is not the limit. Under its mutex, an aggregator spent 2 ms on 15 lists, 5 on the bundles, 2 on the slices and 7 on the sums, with 120 members; 10,000 add 6 ms. A collection stopped a quiet
server for 0.3 ms, and the noisiest for 2 to 3. A worker's profile has no function above 5% but the system calls.

## The slowest entries

| Cause | Share of all entries above 2.5 s | Evidence |
| --- | ---: | --- |
| One void round | 1.1% | A worker's host took 2.7 of its 4 cores from the round's start. Its list came at 220 ms, its count sum 700 ms after the verdict and its table 1,450 ms after. The next round was ordered first, and the entries were retried four rounds later |
| The busiest author's machine | 1.8% | It lost 4 to 6 of 8 cores for 5 s, and saved 2 to 10 records a round instead of 16. The records needed one attempt, so they waited in the node or its client |
| Others with one attempt | 0.8%, and one machine without a result | Mostly far members on machines with stolen time |
| Missed rounds | 0.3% | Two attempts |
| Collisions; the release rule | One entry; no sign | |

**Each of the first two decides the p99 by itself.** A round holds 1.1% of a 45 s run, and the busiest author a tenth. A faster round moves the other 96%.
The benchmark now records when a node accepted each entry, and can run the busy authors on machines of their own.

## When a worker closes

A member that had missed two early closes in 8 rounds was waited for in the next 64. Among 30,000 connections some such member is always late, so the promise to one member cost all others 130 ms.
Meanwhile the other workers closed at 40 ms and left out members that came at 60, although the round was waiting anyway.

We had no arrival times of single members. `close_model_test.go` therefore drives 75 real workers' closing rule with drawn ones: 125 machines with bursts of stolen time, and rare stalls of single connections.
We fitted it by hand until the old rule gave 55, 87 and 203 ms for half, 90% and the last worker with 0.61% missed. The run had 42, 104 and 212 ms, and 0.5 to 0.9% rejected shares. **These are figures of a model.**

| Rule: median and 90th percentile of the last close, ms; missed, % | Few bursts | Like the run | Three times the bursts, and a starved machine | That, at the Compact load |
| --- | --- | --- | --- | --- |
| Two misses, then awaited for 64 rounds | 63, 191; 0.41 | 203, 203; 0.61 | 203, 219; 0.72 | 403, 423; 0.38 |
| Awaited while slow in 2 of the last 8 rounds | 63, 203; 0.43 | 119, 203; 0.63 | 203, 215; 0.83 | 223, 403; 0.54 |
| In 6 of 8 | 63, 71; 0.45 | 79, 111; 0.69 | 139, 203; 0.94 | 163, 203; 0.61 |
| And large groups leave nobody out before 60 ms | 71, 79; 0.26 | 83, 111; 0.49 | 139, 203; 0.87 | The same |
| Before 85 ms | 91, 95; 0.16 | 95, 111; 0.31 | 139, 203; 0.70 | The same |
| And no silence is needed then | 87, 87; 0.16 | 87, 99; 0.32 | 131, 199; 0.73 | The same |
| **The silence stays, and the tolerance grows from 1% to 3%** | | **95, 107; 0.31** | | **155, 183; 0.63** |

Commit a58bc11a has the variants. We kept the silence because on a saturated machine parts arrive in a steady stream, which the model lacks.

The costs: on quiet hosts a large group closes up to 50 ms later if any member is missing. At the Compact load with much noise, 0.25% more members miss a round. A member that is always slow first
loses six rounds instead of two, but then none, where it used to lose two in 66. On one machine the Compact load's p99 was 1.50, 1.57 and 1.53 s with this page's first changes, and 1.52, 1.57 and 1.63 before.

## Smaller changes

| Change | Gain by itself |
| --- | --- |
| An ejected worker assumes no backlog, and is not waited for after one overdue list | 130 to 250 ms in all but the first of the rounds above; not measured |
| That rule only for a worker with under a twelfth of the roster | We first applied it to all. In groups of five with slow aggregator links, the simulator's p99 rose from 4.5 to 6.4 s, because a fifth of the members lost rounds while they left |
| TCP between servers repeats a segment after 50 ms, on Linux 6.15 and later | One dropped message on loopback took 57 to 61 ms instead of 205 to 212. We suspected such timeouts in the tail of the tables, but stolen time explains that better |
| A replica whose list is missing sums no slice | The round in which a replica dies needs no fallback, which took 115 ms in the simulator. `TestReplicaWithoutAListSumsNoSlice` |
| A server's datagram session makes up for late timers, by up to 8 ms | It had lost each delay, and so missed the rate that its worker had booked. With timers 3 ms late, 683 KB take 48 ms instead of 80 in `TestServerKeepsItsRateDespiteLateTimers`. That 62% matches the slow start of the fan-out, which cost about 60 ms |
| The content leaves before the consensus state is synced | One sync, about 2 ms; not measured |

## On the machines

One run of 120 s at commit bc429c06, which also elects aggregators on quiet hosts. A replica and a worker of each group were killed at 60 s. Unlike before, the 100 busiest authors posted sealed records from machines of their own.

**The run is unchecked.** The other members wrote no results, most likely because the benchmark kept 256 blocks for each and filled their disks. The latencies are what the 104 real members reported, for 53% of the load.

| Median over the rounds, ms | The run before | Predicted | Until 25 s | 80 to 90 s |
| --- | ---: | --- | ---: | ---: |
| Last list | 212 | 100 to 130 | 108 | 114 to 136 |
| Audit; selection; the group's table | 279; 355; not timed | | 131; 161; 201 | 179 to 219; 255 to 282; about 500 |
| Candidate | 469 | 260 to 320 | 232 | 540 to 600 |
| Certificate | 581 | | 300 | 860 |

| Seconds | p50 | p90 | p99 | p99 near; far; the busiest author |
| --- | ---: | ---: | ---: | --- |
| Until 55 s, without a void round | 1.10 | 1.39 | **1.92** | 1.82; 1.98; 1.42 |
| Afterwards, with 59 records unsaved at the end | 1.63 | 18 | **42** | The busiest author had 3.1 |

The phases in ms from the round's start, as medians over the rounds, with the time of the servers' machines. No member timed its blocks, so delivery is missing.

| Until 55 s: 109 rounds | Half | 90% | Last | Computing, sending, stolen, waiting, % | Out, Mbit/s | Why the last was last, in rounds |
| --- | ---: | ---: | ---: | --- | ---: | --- |
| Collect | 40 | 89 | 109 | 12, 23, 5, 60 | 903 | Waiting 56, mostly one worker; stolen time 41 |
| Audit | 132 | 139 | 139 | 14, 25, 6, 55 | 900 | Waiting 72; late start 28 |
| Workers send their tables | 132 | 141 | 164 | 15, 28, 6, 52 | 982 | Late start 47; stolen time 32 |
| Select | 174 | 177 | 177 | 13, 25, 6, 56 | 822 | Late start 102 |
| The group has its table | 196 | 214 | 214 | 13, 24, 5, 58 | 693 | Waiting 70; late start 34 |
| Combine | 242 | 245 | 245 | 13, 23, 5, 58 | 572 | Late start 73; waiting 34 |
| Workers have the content | 266 | 277 | 300 | 15, 24, 6, 56 | 463 | Late start 47; stolen time 30 |
| Order | 282 | 290 | 292 | 18, 23, 5, 53 | 347 | Waiting 46; late start 32 |
| Decrypt and certify | 308 | 314 | 321 | 17 to 20, 23, 5, 52 to 55 | 327 | Stolen time 42, in decryption |
| Release | 314 | 325 | 349 | 17, 25, 4, 54 | 333 | Stolen time 42; late start 41 |

| From 65 to 105 s: 80 rounds | Half | 90% | Last | Computing, sending, stolen, waiting, % | Out, Mbit/s | Why the last was last, in rounds |
| --- | ---: | ---: | ---: | --- | ---: | --- |
| Collect | 81 | 98 | 120 | 16, 26, 6, 52 | 763 | Stolen time 40; waiting 22 |
| Audit | 185 | 192 | 192 | 16, 27, 6, 50 | 732 | Run queue 38; late start 30 |
| Workers send their tables | 185 | 203 | 220 | 17, 28, 6, 50 | 811 | Run queue 36; late start 27 |
| Select | 247 | 256 | 256 | 15, 26, 6, 52 | 699 | Late start 48; run queue 22 |
| The group has its table | 288 | 380 | 380 | 16, 27, 6, 51 | 748 | Run queue 36; waiting 22 |
| Combine | 429 | 442 | 442 | 15, 26, 6, 53 | 728 | Late start 50; run queue 17 |
| Workers have the content | 483 | 524 | 615 | 17, 27, 6, 50 | 681 | Run queue 22; late start 18 |
| Order | 523 | 545 | 614 | 18, 26, 6, 51 | 574 | Stolen time 38; late start 34 |
| Decrypt and certify | 587 | 617 | 739 | 18, 27, 6, 49 to 50 | 630 | Late start 42 and stolen time 35, in decryption |
| Release | 603 | 637 | 783 | 18, 29, 6, 48 | 762 | Late start 36; run queue 15 |

We had predicted 2.5 to 3.2 s with the failures, and had counted only the killed workers. Ejections left two groups with 22 or 23 serving workers before the failure, and 20 to 22 after it.
At 920 Mbit/s the fan-out needs 22.1. The links stayed at that rate, and no round was left out. Replicas then sent up to 600 Mbit/s instead of 110, presumably to members that had missed blocks, and the slices came late.
Half of the authors waited over 5 s at some time, mostly for their node to accept a record. That began at 65 s, and by our estimate the disks filled at 110 s.

**Refusals made 42 s of a lag of a few seconds.** Of the 1,418 saved records that took over 5 s after the failure, 1,149 spent most of that time before their node accepted them. From its acceptance, a record after 55 s took
1.6 s at the median and 6.6 s at the 99th percentile. A node that lacks more than two blocks answers 503, because it cannot show that its roster is current. One author stayed that far behind for 38 s, although it could write.

The code shows why a member can stay behind, though no trace does. A resent block, and every block for a member at its third worker or at another group's, is surplus and gets only the link time that is left. After a second timeout, a member takes
its blocks from another group for 64 rounds, which is 32 s. A worker keeps surplus stripes for 8 rounds and sends the oldest first, even if the member has fetched that block from a replica meanwhile.

Two changes followed, and **neither has run on the machines.** A node accepts records while a certified header, at most 12 blocks ahead, names its configuration and the groups confirm that height. That could bring such a run's p99 near 6.6 s.
And a worker drops the queued stripes of blocks that their member reports to have.

## Not built

| Idea | Why not |
| --- | --- |
| Tables before the verdict, and corrections after it | A worker had 2 rejected shares a round, so about 86% would send a correction, which is as large as a table. The second barrier would stay |
| Rejected shares as the corrections | 50 shares are 3.5 MB. Only the aggregator may see them, so that gains about 25 ms, and a lost worker's 400 would need a second mechanism |
| A list timeout that follows the peers | Dropping a worker delays 4% of a round's entries by a second. Against a p99 of 1.8 s that equals about 500 ms of waiting, and the timeout is 230 ms after the peers |
| A starved worker pauses its fan-out until its table has left | It would free a core and the queue ahead of the table. But we cannot reproduce a starved tunnel on one machine, and a link at 87% needs long to make up a pause |
| The aggregator as a fifth reducer | 12 ms, but the selection's messages would queue behind 4.4 MB |
| Content from the idle replicas | 16% more links, or 60 ms. It needs a further connection for a seventh of the members, and fills the links that sum and order |
| K = 296, the least that `Derive` accepts | 7.5% fewer bytes, or 32 ms. A backlog would drain a quarter slower |
| Rounds of 400 ms | K has a fixed part, so the links would be 97% full |
| Near members first | Their p99 would fall by about 130 ms and the overall one rise by 200. Far members would also get the block too late for a retry two rounds on |
| A retry in the next round, once all three groups report a miss | 500 ms for 0.3% of the entries. It makes the safety of a retry depend on reports instead of the chain |

## What stands in the way

1. **Ejections ignore the links' capacity.** A group of 25 can spare two workers. A live one should stay while the others cannot carry its members, and a group that is short anyway should leave out rounds.
2. **A worker that stalls between its list and its table voids the round.** That happened once or twice a minute before these changes, and once is more than the p99 allows. The cure is a second audit without that worker,
   in the same round and before any sum has left a group. It needs a spare preparation of the decoys, a second sum from every worker, and a review: the two sums differ by few members.
3. **The fan-out takes 430 of 500 ms,** and a near member's entry must be ready about 130 ms before its round. With a candidate at 250 ms, that gives near members a p99 of about 1.35 s on perfect hosts.
4. **The hosts of the members.** No server can help an author whose machine stops.

At 400 entries a second, `Derive` gives rounds of 250 ms, K = 376, 24 writes and 512 cells a projection, so a share has twice the cells and comes twice as often. 1,000 such members and their servers
kept 24 of one machine's 32 threads busy, and none of six runs ended within 80 s. We did not find out in which step they stopped; 30 members do run.
