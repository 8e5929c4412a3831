# Performance of the third release

The manual had these figures until [protocol 4 ran on separate machines](reference-network.md). A run has 6,000 members and 40 entries a second, unless noted.

## Separate machines

These figures are those of the third release, commit 359ac9d, and of commits shortly before it. Its tables had 136 attempts instead of 160, and it did not order records without a key.
Entries are public unless noted.

Each server is a virtual machine with 4 AMD EPYC cores and AVX-512. Each member is a process with packet shaping, 200 to an 8-core machine.
Traffic crosses software tunnels that take about half of a server's processor time, with an MTU of 60,000 bytes.
Other tenants took up to half a core of a server. Each figure is one run, at commit 4649b9a.

The **reference network** has 3 x 5 replicas on 1 Gbit/s. Two thirds of the members are near, at a round trip of 30 ms. The others are far,
at 250 ms with 0.5% loss. The **LAN** has 3 x 3 replicas and no added delay or cap. A **cut** silently disconnects each group's aggregator.

| Setting | Load, s | p99, s | Target, s |
| --- | ---: | --- | --- |
| Reference, cut for 60 s | 120 | **2.46, 2.43, 2.43**; maximum 6.4 | 3.0; maximum 8: met |
| LAN, cut for 60 s | 120 | **2.37, 2.28, 3.25** | 2.0: **missed** |
| Reference. The ten busiest authors post sealed records over HTTP | 60 | 2.35; near 2.03; far 2.41; those records 2.40 | 2.5, 2.0, 3.0, 3.0: **near is missed** |
| The same, with one ordering key for each of them | 60 | Those records 3.69; the busiest author's 3.26 | 3.0: **missed** |
| Reference. 600 members send bad proofs | 45 | 2.37, with no void round | 20% more: met |
| LAN | 60 | 1.75 | 1.5: **missed** |
| 3 x 3, with 80 ms between groups and to members | 60 | 2.47 | 2.2: **missed** |
| 60,000 members and 20 more workers per group, without delays. 250 members share a process, so they have no packet shaping | 60 | 2.40 | 2.5: met |

A void round delays about 1% of a run's entries by 2 s. The third LAN run had one at the cut and one at the aggregators' return.
On the same LAN, release 1436264 had a p99 of 4.70 s, a maximum of 51 s and 25 rounds without a block, with a cut for 30 of 60 s.
With an earlier build, 600 members that sent stale, overdue or partial submissions did not slow the rounds, and a p99 of 2.43 s.

## Overload and long outages

| Fault | Result | Target |
| --- | --- | --- |
| Reference; the far members are cut off for 60 s | Near members' p99 is 2.13 s, and 2.45 s in the worst 10 s. The last entry is saved 115 s after the return | 2.5 s and 120 s: met |
| LAN with a cut, and then four busy loops on every server for 5 s | Three void rounds, and none afterwards. The p99 of 60 s is 13.1 s | 3 s and 15 s: met |
| 3 x 5 without delays; one group has no quorum for 60 s | The backlog is saved 117 s after the return | 120 s: met |
| Reference; 400 entries a second for 30 s | None is saved in the first 10 s; 62 a second in the first minute, and 71 in the first two. The last is saved after 277 s | 60 a second: met from one minute on |
| 3 x 3 on a declared 1 Gbit/s, with a cut for 30 s. The links then carry about 80% of the need | At most 2.5 s before the cut. During it, blocks are up to 6 s apart, but only 60 entries are saved. The p99 of 60 s is 98 s | 4 s: met only without the cut |

## Roofline

| Stage of the first row | Limiting work | Floor of its end, ms | Measured end, ms |
| --- | --- | ---: | ---: |
| Collect | `send_window` and `release_interval` | 70 | 76 |
| Audit, select decoys, combine | About seven message delays | 80 | 218 |
| Order, decrypt, certify | Six delays, three syncs | 90 | 295 |
| Deliver and verify | 69 MB out of each server, or 85 MB during the cut, from the candidate on | 630 or 760 | 1,020 |

Floors are calculated. The measurements are medians over the rounds of one traced run with a cut; the last is each round's p99 among near members.
