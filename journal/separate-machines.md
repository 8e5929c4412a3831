# Separate machines: feedback loops that one machine does not show

Nine 4-core virtual machines served 6,000 member processes on 30 others. A server received its 2,000 shares in 170 to 290 ms,
close to the 210 ms that the initial design measured for bare TLS. But at any time one of the nine lost 10 to 50% of its time to
the hypervisor, and a round waits for the slowest. Each row is one run, and the slow machine changed between runs, so only large
differences mean anything.

## A slow server

| Run | p99 | Fewest participants | Void rounds |
| --- | --- | --- | --- |
| Fixed 400 ms deadline, three runs | 1.80, 2.10, 3.50 s | 5,733, 5,383, 4,258 | 0, 0, 1 |
| The same with an aggregator killed, and a half-speed server left in its group | 34 s | 3,392 | 16 |
| The deadline yields to a backlog; aggregator killed | 2.95 s | 4,089 | 1 |
| Also a readiness grace period and varied avoidance times; no fault | 1.87 s | 5,960 | 0 |

One further run is left out: its members started after the load did. The slow machine was replaced before the last row, and in the third
row it happened to recover just after the kill, so the 34 s case was not reproduced with the fixes.

A backlogged worker closed at the deadline with shares still in its socket buffers. Its members moved together and came back together four
rounds later. With two replicas left in a group, each 500 ms stall of one made all nine unready, which voided the round. The first grace period
let a minority elect a new aggregator and sign a candidate during a pause; a cluster test caught that.

## 80 ms round trips

| Change, cumulative | p99 | Download per member and round |
| --- | --- | --- |
| None | 8.79 s | 261 KB |
| CUBIC instead of BBR (our first guess; dropped) | 5.80 s | 247 KB |
| No filler payload after a late block; any frame counts as an answer; catch-up after 2D/3 | 2.77 s | 112 KB |
| No filler payload when the round passed its audit | 2.61 s | 99 KB |

A block that missed the report deadline cost a filler and a second payload. The filler arrived after the next send, so members changed workers and
fetched blocks that were still in flight, and all of that delayed the next block. The three changes of the third row were not measured apart.

We blamed the rest on the eight message delays between groups. Stage times for every round and socket statistics showed otherwise: a
fan-out that takes 250 ms without delay took 750 ms. Each row is one run of 20 to 30 s on a new cluster, unless it shares a letter with another.

| Change, cumulative | p50 | p99 | Retransmissions per server and second | Certified | Last member has the block |
| --- | ---: | ---: | ---: | ---: | ---: |
| None (a) | 1.88 s | 2.74 s | 1,400 | 870 ms | 1,700 ms |
| CUBIC without restart after idle (a; a system setting, dropped) | 1.77 s | 2.61 s | 2,100 | 810 ms | 1,670 ms |
| Summaries first, fan-out at 500 MB/s, one excused answer, prevotes without a proposal (b) | 1.64 s | 2.57 s | 390 | 780 ms | 1,600 ms |
| Fan-out at 270 MB/s (b) | 1.59 s | 2.24 s | 50 | 790 ms | 1,270 ms |
| Polls for overdue replies, and fewer before slow ones | 1.59 s | 2.31 s | 90 | 825 ms | 1,250 ms |
| Encrypted entries during ordering | 1.47 s | 2.24 s | 50 | 785 ms | 1,070 ms |

- **Pacing.** 86 KB fit in a connection's congestion window, so 2,000 connections sent 65 MB at once and the path dropped a quarter. The default is
  the rate that worked here. On loopback there is no path to protect, and no limit.
- **Members changed workers** when their frames were merely queued, up to 600 a round, and each worker that they left waited for the deadline.
  With summaries first and one excused answer, about 10 change.
- **Prevotes without a proposal** cut the time from candidate to decision from 205 to 135 ms. Replicas with different candidates now wait out
  view 0. Ending that view as soon as the prevotes were split worked too, but raised the view during a pause, which a fault test forbids; we dropped it.
- **Polling.** A reply that arrived after the next submission stayed unread until 225 ms into that round. Waiting for slow replies had also
  doubled the members' CPU time, from 65 to 105 cores; it fell to 73. The p99 of that row is within the noise between clusters.
- **Encrypted entries during ordering** cost 2.6 KB more per member and round. Keys in all three summaries would have cost 7.7 KB. Sending the
  plain block one message delay before its certificate would have gained 45 ms, and slices of the payload about 60 ms (both calculated).
  Without added delay, p99 went from 1.74 s (no change) to 1.57 s (before this one) and 1.47 s.
- **Rejected:** releasing a group's decryption shares once its own majority has precommitted. It saves a delay, but a share could leave for a batch that is never decided.

About 0.8% of entries take one more round whatever the network does: collisions, a busy ordering key, or more than 8 entries of one author. The p99 of
a short run therefore follows its two or three worst rounds. A run of 120 s on another cluster had 1.95 s.

**Prevotes without a proposal are reverted (617b8e1).** With different candidates they took 36 message delays where a fault test requires 3, and we had raised
that limit instead of meeting it. Without them, one run of 60 s had a p99 of 2.10 s.

## 60,000 members

With replicas also serving members, a round was certified after 1.8 s and 16 of 65 were void; that run's members also started late. With
replicas reserved for aggregation it was 1.03 s, with no void round and a p99 of 5.74 s. Workers closed at 450 to 550 ms, so up to a third of the
members missed a round, and 11% more attempts were needed. The audit ended about 200 ms later still: each bundle has 3.1 MB.

With the changes of the previous section, a longer wait for a stalled backlog, and 30 workers a group instead of 27, p99 was 2.29 s (ad46c3e).
We could not afford to time them apart at this size. The last worker closed at about 460 ms, the audit ended at 580 ms, the sum at 670 ms and the certificate
at 700 ms. The fan-out took 430 ms more, partly because each machine of 600 members moves as many bytes as a worker. The smallest block had 55,742
participants, and a few rounds later than 0.85 s made every group change its aggregator, which voided none.

The run before it, with the same build and seed, had a p99 of 9.50 s: copying files took 30 s, so its load began before any member was writable.
Smaller audit items are untried.

## 1 Gbit/s

The shares of 2,000 members need 525 ms of such a link. With three servers a group most rounds were void, at a deadline of 400 ms and of 700 ms
alike. Constant traffic cannot be shed, so there is no graceful state beyond that point. With six servers a group the p99 was 1.98 s.
[timing.md](timing.md) has staggered sends.

## Repetition at 8dcd3cd

| Setting, one run of 60 s each | Earlier p99 | p99 |
| --- | --- | --- |
| No added delay | 1.55 s | 1.53 s |
| One aggregator killed | 3.21 s | 1.75 s. The kill's instant within the round was not controlled, so this shows no gain |
| 80 ms round trips | 2.10 s | 2.206 s, which misses the target. The median certificate came 40 ms earlier, but one block gap was 1.83 s |

The repetition at 400 entries a second gave no figure, through two mistakes of ours. Its load began before any member was writable, and we released the machines
without the results of the two that hold the ledger copies. The other 5,700 members reported all their 4,707 entries as saved.
