# Catching up with padded blocks

## Problem

A day of padded blocks is 11.7 GB. Fetched in order from one replica, it keeps a member from writing for minutes. On a lossy link one
Reno-like connection carries about 100 KB/s, less than the chain grows.

## Design

The tip skips to any certified header of the known configuration, or else to a checkpoint. The gap is then filled in ascending order.

| Option | Result |
| --- | --- |
| A store with holes | Every reader, the index and recovery would handle holes. Not built |
| A store without holes; live blocks are verified, dropped and fetched again | Chosen. It fetches about 0.3% more, but a new record's receipt waits for the gap |
| Fetch as fast as the inbox scans | The rate would show what the member receives. Not built |
| A fixed rate from up to 8 replicas, with hedged requests instead of short timeouts | Chosen |

## Measurements

`BenchmarkCatchUp` in `test/largeledger`: 87,000 blocks, 200 members, loopback, replicas' ledgers in memory. One entry in 100 is a record for the
member. It was pinned to four cores of a machine with a load average of 115 to 370, and used about 2.1.

| Stage | Run 1 | Run 2 |
| --- | --- | --- |
| A sealed record is accepted | 2.4 s | 1.8 s |
| It is certified | not measured | 6.9 s |
| The gap is closed | 262 s | 259 s |
| The gap is scanned | not measured | 452 s, with 970 s of processor time in all |
| Peak memory | 49.9 MB | 55.8 MB, in the first seconds |

The scan misses five minutes here. Four idle cores would need at least 243 s, which is not measured. At a load average of 55 the member
still used only 2.4 cores, so the serial parts of the scan probably limit it too.

The first version peaked at 70 MB. Blocks now stay in their frame, two buffers are smaller, and the collector runs at 15% during catch-up; these
were measured only together. After run 2, that setting also applies to a process's first five seconds.

At 250 ms, 0.5% loss each way and MTU 1,500, with BBR, one run was writable within 10 s and closed a gap of 627 blocks within 21 s.

## The scan

A profile of the member showed its scan waiting for the collector: five readers each allocated every block, on a heap with 15% headroom. The entry index and the
outbox now read summaries without copying payloads. Each row is then one run of 20,000 blocks of 136 entries, on an idle machine. A day in 300 s needs 69 s.

| Processors | Collector's headroom | Scanned, s | Processor time, s | Peak, MB |
| --- | --- | --- | --- | --- |
| 4 | 15% | 117 | 301 | 43 |
| 4 | 50% | 87 | 245 | 42 |
| 4 | 100% | 78 | 224 | 49 |
| 8 | 15% | 82 | 315 | 39 |
| 8 | 50% | **60** | 251 | 42 |

The last row was chosen, and the special setting is gone. The fetch took 55 s in each, at 56 MiB/s instead of 48. Four cores still miss the target: trial decryption takes 7 ms a block, 5 of them
in X25519. A vector ladder might halve that, but would replace a library's primitive by our own, and was not built.

The whole day was run once with that row's settings, on a machine with a load average of 50 to 165: fetched in 235 s and scanned in 479 s, with 1,008 s of processor time
and a peak of 97 MB. It has not been run on an idle machine.

## At the world load

One run of `BenchmarkCatchUp` with 3,600 blocks of 400 entries, on four cores that the nine replicas shared: fetched in 51 s and scanned in 95 s, with 76 s of processor time, or 52 µs an entry.
A day has 55 million entries, so that extrapolates to an hour. It is the longest of the [command times](../docs/command-times.md#at-the-world-load), and is not fixed.

The member used 0.8 cores on average, so X25519 was not the limit here. The likely one, not yet profiled, is the scan's batch of 2,048 entries: six such blocks
leave two of its eight workers idle, and each batch ends with a serial commit. Larger batches during catch-up, or opening the next one during that commit, should be tried first.
A sealed record that was posted at the start was certified only after the fetch. Whether it had to wait was not investigated.
