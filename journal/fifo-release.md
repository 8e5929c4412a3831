# The release rule, and the size of a table

## Problem

With joint decoys a table shows its count only by overflowing. The [hold rule](hold-rule.md) then has one job: keep a backlog from filling a table. It had 1,086 lines,
needed 104 s for a pause of 60 s, and starved old entries in two known cases. A simulation showed that one cursor in submission time drains that pause in 63 s.

All figures are from the models in `test/countleak` and `member/private/release`, at 40 entries a second and K = 160 unless stated. Neither has a network.

## From one cursor to intervals

| Case | What went wrong | Change |
| --- | --- | --- |
| Outcomes arrive while later rounds are in flight | Two cursors must discard the later rounds' progress, and stall if every second round is lost (argued) | Keep intervals: a round takes held time, and a lost round returns it |
| A few members with half of the load return from an exclusion | The others are not behind, so their lists keep all their writes (calculated) | The margin covers that case |
| Jamming with retries, after a pause | 85 of 4,068 tables overflowed | A round takes less; see below |

## The order is free

Safety needs only that a round takes at most s rounds of time, chosen without looking at the entries. FIFO order, which commit ae53890 has unwired, is one choice.

| Order | Outage of T rounds, s = 2 | Why not |
| --- | --- | --- |
| Oldest first | Every entry waits up to T, and so do new ones for another T | An idle member that was cut off for an hour waits 30 minutes with its first entry. Earlier releases promised that new entries do not wait |
| Own round, then the oldest | The backlog waits exactly T, and new entries not at all | An entry from the last second of a long outage waits all of T. Used up to 10 rounds |
| Own round, then the newest | Up to 2 T | The old rule's starvation |
| **Own round, then both ends** | Up to 1.5 T, and at most twice an entry's age | |

Under a gap the table has almost no spare room, so only FIFO order bounds the wait, and it applies there.

Released entries behind a held one of the same ordering key would accumulate and leave together. The old rule counted tokens per queue, in four files of the writer.
Now a member swaps the times of the requests of one order until the oldest are the released ones. The count of a round is the same, and no counter exists.
At first it swapped among all its requests. That bounds the wait by T, but at 400 members most have a backlog, and the median of new entries was 15 s.

## Four ways in which a group could still reach K

Each lets one group, which sees the overflow bit of a round and then voids it, raise the count in small steps. At K + 1, excluding a suspect shows exactly whether it has an entry.

| Mechanism | Found by | Fix |
| --- | --- | --- |
| Beyond 2,160 rounds the span grew with the backlog, to bound the wait | A review: the first overflow after about 4,000 void rounds, then 95 of 100 suspects right | The span never grows. An outage of a day now takes a day to drain |
| The extra release of a small roster moved an entry into the round's time, which a void round returned with it | The strategy that replays one time: overflows in 7 of 16 trials with 12 members | The entry keeps its time |
| Lists got one write during a drain, and so accumulated | A review: 136 writes of lists after 7 void rounds in 12. The model had three permanent lists, and could not show it | See below |
| Three lists overflowed the default table of 12 members, K = 32 | The new rosters of the test: AUC 1.00 for one group alone | A production ledger gets at least K = 112. With 96, arriving lists and random exclusions still overflowed it in 6 of 8 trials |

**A lower limit for each list does not lower their total.** They run in parallel, so the total converges to the offered load divided by the share of carried rounds. A ramp
after the drain would only move the peak. Lists therefore have their own held time, which advances as fast as a running list does. If it caught up at twice the
normal rate, six lists met a limit that was computed for three: overflows in 7 of 16 trials. With room for 4.5, none,
except after a long exclusion of 45%: the two sets of members catch up on different times, and the AUC was 0.571 ± 0.033. Lists now catch up at 1.3 instead of 1.6 rounds a round.
A short list should not wait minutes for that time, so the first 8 entries of a round's lists are also released like single ones.

### Repeating a table above the margin

`test/countleak/repetition_test.go` runs the search itself, from overflow bits alone. At gap 2 the rule takes the oldest time, so a group that voids every round with attempts gets the same three tables
after each empty block. It steers its members' claims to the threshold, with and without the suspect. Over 600 tables, the AUC of "the suspect has an entry here" is 0.500 with 4 colluders, 0.504 with 5, 0.516 with 6,
0.578 with 7, 0.695 with 8, and 0.86 to 0.88 from 10 on. So the leak is not exact, as the reviews said: the members' own decoys blur each bit, and after 300 held rounds the rule mixes in new time.

A smaller span after several lost rounds would only move the threshold, to about 12 colluders (calculated), and slow every recovery. I did not build it.

## Who is behind

Lists must yield while other members drain, and not while only their own member does, or a far member's list would crawl after each missed round. So the rule
also follows a member that misses nothing. An estimate from the headers alone credited a whole span to rounds that had started before the loss was known: 24 overflows in
16 trials. A constant slack left 59 in 2,394 tables at 200 entries a second. Taking and returning that time with each round, like the member's own, left none.

## Jamming

Under jamming the allowance is 1, so busy members collect entries whose time is already released. They send those as the allowance nears W again: seven members
with 16 writes each at 200 entries a second.

| The backlog beside a round's own arrivals | Overflows after a pause and 130 jammed rounds | Service |
| --- | --- | --- |
| 0.2 rounds after a damaged table, 0.6 around a reduced allowance | 27 in 40,680 tables | Within the limits |
| 0.2 also after 60 reduced blocks | Still some | Intermittent jamming delays quiet members by 14 s; the limit is 10 |
| **0.2 only once the allowance is over W / 2, and lists yield** | 0 in 30 seeds | Within the limits |

