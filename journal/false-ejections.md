# Ejections and demotions on real machines

## Problem

With 6,000 members on separate machines and no fault, each group [ejected](slow-servers.md) a healthy server whose link was 64% full. Participation fell to 3,178, and 5,443 members changed workers.
With 10,000 members and 75 workers, the aggregators changed 18 times in 45 s. Under protocol 4, most of the simulator's cases of slow servers failed too.

## Causes

| Cause | Change | Evidence |
| --- | --- | --- |
| A probe's result counts for a second, so one bad burst gave ten samples and an ejection | A busy link that carries its peers' bytes per member needs two bad rounds | Inferred: two groups ejected within 0.1 s, at 0.1 and 0.4 stolen cores |
| An aggregator stopped waiting for an ejected server at once | It waits until that server's list has under 1% of the roster | The alarm named the missing list |
| An earlier ejection used up the group's spare, so a slow server needed eight times the evidence | A slow server replaces one that has measured well for 8 s | Simulated slow disks: ejection after 3.2 s instead of 9.7, together with the next row |
| Late far members counted as a slow link | Half of the parts may be late, not a quarter | No ejection at the simulator's start |
| Work beyond half of a round was a lag, and each ejection pushed the next server over | Three quarters | Noisy hosts: 1.58 changes of worker per member, then 0 |
| An aggregator was demoted for a worker whose list was late | The worker's heartbeat says when its list left | The alarms' texts; unit test only |
| A successor took over a round whose keys members had fixed, which only voids it | A silent aggregator keeps that round | Freezes of 0.9 s: no void round in most phases |
| A far member waited 6.7 s for a content that nobody was going to send | A later complete block ends the wait | Slow links at all aggregators: p99 11.5 to 6.3 s |

## Wrong guesses

- **Throughput shows whether a link suffices.** Ignoring the lag of such a server hid an outgoing direction with 84% of its need.
- **The tolerance for busy links is free.** On real machines an aggregator at 300 Mbit/s was then ejected after 5.8 s instead of 0.8, with five void rounds and a p99 of 9.4 s.
  Blocks stopped, so its peers' traffic fell too, and it still received the most. The tolerance now ends once a block is overdue. That has not run on real machines, and neither has the new threshold for work.

## Results

`TestSlowServers` with seed 0. The healthy p99 is 2.09 s, so the target is 3.09 s, and bold misses it. 15 of 27 cases meet it.

| Fault | One aggregator | All three | Another replica in each group |
| --- | --- | --- | --- |
| A third of the link | 2.5 | **6.1** | 3.0 |
| A third of the outgoing direction | 2.4 | **4.3** | 2.9 |
| A third of the processors | 2.6 | **3.4** | 2.4 |
| 400 ms per sync | **4.9** | **8.9** | **4.0** |
| Packets to servers are dropped | **3.6** | **3.8** | 2.5 |
| Packets from servers are dropped | **3.5** | **3.8** | 2.4 |
| Cut off for 3 s in 7 | **3.5** | **3.7** | 2.4 |
| Frozen for 0.9 s in 3.3 | 2.5 | 2.7 | 2.7 |
| Frozen for 0.4 s in 1.3 | 2.4 | 2.4 | 2.6 |

**The fault's phase decides more than the code.** All cases of one seed share it, and any change of the nodes moves it. In another phase, the last column's partitions and cuts voided a round too, at 3.5 to 3.7 s.

## What stands in the way

One void round is 1.7% of a minute, and a far member has sent the next round before it learns of it. Under protocol 4 a failed aggregator always voids one, because members have encrypted to its key.
The tests therefore allow 2 s more for each such round, which is looser than before. Slow disks at all three aggregators void three rounds, since each is replaced at another time.
[Closing blocks](closing-blocks.md) and [later changes of the election](noisy-hosts.md) replaced those limits.
