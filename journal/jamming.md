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

## The cell count after joint decoys

[Joint decoys](joint-decoys.md) draw a cell from uniform bits, so the default shrank from 136 cells to 128. With K = 160 and 130 jammers, peeling then recovers 37% of the attempts instead of
43% (calculated), just below the two fifths that allow retries. The tests require 20 entries a second, and the upload may be 110 KB.

| Option | Goodput, 130 jammers | Upload | Why not |
| --- | --- | ---: | --- |
| 3 x 128 | 16 to 18 | 105.7 KB | |
| K = 136 | 20 to 21 | 105.7 | A pause of 60 s no longer drains in 65 s |
| 3 x 256 | not run | 124.5 | Twice the AES for every server |
| 4 x 128 | not run | 146 | |
| 2 x 256 | not run | 96.5 | A third more AES, and 0.35% of the attempts collide instead of 0.013% (calculated) |
| Fewer decoys while the allowance is low | not run | 105.7 | The aggregators would have to agree on the allowance, and every rule that uses K would change |
| A faster release after tables that allow no retry | not run | 105.7 | Earlier retries could then overflow a table |
| **3 x 136, folded** | 26 to 28 | 106.9 | Chosen |
| 3 x 144, folded | 31 | 108.0 | 12% more AES instead of 6% |
| 3 x 152, folded | 32 | 109.2 | |

We had taken the power of two for a requirement of the secret sharing. But only the one-hot vector needs it, and adding its entries is linear. A decoy now gets one of 512 indices,
which are folded onto the cells modulo 136, and members' slots take the same path. A cell has three or four indices. That bias is the same for both, so it marks nothing, and it makes collisions 1% more likely per projection.
The multiplications are unchanged, but an aggregator sends 295 KB instead of 218, in one more step ahead of the round.
