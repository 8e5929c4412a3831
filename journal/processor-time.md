# Processor time outside the DPF

## Problem

At 6,000 members nine replicas took 4.4 cores on machine B and 5.1 on A, against a target of 4. A stand-alone member took
1.1 to 1.3% of a core, against 1%. The machines are those of [performance.md](../docs/performance.md).

B had a load average of 47 to 250 throughout. The unchanged code took 3.7 to 4.5 server cores there, so only adjacent runs compare.

## Servers

| `meridian bench --seed 1`, alternately | Server cores | Member cores | p99, s |
| --- | --- | --- | --- |
| A, 30 s with `perf` in the last 6, 4400126 | 5.62, 5.33, 5.46 | 8.8, 7.4, 7.8 | 1.67, 1.49, 1.60 |
| The same, 7016d3a | 4.85, 4.89, 5.04 | 6.0, 6.2, 6.7 | 1.55, 1.55, 1.59 |
| B, 25 s, 4400126 | 3.73, 3.93, 3.83 | 6.1, 6.8, 6.6 | 1.66, 1.69, 3.63 |
| The same, aaf3c1a | 3.43, 3.67, 3.52 | 5.5, 5.3, 5.2 | 1.65, 1.64, 1.66 |

The newer commits also contain unrelated changes, among them f000134 to the kernel. **A still misses the target, and p99 did not improve.**

| Server cores on A, median of three profiles | 4400126 | 7016d3a |
| --- | ---: | ---: |
| Audit and accumulation | 2.64 | 2.52 |
| AES-GCM | 0.46 | 0.46 |
| Read and write system calls, with loopback delivery | 0.68 | 0.63 |
| Copying and erasing memory | 0.38 | 0.39 |
| Go scheduler and monitor thread | 0.35 | 0.23 |
| Everything | 5.22 | 4.85 |

Ciphers and system calls are the floor of the transport: 1.1 cores, or 61 us per share and its reply. With audit and accumulation
that is 3.6 cores, so A could meet the target only if the remaining 1.2 cores fell to 0.4, or with a faster audit. A share takes
140 us here and 86 us alone, presumably because two virtual cores share a physical one.

**Shared writers and raw system calls (d1ee1fe).** Every write had its own goroutine and deadline, and every system call let the
scheduler hand the processor to another thread. A few goroutines now encrypt and write without blocking; only a connection with a
full socket buffer gets its own. In adjacent single runs on B, servers went from 4.45 to 4.02 cores. The two parts were not timed separately.
A peer could block a shared writer by requesting TLS key updates and not reading the replies, so an established connection now sends
only frames. crypto/tls never requests an update.

| `BenchmarkBurst`, 2,000 frames, both ends on 4 cores of B | CPU us per frame, before | After | Wall ms, before | After |
| --- | --- | --- | --- | --- |
| 4 KB | 30, 36, 35 | 24, 27, 25 | 33, 47, 43 | 29, 38, 28 |
| 33 KB | 56, 66, 64 | 47, 52, 50 | 64, 78, 66 | 56, 82, 56 |
| 87 KB | 103, 136, 117 | 107, 114, 100 | 108, 182, 133 | 121, 133, 120 |

**The same writers between servers (41505c9).** With 20 members and 40 entries a second, nine replicas took 0.51 cores before and 0.48
after, which is within the noise. It stays because it removes a code path.

**curve25519-voi for attempts (74355e2).** The test vectors and the signature rule are unchanged.

| 800 ciphertexts on one core of B, ms | gtank/ristretto255 | curve25519-voi |
| --- | --- | --- |
| `NewBatch` | 47, 73, 77 | 50, 39, 35 |
| `CreateShares` | 57, 75, 80 | 46, 37, 39 |
| `AddShares` | 20, 24, 26 | 19, 16, 19 |
| `Decrypt` | 71, 73, 78 | 52, 43, 59 |

The library's `RistrettoPoint.UnmarshalBinary` returns no error for a wrong length, so the code uses `SetCompressed`.

## One member

Twelve real member processes of several variants ran side by side on B, with shaping and the inbox, while eight more posted 40 sealed
records a second. The roster had 6,000 members, in a build without the minimum of participants. The measured members posted nothing,
but answered the polls of `meridian dev`. Each row is one run of 32 or 48 s, and a range covers that variant's processes.

| Change | % of a core without | With | Kept |
| --- | --- | --- | --- |
| Shared writers | 1.11 to 1.18 | 1.08 to 1.19 | For servers |
| `GOGC` 150 while the live heap is at most 5 MiB (0c6f9a5), and trial decryption in Edwards form (d8d5025) | 1.01 to 1.14 | 0.85 to 0.91 | Yes |
| The `GOGC` rule alone, at aaf3c1a | 0.99 to 1.07 | 0.94 to 0.98 | Yes |
| One goroutine polls all sockets; replies 100 ms later than expected, `GOGC=200` | 0.95 | 0.95 to 0.98 | No |
| A timerfd for that goroutine, in the same run | 0.95 to 0.98 | 0.86 to 0.96 | No |
| The timerfd with punctual replies, in the same run | 0.79 to 0.80 | 0.76 to 0.82 | No |

Another 16 s at aaf3c1a gave 0.83 to 0.93%. The target is met with little margin: ten more polls a round cost about 0.17%, so a cluster
whose replies vary can exceed it. The timerfd saves wake-ups, but the next file operation then wakes the runtime's monitor thread,
which polls every 20 us and takes the gain back.

