# Why an off-peak backlog drains as slowly as one at peak

## Problem

Before padding, the backlog of a 60 s pause at the mean load of 4.6 entries a second had to drain in 15 s. Members read the load
from the blocks. With padding and the [hold rule](overflow-leak.md) it takes 104 s at every load.

A quiet member with one queued entry sees the same headers at the mean load and at peak, until a table overflows. A rule that releases its
entry within 15 s off peak therefore starts to release 2,400 entries in 15 s at peak: with new arrivals, 200 a round for K = 128.
At some load in between, the total is close to K, and the overflow bit then depends on single members.

## Options

All ran in `test/countleak` with K = 128 and the strategy "pause", cut to 250 rounds, without batches. The attacker is one group without members.
A cell has the drain time, and the AUC for suspects at 0.5 and 4.3 entries a second over 100 pairs of trials (good to 0.07).

| Credit of a good round | 4.6/s | 18/s | 22/s | 40/s |
| --- | --- | --- | --- | --- |
| **0.6** | 104 s; 0.50, 0.50 | 104 s; 0.50, 0.50 | 104 s; 0.50, 0.50 | 104 s; 0.50, 0.50 |
| 4.8 | 15 s; 0.50, 0.50 | 18 s; 0.54, 0.52 | 63 s; 0.60, 0.69 | 221 s; 0.55, 0.53 |
| 4.8 until the first overflow, then 0.6 | 15 s; 0.50, 0.50 | 18 s; 0.54, 0.52 | 93 s; 0.50, 0.47 | 106 s; 0.50, 0.50 |

The second sets `goodRoundCredit` to 24. The third returns 24 from `getCredit` until `countBadRounds` has seen `causeSpoiled`.

The third looked acceptable, because these loads miss its threshold. With 500 pairs it has 0.547 and 0.623 at 19/s, and
0.572 ± 0.020 and 0.664 ± 0.025 at 20/s, without an overflow alarm. A group that excludes members can steer a higher load to that point.

## Decision

The credit stays 0.6, the only option without any overflow. One group must learn nothing, and new entries do not wait for a backlog.

## Blocks that trail their headers

Attempts now continue for up to six rounds whose headers, but not blocks, have arrived. Those blocks would earn their credit at once,
and release 3.6 rounds of backlog in one round. Only three blocks a round earn credit, which is what the attempt window allowed before.
This bound is argued and has a unit test; the leak simulation has no delayed blocks.