## The margin during a gap

After 6 void rounds at gap 2, nine rounds of arrivals wait, and a table carries 2.12. No order changes the number of waiting entries, so a p99 of 6 s needs s = 2.75.

| Option | Backlog; later entries, p99 | Why not |
| --- | --- | --- |
| The stride of b02b658, new entries first | 85 s; 2 s | The backlog waits over a minute |
| Hold rule, s = 2.2 | 11 s; 9 s | |
| s = 2.2 | 9 s; 8 s | 3.7 deviations: AUC 0.533 ± 0.020 with repeated pauses, against 0.505 ± 0.012 |
| **s = 2.12** | 9 s; 8 s | |
| s = 2.75 for four tables, from a token bucket | 6 s (calculated) | 2.3 deviations, even without lists and decoys |
| Half the allowance during a gap | | Reaches s = 2.45, and halves the busiest member's rate |
| `round_capacity` 240, s = 2.79 | 9 s; 5 to 6 s | Every round has 20% more download, and the links decide the latency. Operators can choose it |

What stands in the way is that K is the same in every round. A K of 200 only under a gap would meet the target and cost nothing otherwise, but the aggregators' sessions,
the stripes and the announcements all take K from the configuration. One more usable round would do too: the first round after a pause is outside the attempt window.

## Results

| | Hold rule | Release rule |
| --- | ---: | ---: |
| Drain of a pause of 60 s | 104 s | 59 s; with the busiest member a median of 63 s, and 59 to 76 over 15 seeds |
| Drain of a pause of 2 s, at most | 5 s (limit) | 3 s |
| New entries after repeated outages | Wait for the backlog | Do not wait |
| `test/countleak` | 350 s on three cores | About 100 s of one |

Real processes: `meridian bench --members 400 --rate 40 --member-rate 4.3`, with a group's majority frozen for 60 s, on shared EPYC cores. Times are from the thaw. The busiest
member posts 5.9 entries a second at this roster, above the declared rate, so its column shows its allowance and not the rule.

| Run | Further lost rounds | Last entry of the pause | Busiest member | New entries of the others, median | p99 of all |
| --- | ---: | ---: | ---: | ---: | ---: |
| Three cores, swaps among all requests | 2 | 70 s | 109 s | 16 s | 71 s |
| Four cores | 1 | 63 s | 100 s | 0.8 s | 89 s |
| Three cores, saturated | 9 | 85 s | 119 s | 2.1 s | 94 s |

A fourth run, on three cores, reached its timeout of 250 s without a report, and left no data. The last one above took 217 s. So **the target of 65 s holds only if no further
round is lost**, and keeping new entries fast costs the middle of the outage a quarter more time.

Six later runs show where the spread comes from. The first entries are saved 3 s after the thaw, and 60 held rounds take 60 / (s - 1) = 57 more. Each further round that a member loses adds s / (s - 1), about 2 s.

| Cores | First entry | Last entry of the pause | Lost rounds beyond 60, void or skipped | Changes of worker |
| --- | --- | --- | --- | --- |
| Four | 3.2, 3.0, 2.6 s | 62.9, 63.8, 60.9 s | 1, 1, 0 | 731 in the first |
| Three | 6.9, 8.4, 3.9 s | 80, 105, 89 s | 6, 21, 6 | 1,536 to 2,243 |

The first run predates [muted tables](muted-members.md). With a pause of 20 s, one run with them took 22.8 s and one without 25.6. Three cores are saturated in each round's bursts, so members also miss rounds singly.
The rule therefore holds no more than its margin demands. The run that timed out did not recur. A saturated run takes over 200 s with its start and its busiest member, so it was probably only slow.

The busiest member has 4.3 entries a second and 8 writes, so its own arrivals decide its last seconds. The costs: an outage of over 36 minutes drains slower than
before, and on a large roster the rest of a new list waits for about as long as the drain has lasted.

The worst AUCs of four colluders are those of the replayed time, over 1,200 rounds: 0.519 ± 0.020, and 0.534 ± 0.025 at 200 entries a second, over 200 pairs. The second
interval includes 0.55. Both predate the separate time of lists; the shares of trials with an overflow, 3 and 4 of 120, were the same afterwards. The overflow rate is about 1 in 10,000 tables of a drain, not the 1 in 30,000 of four normal deviations: the tail is skewed, and the decoys' rate varies.

## Sizes

The configuration stores the declared peak, not s. An operator who overrides K, W or the round then cannot leave a stale s. Parameters without a peak keep their encoding and hashes.

`sizing.Derive` takes the longest round with K <= 320, because a worker's link needs a time in proportion to K for each block. It then takes the fewest cells that give s = 1.7,
and as many attempts as fit into them, up to s = 2.

| Peak; busiest member | Round | K | W | Table | s | Workers per group at 1 Gbit/s |
| --- | --- | ---: | ---: | --- | ---: | --- |
| 40; 4.3 | 1 s | 160 | 8 | 3 x 136 | 2.06 | 3 for 6,000 members |
| 200; 20 | 0.5 s | 320 | 16 | 3 x 256 | 1.92 | 28 for 10,000 |
| 400; 40 | 0.25 s | 320 | 16 | 3 x 256 | 1.92 | 163 for 30,000 |

The capacity forecast has 433 µs of a server process for a submission at the first size, and about 680 µs at the second. Runs on separate machines with the joint decoys took
390 to 560 µs and about 670 µs, after subtracting the servers' fixed work as a run with 40 members showed it. Its constants therefore stay.
