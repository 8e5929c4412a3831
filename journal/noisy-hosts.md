# Elections on noisy hosts

## Problem

At the world load on [separate machines](reference-network.md), a replica whose host withheld 60% of its processor time was the aggregator, and the last server in 68 to 82 of 89 rounds.
Its four peers were idle. The run had 24 ejections in 100 s, and two void rounds. We assumed that the election lacked a comparison. The logs showed that it had no choice left.

| Finding | Evidence | Change |
| --- | --- | --- |
| Idle replicas were ejected for a slow link | They had about 40 connections and no accepted share, carried about 100 Mbit/s, and lost under 0.1 cores. Only members that are slow themselves leave all 25 workers | A link's lag counts only with a quarter of a server's usual members |
| The start had demoted replicas 0, 1 and 2 for 3,600 rounds | All groups changed together at 17, 20 and 24 s. Nobody can tell which group voids a round | A first demotion for late rounds lasts 30 rounds. Damage and omissions still count in full |
| Noisy workers returned after 10 to 18 s, and a capped link after 17 s | Inferred: one second of full links shortened every probation to 8 s | That takes 4 s of saturation. In a group of eight or more, a server on a noisy host stays out |
| Nothing compared a working aggregator with its peers | Heartbeats lose only milliseconds to a hypervisor, but a round has dozens of steps | Servers report their stolen time, and the aggregator hands over |

## The measure

Stolen cores grow with the demand, so an idle replica looks better than it is. Stolen time as a share of the demand does not. These are ranges over intervals of a few seconds, during the load:

| Server | Stolen share, % |
| --- | --- |
| The aggregator above | 43 to 70 |
| Its peers | 0 to 1, 0 to 9, 1 to 39, 4 to 64 |
| Three workers that were ejected again and again | 12 to 83, also while they had no members |

The means have a time constant of 12 s. An aggregator hands over above twice the best peer's plus 15 points, at most once a minute. A successor must be within 1.5 times the best plus 6, after a failure too.

**Rejected: the lateness of a timer,** which also covers other processes and quotas. An aggregator's own work delays its timers, so the role would rotate every minute on small machines. We reasoned that, and did not measure it.
So a neighbor on the same kernel causes no handover, only an ejection once it is severe.

## False ejections in the simulator

| Cause | Change | Changes of worker per member in 3 minutes |
| --- | --- | --- |
| Three replicas each timed out once on one peer, at 63, 83 and 111 s. Their votes lasted a minute, and added up | A vote ends after 3 s without a majority | Bursts of 50 ms: 0.46, then 0 |
| When all groups changed their aggregators, each member got four frames of keys. They queued behind the block and counted as a slow link | A planned change waits until distant members need it, so one frame has all | Bursts of 20 ms: 0.79, then 0. Small packets: 0.98, then 0.08 |

## Slow servers that were ejected late

| Cause | Change | p99 with all three aggregators slow, s |
| --- | --- | --- |
| A slow disk lets a heartbeat pass between two syncs, and the peak of that delay extended its own timeout to 1.6 s | A stalling replica that lacks a block for 500 ms is ejected | 4.4 to 6.9 in three phases, then 3.7 to 4.8 in six |
| A slow link's evidence hovered at 550 to 700 ms, under a limit of 780, while rounds took 2 s | The aggregator of an overdue round needs 300 ms less | 8.0 in one phase, then 3.9 to 6.3 in ten |

Lowering that limit for every server ejected a healthy one in one phase of ten. It used up the group's spare, and the p99 was 11 s.
Letting the aggregator do without a spare, as in the ten phases above, later ejected a healthy successor for the other groups' slow rounds, and was removed.
[Closing blocks](closing-blocks.md#method) describes these measurements.

A member that missed one content took the next 64 from another group, which serves it last. A single timeout now counts for 4 rounds. We did not measure that by itself.

## On separate machines

Three runs of the Compact load at e311a802, and one of the world load, are single runs on other hosts than the earlier ones.

| | Before | After |
| --- | --- | --- |
| World load without a fault: ejections | 24 in 100 s, 13 of them of idle replicas on quiet hosts | 6 in 100 s. Four had lost 1.7 cores or more; a quiet worker was ejected twice |
| The same: changes of aggregator; void rounds | 14; 2 | 1; 1 |
| Compact load, all aggregators killed: p99 | 5.0 s, with a void round | 5.4 s, with a void round |
| Compact load, one aggregator's link at 300 Mbit/s: p99 | 5.9 s; it returned while capped | 6.5 s; it did not |

Each of the Compact runs had one handover from a noisy host within 25 s of its start. **The two faults' p99 did not improve.** Two rounds were still void behind the capped link.

**Keeping a noisy server out was wrong for a group of five.** Two servers that had lost 0.3 and 0.4 cores on average stayed ejected for the whole run. The other links carried a quarter more, and 90% of the members
had the block after 928 ms instead of 774. The rule now needs a group that can spare two. That has not run on separate machines.

## Late resumptions

| Seed | Cause | Change | Resumed after, s |
| --- | --- | --- | --- |
| 20851 | A restarted and a new replica voted for the first replica at once. That split a group of four, whose aggregator changed after members had fixed its key | A replica that joins a running group votes for its aggregator | 5.1, then 3.1 |
| 701292 | A slow path made the first late header name a round six ahead. In that round, workers waited 2 s for members that had changed their worker | That header's lead is at most four without a backlog. A worker with few members waits only while something queues | 10.1, then 3.5 |
| 11 at f522f951 | A server whose members had been late extended all its timeouts by 4 s. It kept a dead aggregator that the others had replaced, and its lists had other keys | **Not fixed.** [This patch](patches/backlog-timeouts.patch) also requires a late heartbeat. It has not run against the overload tests | 7.9, then 3.9 with a variant of it |

## What stands in the way

- **Ejections can leave a large group too little link capacity.** In the run of the world load, two groups had 20 to 22 serving workers after a replica and a worker of each were killed, and 22.1 are needed.
  [The p99 was then 42 s](critical-path.md). Keeping noisy servers out added to that.
  The ejections of running workers are now also bounded by the roster's calculated need: the others must carry it at 90% of their links after one more failure. That leaves 23 of 25 workers there, and changes nothing in a group of under eight.
  Only `TestEjectionsLeaveEnoughLinksForTheRoster` has run it. It is no complete cure, since the third group kept 24 workers and filled its links too, and a third slow worker now stays and delays the rounds.
- A slow link still measures well without members, so it returns after a minute and costs another onset.
- After its ejection, an aggregator with a slow link keeps up to two rounds, which take 2 s each. Closing them instead also closed rounds that a frozen aggregator was about to finish, and was dropped.
- If all hosts stall in bursts of 100 ms, members changed workers 0.2 to 3.4 times in three minutes, by build, against a limit of 0.3.
