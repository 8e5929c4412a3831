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
