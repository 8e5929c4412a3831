# An alarm about a flooded table at every operator

**Problem.** When 20 members flooded the table, an honest port's p99 rose to 31 s, and one group's replicas showed no alarm after 45 s. There were two causes.

- Only a group's aggregator counted table states, so an operator that asked another replica saw nothing, and a failover lost the count.
- The threshold was 4 overflows in 16 tables. Admission answers an overflow by lowering everybody's rate to one write or less, and raises it by 1/16 a block. A lasting flood therefore overflows
  up to three times in each cycle of 14 to 36 blocks. The better admission works, the less the alarm sees, while every honest member stays throttled.

With joint decoys no server knows the count, so the alarm can use only what the certified headers say: the state of the table, and the rate.

| Option | Verdict |
| --- | --- |
| A rate below the maximum for over 40 blocks | One overflow explains 34 to 50 blocks, so it needs most of a minute, and does not tell an overflow from damage. |
| Any overflow | A single one can be an accident of a small ledger. |
| Two overflows in 64 tables, at every server | Chosen. The window exceeds the longest cycle at 32 writes, 58 blocks. |
| Name the flooding members | Impossible by design: their shares look like everybody's. |

Damaged and short tables keep their count of 4, in the longer window, which catches members that jam only while the allowance is high. A block that is over a minute old raises nothing, so a catch-up does not
report the floods of the past. The members' own alarm keeps its 6 in 64.

On `meridian dev` with 24 members, 20 sent at their full allowance. All nine replicas had the alarm 4.9 s after the first of those submissions (one run). Three tables in every 17 overflowed, which the old threshold would never have reported.

What stands in the way: a flood that stays below K is invisible, and harmless. One above it has no remedy but a larger table or a lower allowance, since nobody can tell who floods.