A trial decryption takes 63 to 67 us instead of 71 to 86. The remaining profile is 40% scheduler and monitor thread, 27% inbox,
13% reading and verifying, and 12% sending.

| Peak resident KiB, three processes each | `GOGC=50` | The new rule |
| --- | --- | --- |
| One batch of 500 | 22,152 to 24,632 | 27,968 to 28,208 |
| Ten batches of 1,000 entries | 34,924 to 35,856 | 34,940 to 36,392 |
| Ten batches of 1,000 sealed records | 34,120 to 35,992 | 33,812 to 35,788 |

7016d3a reuses the points and the block's buffer, 63 KB a round; about 15 KB of garbage remain. `PlacePoints` takes 8 to 9 us instead of
14 to 15, the same for idle and writing members. That commit was not timed alone at 6,000 members.

## Slow rounds on one machine

Eight more runs on A at 9c029ec and its parent recorded when each block reached its authors. The host was busy (14 to 1,253 s of
virtual CPU wait a run), so they cannot compare the settings that they tried: `GOGC=300`, and `GOMAXPROCS` of 4 and 8.
In the quieter ones a usual block arrived 290 to 440 ms after the start of its round. The first four to ten blocks of the load mostly
arrived from 500 to 750 ms. That fits workers that wait for the deadline in the eight rounds after a late share, but was not traced.
One such round sets the p99 of a 30 s run. Collections in a process of 1,000 members lasted 40 to 190 ms.

## No gain

- `GOMAXPROCS=4` lowered the servers' scheduler from 0.30 to 0.17 cores on B, and the total only from 4.02 to 3.94, with 74355e2 included.
- At least eight ciphertexts per thread: 0.50 cores against 0.48 with 20 members.

## Not built

- A TLS record layer of our own would remove two of the copies in each direction, a part of 0.27 cores. That does not justify leaving crypto/tls.
- `SO_RCVLOWAT` on servers should matter only with a small MTU, which these runs do not have.

## The padded round

**Problem.** At 197942a, 6,000 members on a quiet 32-core EPYC machine with AVX2 had a p99 of 5.3 s and used every second round. A used
round cost the servers 9.5 core-seconds and the members 15. We guessed that processor time was the whole cause. The times of each round's stages
showed two faults of the send schedule that cost more latency than any function.

| Change | Gain by itself, from single runs |
| --- | --- |
| A late part goes to the worker that has the early part. In every round some members had returned to their preferred worker in between, and the other one waited | Settled rounds close after 75 to 170 ms instead of 410 |
| Early parts precede the current lead, not only its target. After a slow start they had been skipped, and with them the step that shortens the lead | The earliest members take their attempts about 15 ms before the round instead of 494 |
| AVX2 sum of two secret table products; a count proof has 21 | 35 to 20 us |
| The same for public scalars, once per signature of a certificate | 25 to 19 us |
| AVX2 bucket sum for 64 count proofs | 2.17 to 1.92 ms. We expected a factor of 2 |
| The AVX2 kernel adds four late parts to one 128-byte stripe at a time | About 50 to 35 us a submission, estimated from profiles |
| No copy of an undivided content; no roster reads for the decoy schedule | Not measured |

The first vector multiplication kept ten sums in registers. The compiler spilled them, and the bucket sum was slower than the library's,
2.5 against 2.0 ms. It now keeps one factor in registers and computes a column at a time. archsimd has no 512-bit or 52-bit widening multiplication.

**Result.** `meridian bench --duration 30s`, alternately, on that machine. The first figure is the warm-up run. Every entry was right.

| | edd0bbd, unpadded | e6be66f, padded |
| --- | --- | --- |
| p99, s | 1.76; 1.57, 1.57, 1.57 | 8.13; 2.10, 1.73, 1.90 |
| p99 without the first 10 s | 1.45; 1.39, 1.44, 1.45 | 8.00; 1.48, 1.57, 1.52 |
| Rounds without a block | 0; 0, 0, 0 | 12; 0, 0, 0 |
| Fewest participants | 6,000 in all | 5,319; 3,871, 6,000, 6,000 |
| Server cores | 5.03; 4.59, 4.78, 4.81 | 6.86; 9.63, 9.94, 9.82 |
| Member cores | 7.93; 6.09, 6.65, 6.43 | 9.27; 12.91, 13.35, 13.10 |

**The targets of 1.4 s and 5.5 server cores are missed there**; no quiet machine with AVX-512 was measured. The first padded run on each
new machine was far worse than later ones. We suspect the first touch of a virtual machine's memory, and did not confirm it.

A settled round closes at 165 ms and is certified at 300. The median member has the block at 400 ms, and the last at 520. Proving and
verifying counts, and then opening 6,000 blocks, use all cores in those times. A submission costs 195 us with AVX2 (early part 120, late
part 42, verdict 26), and 129 to 158 us with AVX-512 at a load average of 200. A member process takes 2.2% of a core and 31 MB. On a busy
machine a quarter of its time was trial decryption, and over 40% the Go scheduler and its monitor thread.

**Not built.** Precomputing the count proof would take an estimated 80 ms off a shared machine's round, and 0.3 ms off a real member's.
Its nonces would no longer depend on the count and the written values. Verifying ciphertexts during ordering would save a four-core replica
an estimated 2 ms. With 200 members, selection takes 4 ms, and combining, ordering and decryption 21 ms each.
