# Send window, deadline, release and round duration

## Problem

Each offset trades latency against slack for slow members and servers.

Machine B, `--members 300 --duration 30s`. Two runs of the defaults show the noise.

| Setting | p50, ms | p99, ms | Server cores |
| --- | ---: | ---: | ---: |
| **Defaults** | 828, 877 | 1,398, 1,544 | 0.95, 0.90 |
| `--round-duration 500ms` | 453 | 745 | 1.42 |
| `--round-duration 250ms` (3 void rounds) | 322 | 962 | 2.21 |
| `--send-window 200ms` | 927 | 1,568 | 0.99 |
| `--release-offset 150ms` | 743 | 1,396 | 0.94 |
| `--release-offset 400ms` | 965 | 1,680 | 0.96 |
| 30 dishonest members, `--submission-deadline 250ms` | 945 | 1,634 | 1.12 |
| The same, **400ms** | 1,015 | 1,685 | 1.22 |
| The same, 600ms | 1,203 | 1,881 | 1.35 |

The two runs of the defaults differed by 49 ms at p50 and 146 ms at p99,
so only p50 separates the options. These are runs of 12 s with 6,000 members on machine A, at 9ee8772:

| Setting | p50, ms | p99, ms | End of collect | Certify | Release |
| --- | ---: | ---: | ---: | ---: | ---: |
| Defaults, with a profiler running briefly | 1,047 | 1,611 | 340 | 398 | 464 |
| `send_window` 200 ms | 979 | 1,593 | 318 | 361 | 394 |
| `release_offset` 150 ms, `release_interval` 25 ms | 1,061 | 1,642 | 297 | 408 | 448 |
| 600 dishonest members | 1,129 | 1,650 | 401 | 454 | 524 |

Three more runs of the defaults, of 20 s, had a p50 of 946 to 974 ms and a p99 of 1,581 to 1,622 ms.

## Choices

No default changed.

- **Synchronized sends, within 20 ms.** Staggering over 200 ms gains nothing where the CPU limits collection, and adds 50 to 100 ms
  to p50 where it does not.
- **Release from 250 ms.** 150 ms gains about 110 ms of p50 with 300 members, and nothing with 6,000, whose block is not certified by then.
  A block that misses the first release instant shows more about its processing time. 400 ms costs about 110 ms.
- **Deadline at 400 ms.** It only matters when a share is missing. With 30 dishonest members of 300, 250 ms gains 70 ms of p50 and
  600 ms costs 190 ms. But collecting from 6,000 honest members already takes 300 ms on A.
- **Rounds of 1 s.** 500 ms halves the latency of 300 members, for 1.5 times the server CPU time and twice the bandwidth. 250 ms voided three
  rounds in 30 s on the busy machine, and had a worse p99 than 500 ms. With 6,000 members on A, a round's work takes about 500 ms.

On 1 Gbit/s links with 1,000 members a server, staggering over 200 ms moved p99 from 2.76 to 2.62 s and p50 from 1.33 to 1.35 s, one run each. Both lost
packets: workers with over 850 members got their last shares after a retransmission timeout. An earlier build had 1.98 s on another cluster, and we did not trace the
difference. [Summaries now leave before payloads](separate-machines.md).
