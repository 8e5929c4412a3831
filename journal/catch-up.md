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
