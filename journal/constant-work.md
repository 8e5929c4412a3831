# Constant work: a failure must not add load

## Problem

At commit 1436264, losing one replica of each group at peak gave a p99 of 49 s, where edd0bbd had 1.87 s. Every mechanism that was meant to
relieve a busy server added load: members changed workers and repeated their early parts, fetched blocks that were already queued for them,
and a noisy link estimate then made one worker force stride 4.

## The ablation

[The patch](patches/failover-ablation.patch) adds switches to 1436264. It is no product code, and several switches are unsafe. Each row is one run
of 6,000 members on four-core servers, and only large differences mean anything.

| Setting | Switches | p99, s | Worker changes |
| --- | --- | ---: | ---: |
| 3 x 3 on a LAN | None | 53.3 | 28,838 |
| | No stride, fixed pace | 3.86 | 8,024 |
| | Also: members ignore blame, pacer outside the mutex, no needless resend or demotion; on faster machines | 1.87 | 6,000 |
| The same, with a processor stall of 5 s | No stride, fixed pace | 36.0 | 143,931 |
| | Also: members ignore blame | 16.7 | 6,010 |
| Reference network | None | 6.08 | 20,303 |
| | As in the third row | 3.67 | 7,275 |

Ignoring blame lets a worker exclude a member for ever, and never demoting lets an aggregator void rounds for ever. A longer attempt window cannot be
shortened again, and dropping the hold rule shows who has returned. None of those was taken.

## What was built

| Mechanism | Replaces |
| --- | --- |
| A declared link rate, and a window on stalled stripes that remembers 150 ms | The link estimate |
| Members' reads and writes run on one slot per core, by priority; two more Go processors serve peers | Thousands of runnable goroutines |
| Stripes beyond a member's usual share get only spare link time | One queue |
| Replicas derive stride 2 from the headers | Workers' requests, and stride 4 |
| A member judges a miss by the round's certified participation | Leaving at every blame |
| The attempt window follows certified headers | Following whole blocks only |
| A round closes without its last few stragglers | Waiting for all until the deadline |

## Runs

6,000 member processes and 40 entries a second. Replica 0 of each group, its aggregator, is cut off. Each row is one run of 60 to 120 s, and adds
to the rows above it. Other tenants took up to 1.2 of a server's four cores, and three machines were replaced on the way, so the p99 of a
row shows less than the count that its change was aimed at.

| Reference network: change | p99, s | Effect by itself |
| --- | ---: | --- |
| The first six mechanisms | 5.56 | No collapse. Nearly every round closed at its deadline, one was void, and far members needed 10 to 20 s for one missed block |
| Early close; lead of a whole retransmission; catch-up timeouts by the round trip; a new aggregator waits for lists | 2.77 | No void round; catch-ups fell from 1,907 to 133 |
| An unreachable worker is left at once; a member's own delay blames no worker | 2.55 | The median candidate came at 306 ms instead of 511 ms; far members failed over two rounds sooner |

| 3 x 3 on a LAN: change | p99, s | Effect by itself |
| --- | ---: | --- |
| The first six mechanisms | 4.78 | 9,700 repeated early parts where 6,000 were needed |
| Early close; contents at a lower priority than early parts | collapse | 31,000 catch-ups among 4,000 members; blocks arrived 50 s late, and no stride was set |
| A member waits for a source that still delivers; no change between the parts after a shared miss | 3.41 | 824 catch-ups among those members |
| A worker that was slow gets more time for its report; cheaper submissions | 2.18 without the failover | Repeated early parts fell from 5,845 to 79 |
| Contents at the priority of summaries again | 2.35 | 1.86 s instead of 2.07 s, in alternating intervals of one run |

Far members had been staggered within their lead, which left the last of them 440 to 550 ms. Staggering them ahead of it gave 610 ms, and about two misses
a round among 2,000. [Performance](../docs/performance.md) has the runs of the resulting commit. One more LAN run declared 4 Gbit/s instead of the default 2.5: it had
several times the retransmissions, one void round and a p99 of 3.46 s.

## Where the initial design was wrong

- **Low participation is no sign of overload.** It was to count toward a stride. Then the loss of the far third, or a failover that lasts two rounds,
  would slow everybody for 16 s. Audit lists name delayed members instead, and only over a third of the roster, by two groups, counts.
- **Two gaps of any length are too few.** A pause is followed by one more void round, because members learn of its end at different times. A gap
  now weighs its void rounds, at most four, and a stride needs eight.
- **Even rounds as soon as the limits are unknown** would make far members skip a round after every failover, since they decide 1.5 rounds ahead.
  They count submissions without a new height instead.
- **Contents do not belong behind early parts.** They then left in bursts. Early parts have slack, and contents are on the path of the latency.
- **The hold rule need not follow headers.** The header tip stops before any round to which the rule would react. It can then stay on whole blocks.
- **Repeated misses before every change** would break the bound of five rounds on an exclusion. Only misses that many members share are damped.

## What failed

- Pausing stripes during collection: 2.86 s against 2.33 s without the pause. The processors idle, and the content is later.
- Pacing a fifth slower, disabling the stall window, and leaving out four times as many stragglers: no difference beyond the noise.
- Other spreads of the early parts, and twice the spread of the late parts: no difference beyond the noise.
- A worker waited eight rounds for each straggler, also after it had left. That kept the deadline in force nearly always.
- The first check for an unreachable worker never fired. It set a deadline from a clock reading later than the one that it was compared with.
- A far member's lead shrank after 96 rounds without a loss. Its misses then rose about tenfold.
- Members took stripes from a replica as soon as it returned, before it had any block.

## What remains

With 3,000 members, a four-core server needs 2.3 to 3.1 cores, over half of them in the kernel and the test network's tunnel. So the 3 x 3 result follows the slowest
machine. The failover itself costs a third of one round's entries two more rounds, which is about a third of the slowest percent of a run of 120 s.

**Stride 2 keeps blocks coming, but not entries.** With 3 x 3 replicas on 1 Gbit/s and one of each group cut off, every second round had a block after 14 s,
yet 60 entries were saved in 28 s, and the run counted 245 collisions. We did not trace whether the attempt window or an overflow is the cause.
The hold rule then spread the backlog over 80 s. This is the largest remaining gap. A [promise check](promise-check.md) on an overloaded machine also found backlogs that did not drain at stride 2.

The return of the three former aggregators voided a round in one of the last eight runs with a cut of 60 s, with `missing_selection` among the reasons.

Each worker decides alone which of two processes with one key came first. On a saturated machine the first process changed workers, met the second there, and stood down.
It raised its alarm and kept its queue. An order on which all workers agree would prevent that. Running fewer operator tests at once only hid the fault, and was undone.
