# When early parts leave

## Problem

With 6,000 members on one 32-core machine, workers released a block about 310 ms into its round, yet the p99 was 1.63 s at best.
We sorted a profile of all processes by the phase of the round. Verifying the block takes the members about 4 core-seconds.
At 500 ms, members began to prepare their next early parts, which filled the processors. The last verifications then ran as late as 900 ms.

All figures are from `meridian bench` on quiet AMD EPYC virtual machines of family 25, model 1, which have AVX2 but no AVX-512.

## Options

These runs had 15 s of load. The spread is the usual time from the first to the last author's verification of a block, after start-up.

| Option | Spread, ms | p99, s | With 8 busy loops |
| --- | --- | --- | --- |
| Early parts over 45% of a round | About 420 | 1.65; 2.26 under the profiler; 9.44 as a new machine's first run | 2.18 |
| **Over 35%** | About 220 | 1.58, 2.32; 1.55 as a first run | 1.67 |
| Over 30% | About 220 | 1.51, 1.58, 1.82 | 2.08 |
| 45% and `GOGC=600` | About 450 | 1.76 | |
| 45% and 200 members per process | About 400 | 2.17 | |
| 45% and `GOMAXPROCS=8` | About 400 | 1.65 | |

We had guessed that the members' garbage collections set the p99. They did not.

We chose 35%, because 30% gains nothing more and leaves a slow link less time. A member that has seen a queue now sends its early parts 320 to 390 ms
ahead instead of 400 to 490. A small roster's take 160 ms on 10 Mbit/s; slow links were not measured again. A worker whose link needs a longer spread still gets it.
Sending once the block is verified would be exact, but would make the time of a packet depend on the member's load.

## Result

The versions alternated on one machine, with `--duration 20s`. No entry was lost, duplicated, altered or misordered.

| Version | p99, s | Server cores | Member cores | p99 with 8 busy loops, s |
| --- | --- | --- | --- | --- |
| 3dc877f | 1.47, 1.45, 1.52 | 8.4 | 12.6 to 12.9 | 1.55, 1.50, 2.05 |
| 1436264 | 1.60, 1.86, 1.56 | 8.8 to 9.3 | 11.7 to 12.6 | 2.49, 2.57, 4.80 |
| edd0bbd, unpadded | 1.58, 1.61, 1.59 | 4.5 | 5.9 to 6.0 | |
| The [baseline](baseline.md), unpadded | 1.60, 1.52, 1.46 | 4.8 to 5.3 | 8.3 to 9.0 | |

The target of 2.5 s with 8 busy cores is met, and **that of 1.45 s is missed**. The 6.5 server cores with AVX-512 were not measured.
A warm-up run of 3dc877f came first, on the new machine. It had 4.44 s, and 1.52 s after its first 10 s.
Members changed workers 52 to 564 times in each of the six runs, without any fault. That was not traced.

## A server's time

`BenchmarkCollection/writes-and-decoys` took 149, 151 and 172 us on that machine, against 196, 191 and 230 us at 1436264.
One run on an overloaded machine with AVX-512 took 104 us. The target is 130 us.

| Change | Result |
| --- | --- |
| After a frame, a reader checks for input before it queues for its slot again | Kept. It saves two goroutine switches per frame on a saturated server; not timed |
| AVX-512: two key schedules at once | About 2 us less in three of four busy runs, which is 0.5% of a server's time per member. Not kept |
