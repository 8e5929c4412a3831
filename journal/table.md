# Table geometry and peeling

## Problem

Servers expand every submission over the whole table, and members upload seeds for every cell, so the cell count sets
both costs. Too few cells make entries collide, and make jamming cheap. W, the writes per member and round, bounds the
busiest member's rate.

## Geometry and W

The simulation is described in [admission.md](admission.md). Figures are medians of 9 seeds (3 for the plain table), at
capacity 80. Upload is the three shares of one member and round. Latency ends at the successful send instant. "Never"
means not within the run. Goodput is entries per second, of 40 offered under jamming.

```
go test ./internal/protocol/admission -v -run Report -report 2x181/8/80,3x64/8/80
```

| Table | W | Upload, bytes | Retried, % | p99, s | Batch of 500, s | Goodput at 400/s | 60 jammers: quiet p99, s | Goodput, 60 jammers | 130 | 300 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2 x 181 | 1 | 44,007 | 0.105 | never | never | 80 | 2.51 | 34.7 | 33.2 | 11.5 |
| 2 x 181 | 4 | 67,335 | 0.128 | 51.8 | 125 | 80 | 2.59 | 34.3 | 33.2 | 11.4 |
| 2 x 181 | 8 | 98,439 | 0.128 | 0.993 | 63 | 80 | 2.6 | 34.2 | 33 | 11.6 |
| 3 x 64 | 1 | 31,065 | 0.00871 | never | never | 68 | 8.01 | 31.8 | 6.98 | 0.502 |
| 3 x 64 | 4 | 66,057 | 0.00763 | 48.3 | 125 | 68.2 | 9.05 | 31.6 | 6.94 | 0.528 |
| 3 x 64 | 8 | 112,713 | 0.0151 | 0.992 | 63 | 67.4 | 9.16 | 31.7 | 6.89 | 0.512 |
| 3 x 128 | 1 | 50,073 | 0 | never | never | 80 | 1.97 | 34.5 | 33 | 8.72 |
| 3 x 128 | 4 | 85,065 | 0 | 48.7 | 125 | 80 | 2 | 34.7 | 33.1 | 8.81 |
| 3 x 128 | 8 | 131,721 | 0 | 0.992 | 63 | 80 | 2.15 | 34.6 | 33.2 | 8.88 |
| 1 x 32000 | 1 | 3,172,281 | 0.0864 | never | never | 80 | 1.45 | 34.7 | 35.1 | 34.8 |
| 1 x 32000 | 4 | 3,183,945 | 0.13 | 49.2 | 125 | 80 | 0.998 | 40 | 39.5 | 39.4 |
| 1 x 32000 | 8 | 3,199,497 | 0.114 | 0.993 | 63 | 80 | 1.32 | 39.8 | 39.9 | 39.9 |
| 2 x 1024 | 8 | 265,353 | 0 | 0.992 | 63 | 80 | 2.67 | 40.1 | 38.4 | 34.7 |

**Choice: 2 x 181 with W = 8.**

- W decides latency, and geometry does not. The busiest member posts 4.3 a second, so W = 4 is just unstable.
- 3 x 64 has about half the cells, so about half the keystream. It uploads 15% more at W = 8, since each projection
  needs its own correction words. It missed the 10 s jamming target in the worst seed (10.6 s), and 130 jammers leave 7 a second.
- 3 x 128 removes the retries, which at 0.13% are invisible at p99, for 34% more upload.
- The plain table uploads 32 times as much for the same retry rate.
- 2 x 1024 is the answer to lasting jamming: it saves all 40 a second against 60 jammers, for 2.7 times the upload and
  5.7 times the cells.

## Values written to only some projections

The initial design peeled in the usual way: subtract a valid value from all its cells. A member can write a different
valid value to each projection and still pass the audit. Each value then takes a position in the batch, and subtracting
it corrupts cells that the member never wrote. With three projections, 3 points block 6 cells.

Quiet members' p99 in seconds, with 60 such jammers; median (range):

| Decoder | 2 x 181 | 3 x 128 |
| --- | --- | --- |
| Usual peeling | 6.95 (6.3 to 7.35) | 9.07 (8.44 to 10) |
| Also drop a value that a resolved cell lacks | 2.73 (2.57 to 2.86) | 4.3 (4.11 to 4.55) |
| **Also try undoing the last 5 subtractions** | 2.67 (2.58 to 2.81) | 3.94 (3.87 to 4.15) |

Backtracking was expected to be the main gain, and is the smaller one: competition for the batch hurts more than blocked
cells. It stays for the property that it gives: a dishonest point blocks only its own cell. Without it, 54 of the 828
tables of `TestDishonestWritesBlockOnlyTheirOwnCells` lose an honest entry that garbage would not have cost; with it,
none. Unbounded backtracking would be exponential in a count that the attacker chooses.

## Cost

One core of a shared, loaded AMD EPYC; range of three runs. `Decode` includes one copy of the table.

| `Decode` | ms |
| --- | --- |
| 2 x 181, 40 entries | 0.18 |
| 2 x 181, 160 entries | 0.57 to 0.61 |
| 2 x 181, 181 partial values that claim one cell | 3.4 to 3.9 |
| 3 x 64 or 3 x 128, 40 entries | 0.18 to 0.22 |
| 3 x 384, 800 entries | 3.9 to 4.3 |
| 1 x 32000, 40 entries | 6.4 to 8.4 |

`PlacePoints` takes 10 to 13 us at W = 8. It hashes nothing, because the slot is read from the checksum.

Separate benchmarks first showed 11 us for an idle member and 15 us for one with 8 entries, which would be a leak. It was
drift of the machine: with the two inputs interleaved at random, the medians of 100,000 calls differed by -10, +10, +9
and 0 ns in four runs. In the amd64 disassembly the conditional jumps belong to loops, bounds checks and error paths.
