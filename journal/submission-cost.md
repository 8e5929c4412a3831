# The cost of a submission

## Problem

A worker should spend at most 130 us on one submission's audit, count proof and accumulation at 2 x 256, on a core with an
AES limit of 36 GB/s. What follows the late part is on the round's critical path.

All figures are from a shared 32-thread AMD EPYC virtual machine with other jobs running. Its AES limit read 29 to 40 GB/s,
and the same benchmark varied by up to 60%.

## Result

Six runs of `BenchmarkCollection/writes` on one core gave medians of 134, 137, 137, 143, 155 and 171 us, at AES limits of 34 to
39 GB/s. **The target is missed.** With a worker's share of the decoys, the runs gave 136 to 153 us.

| Work | Lowest median, us | Roofline, us | Bound |
| --- | ---: | ---: | --- |
| Check and hash the early part, from main memory | 15 | 11 | BLAKE3 of 27 KB in the cache |
| Expand and tag it | 50 | 32 | 1.3 MB of AES |
| Hash the late part | 6 | 4.5 | BLAKE3 of 10 KB |
| Count proof, in chunks of 64 | 39 | | multi-scalar multiplication |
| Add the late words | 6 | 1.3 | 10,240 GFNI instructions, at an assumed two per cycle |

The count proof is the largest item on the critical path, and the next to work on. `lukechampine.com/blake3` hashed 10 and
17 KB in 3.0 and 3.9 us against 4.5 and 6.1, but lost that lead in context before ([kernel.md](kernel.md)).

## Late words

Adding them multiplies a 512 x 8 bit matrix by eight words of 1,280 bytes. It happens after the verdict, while the groups
select decoys, so a rejected late part is never added and all passes are full.

| Kernel | us per share, 1st percentile |
| --- | ---: |
| Four Russians with `subtle.XORBytes` (**portable**) | 35 |
| Four Russians, 256-bit, one share per pass (**AVX2**) | 28 |
| The same with four shares per pass | 19; dropped with its 512-bit version, whose code it shared |
| Four Russians, 512-bit, four shares per pass | 13 |
| The same with compact tables per stripe, or with precomputed pointers | 12 to 18 |
| GFNI, 32 shares per pass, eight accumulators | 15 |
| GFNI, four accumulators, matrices written one tile at a time (**AVX-512**) | 6 |

The estimate for four Russians was 3.5 us, from two 64-byte loads per cycle. Cache misses were the first suspect, wrongly: with
every access in the L1 cache, its 23,000 loads still took 7.2 us. The first GFNI version spilled registers, because Go used only 15 there,
and wrote its matrices with a stride of 8 KB, which maps them all to one cache set.

## Decoys

A group adds the selected keys of 2K decoys after the selection, in constant time. Expanding both keys, with an omitted one
masked, took 85 us per decoy. Honest keys share a seed in every cell, so every combination of them is one pair of seeds. With
a local check of that, one expansion takes 50 us: 5.4 ms of processor time for a worker with a third of the roster.

## Expansion in chunks

Expanding 16 early parts per turn, to keep a table in one core's cache, gained nothing on four threads: 25 to 28 us per
part against 24 to 29. It also leaves work for the close. Each part was therefore expanded on arrival, until
[a profile of a running server](round-cost.md) showed otherwise.
