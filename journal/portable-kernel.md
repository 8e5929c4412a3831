# The portable build at 6,000 members

## Problem

Without the vector kernels, `meridian bench` never finished start-up. One share takes 300 to 430 us on one core, which predicts
only 8 cores. Machines A and B are those of [performance.md](../docs/performance.md). B ran other heavy jobs throughout.

## Causes

**The allocator does not scale.** `crypto/aes` allocates 1 KB per seed, and a share has 724 seeds. One process on B expanded a
share every 192 us with 8 threads and every 249 us with 32, so a replica's 2,000 shares need 0.4 s on any number of cores. AES was a
quarter of that profile. Most of the remainder was sweeping and the shared lists of spans.

Three effects then sustain the overload:

- A worker finishes its backlog under the server's mutex. Collection ended after 1 to 3 s, so heartbeats stopped and rounds had no quorum.
- Members leave a silent worker together. Workers ended with 347 to 5,999 connections, against 4,000 each.
- Members abandon a handshake after 2.5 s. One replica had over 2,000 in progress, and 400 failed every second. Its collector
  stopped the world for up to 250 ms.

The allocator is the first cause. With expansion disabled for 15 rounds and a connection timeout of 10 s, start-up took 7.4 s,
and the ledger stopped once expansion began. The other three effects are unchanged, and remain for any overloaded worker.

## Options that keep the seed as the AES key

| Option | Result on B |
| --- | --- |
| 3 accumulators with `GOGC=200` or `GOGC=600` | No start-up in 25 s |
| Expansion from round 16; 4 accumulators and a heap floor of 4 GB | 19 void rounds of 24 |
| The same with 3 accumulators, no floor and `GOMAXPROCS=4` | 18 void rounds of 24 |
| Profile-guided inlining with `cipher.NewCTR` | Both objects still escape |
| The same with one `Block.Encrypt` per block | No allocation in a small program, but 515 us. In the real kernel the cipher still escaped |
| A library with a reusable key schedule | None was available |

Shedding late shares and bounding handshakes were not built. They limit a collapse, but add no capacity.

## Options with a public AES key

Keystream of one share on B, in microseconds. The parallel columns are wall time per share in one process.

| Generator | Allocated, KB | 1 thread | 8 | 32 |
| --- | ---: | ---: | ---: | ---: |
| Seed as the key of AES-CTR | 741 | 486 | 192 | 249 |
| Seed as the counter of AES-CTR | 371 | 324 | 72 | 130 |
| `Block.Encrypt` per block | 0 | 773 | | 38 |
| **Seed as the nonce of AES-GCM** | 0 | 287 | 50 | 20 |
| One CTR stream for all seeds (a bound) | 0 | 163 | 20 | 8 |

`Seal` is the only parallel mode of the standard library that takes a new counter without an allocation. It wins although its
tags are wasted. The seed is XORed into every output block, since anyone can invert AES under a public key.

With that generator, `go build ./cmd/meridian` and 6,000 members on A:

| Load | Runs | Void rounds | p99, s | Smallest block, participants |
| --- | ---: | --- | --- | --- |
| 30 s | 3 | 0, 0, 0 | 1.81, 1.93, 1.70 | 6,000 each |
| 90 s | 3 | 0, **2, 3** | 1.67, 3.43, 7.53 | 6,000, 4,000, 3,048 |
| 90 s, on another virtual machine | 3 | 0, 0, 0 | 1.76, 1.71, 2.14 | 5,923, 4,000, 3,820 |
| 30 s, every aggregator killed | 3 | 2, 2, 0 | 4.09, 5.26, 1.80 | 3,997, 6,000, 4,551 |

Start-up took 5 to 11 s, servers used 11.4 to 13.2 cores, and no entry was lost. The earlier generator, run alternately with the
first row, never started within 25 s. Collection ends near 400 ms, and an aggregator omits a worker after 650 ms. One traced run had
rounds with 600 to 677 ms, and then a block without one worker's members. The void rounds were not traced. On B, one run had no
void round at 7.2 server cores, and a later one had 11 of 20 at 10.7 cores. So the margin is small, and the machine must be otherwise idle.

The vector kernels lose their key schedules and gain a field multiplication per seed, with no net change: 86 to 87 us against
86 to 89 us per share on A. The first version took 131 us there and showed no loss on B. The compiler reloaded two 128-bit
values with SSE instructions in every cell.

## The cost

| | Seed as the key | Public key |
| --- | --- | --- |
| Advantage against privacy, per AES evaluation | 2^-125 | 2^-118.6 |
| Privacy assumes that AES is | a pseudorandom permutation | an ideal cipher |
| Soundness error, per attempt | 2^-119 | 2^-119 |
| Soundness assumes that AES is | an ideal cipher | a pseudorandom permutation |

Neither privacy bound grows with the number of submissions. The factor of 80 arises because one evaluation tests a guess against
all 80 blocks of a correction word. Longer seeds do not remove it. A key per cell restores the allocations, and the sum of two
keystreams doubles the work.

## Choice

The public-key generator lowers the privacy bound, so it is not adopted. It is complete in commit 49fa191.

Workers no longer wait for their backlog under the mutex (fe47b66). One machine still saturates, also with 3 or 8 stand-alone workers a group. On separate
machines with six 4-core servers a group, the unchanged portable kernel served 6,000 members with a p99 of 1.68 s and no void round.
