# Service under jamming with padded tables

## Problem

The first release served quiet members within 10 s (p99) under 60 jammers. Padding deleted that test, and its successor allowed 60 s.
Porting the old scenarios to `test/countleak` showed two failures.

1. Jammers that claim their writes caused five or six overflows, because each one halved the rate from 8 and took three rounds to apply.
2. Jammers that agree on disjoint cells leave just over half of all cells undecoded. The entry limit then forbade retries, although
   about two thirds of the attempts decoded. Every round was bad, so an entry that failed once was never released.

## Options

All have K = 128 and ten seeds. The two changes affect different scenarios, except that claimed and disjoint garbage needs both.

| After an overflow | p99, 60 claiming jammers | Goodput at tenfold load |
| --- | --- | --- |
| Halve the rate, down to 1 | 15 to 18 s | 69 to 76 |
| Quarter it, down to 1 | 9 to 13 s | 73 to 75 |
| **Set it to 1** | 4 to 7 s | 70 to 77 |

Below one write the rate still halves. Factors of 5/8 and 3/4 lowered the first minute's goodput from 58 to 50 and 41, and 3/8 gained nothing.

The entry limit exists because a group can forge attempts in place of those that it destroys. A forged attempt takes a cell, so the undecoded
cells and the decoded attempts together bound the damage. A table with few attempts may therefore have more undecoded cells.
The last column is the highest loss, over a grid of corruptions, after which members retry in nine of ten rounds.

| Undecoded cells excused | p99, 60 in disjoint cells | Goodput, 130 jammers | Loss with retries |
| --- | --- | --- | --- |
| None | over 288 s | 14 | 61% |
| One per attempt below the capacity (five seeds) | 5 to 8 s | 31 to 32 | 73% |
| Half of that | 5 to 8 s | 14 | 64% |
| **One per attempt below K** | 5 to 8 s | 15 to 16 | 61% |

Only the last gives a group nothing new. Jammers that both claim their writes and use disjoint cells still reach 5 to 16 s.

## Effect on privacy and compatibility

With 200 pairs of trials, no AUC of `TestTargets` moved by more than 0.002. Sixteen and 60 members that force overflows went from
0.592 and 0.586 to 0.578 and 0.607 at 0.1 entries a second, each good to 0.02, and moved less at the other rates.

The rate is part of a signed header. A candidate that the previous release stored keeps the halving rule, or an upgrade could sign a second header for it.
