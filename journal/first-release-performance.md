# Performance of the first release

These figures are for unpadded rounds, up to commit edd0bbd.

Latency is the time from submission until the entry is saved and verified. [Benchmarking](../docs/benchmarking.md) defines the load and the fields.
Unless noted, a run has 6,000 members and 40 entries a second, and a figure is from one run. No run on this page that finished lost,
altered, duplicated or misordered an entry. A latency that names no commit is from 8dcd3cd.

| Machine | Hardware | Kernel |
| --- | --- | --- |
| A | 32 virtual cores of AMD EPYC family 25, 128 GiB, ext4 | AVX2 with VAES |
| B | 32 virtual cores of AMD EPYC family 26, 64 or 128 GiB, ext4 | AVX-512 with VAES |

Both share their hosts with other tenants. That moves CPU time by up to 20% between runs, and the p99 of a short run by about 0.2 s.

## One machine

Servers and members compete for the same cores, over loopback. Members run 1,000 to a process, and each does its own
verification. **Members that share a process run without packet shaping**, which adds latency and CPU time to a real member.

```sh
make build
bin/meridian bench --json --duration 600s
```

On B, p50 is 0.90 s, **p99 is 1.41 s** and the maximum is 2.46 s, with no void round in 601. That meets the target of 1.5 s.
The nine replicas use 3.85 cores and at most 1.1 GB each, and members use 6.3 cores. The target of 4 server cores is met on B, by less than
the variation between runs, and **missed** on A.

![Latency distribution](images/latency.svg)

| A, `--duration 60s --ordering-keys 256`, alternately | p99, s | Server cores | Member cores |
| --- | --- | --- | --- |
| Baseline, cf6f5ef | 1.67, 1.55, 1.56 | 5.87, 5.58, 5.39 | 10.3, 9.7, 9.7 |
| 8dcd3cd | 1.62, 1.59, 1.55 | 5.16, 4.98, 4.94 | 7.1, 6.8, 6.5 |

| Scenario on B | Flags | Result | Target |
| --- | --- | --- | --- |
| Replica 0 of every group killed | `--duration 60s --fault kill`, with `--fault-at` 15200ms and 15600ms | Block gaps 2.19 and 2.07 s; p99 1.70 and 2.55 s | 3 s and 4 s: met |
| The same, frozen | `--fault freeze` | Block gaps 1.90 and 1.98 s; p99 1.57 and 1.58 s | Met |
| Quorum frozen for 60 s | `--duration 190s --fault freeze --fault-target quorum --fault-at 10s --fault-duration 60s` | Block gap 62.1 s; backlog drained in 81 s; slowest entry 143 s | 65 s and 120 s: met |
| Ten times the peak | `--duration 15s --rate 400` | 78 entries/s from 10 to 60 s | 60/s: met |
| 3,000 members at once | `--duration 2s --burst-members 3000 --burst-at 0s` | 80 entries/s from 10 to 43 s | Met |
| [600 dishonest members](../docs/benchmarking.md#with-dishonest-members), `mixture`, at fe47b66 | `--duration 20s --seed 11 --external-members 600` | p99 1.65 s, against 1.68 s with honest members | +20%: met |
| Portable kernel, at fe47b66 | Built without `GOEXPERIMENT=simd` | The machine saturates, and the run does not finish | **Missed** on one machine |

A failover can cost one void round or one block with 4,000 participants. On a machine that other jobs saturate,
[its p99 can exceed 4 s](failover.md).

![Goodput under overload](images/overload.svg)

## Separate machines

Each server has a virtual machine with 4 cores of B's type. Unless noted, each member is a process, 200 to an 8-core machine. Traffic crosses
software tunnels that use the same cores, with an MTU of 60,000 bytes and BBR congestion control; CUBIC needs [a system setting](../docs/install.md).
The commands are those of [benchmarking](../docs/benchmarking.md#on-separate-machines).

| Setting | Load, commit | Result | Target |
| --- | --- | --- | --- |
| 3 x 3 replicas | 60 s | p50 0.94 s, p99 1.53 s; no void round; 4.0 server cores | 1.7 s: met |
| One aggregator killed | 60 s | p99 1.75 s; block gap 2.19 s; no void round | 4 s: met |
| 80 ms round trips between groups and to members | 60 s | p50 1.46 s, p99 2.21 s; no void round | 2.2 s: **missed**, by less than the [variation between clusters](separate-machines.md) |
| A quorum returns after a partition or a power loss, in the [26-machine fault run](../docs/fault-testing.md) | Four faults, ad6056a | A new block after 2.3 to 4.4 s | 5 s: met |
| The same, if nearly all members restart too; if a whole group first refetches its ledger over 80 ms | One each, ad6056a | 7.1 s; 8.2 s, from the start of the processes | **Missed** |
| 1,000 machines: 3 x 5 replicas, one aggregator killed | 9c0dbfc | p50 1.27 s, p99 1.91 s; no void round | Promises hold: met |
| 60,000 members, 600 to a process; 3 replicas and 30 workers per group | 40 s, ad46c3e | p50 1.54 s, p99 2.29 s; no void round; at least 55,742 participants | 2.5 s: met |
| | | 43.2 server cores, 1.06 times as many per member | 1.3 times: met |
| 400 entries/s, 3 x 384; 3 replicas and 12 workers per group with 8 cores each; 150 members to a process | 12 s, bb32c7d | p99 2.85 s within the allowance; no void round; 21.8 server cores | 3 s: met |
| Portable kernel; 3 replicas and 3 workers per group | 30 s, adae07b | p99 1.68 s; no void round; 22.3 server cores | Serves 6,000: met |
| 1 Gbit/s per server; 3 replicas and 3 workers per group | 25 s, adae07b | p50 1.33 s, p99 2.76 s; no void round; 4.7% more attempts | |
| The same with sends staggered over 200 ms | 25 s, adae07b | p50 1.35 s, p99 2.62 s; no void round; 3.7% more attempts | |
| 1 Gbit/s with 3 replicas alone | 913b962 | The links saturate: 56 of 74 rounds are void, and the run does not finish | |

## Roofline of a round

The first and third runs above. A measured end is the median over rounds, at the slowest server. The floors are calculated from 210 ms for
2,000 shares over bare TLS, 120 ms for their replies, and 40 ms for each message delay.

| Stage | Limiting work | Floor, ms | Measured end, ms | With 80 ms round trips: floor | Measured |
| --- | --- | ---: | ---: | ---: | ---: |
| Collect | 66 MB into each server; the deadline if a member is missing | 210 | 199 | 250 | 402 |
| Audit | One delay | 210 | 215 | 290 | 475 |
| Combine | One delay | 210 | 242 | 330 | 550 |
| Order | Four delays, two syncs | 210 | 263 | 490 | 729 |
| Decrypt, certify | Two delays, one sync | 210 | 277 | 570 | 820 |
| Release and verify | 67 MB out of each server, partly during ordering | 330 | 543 | 610 | 1,216 |

The last row's measurement is the p99 less 0.99 s, the wait for the next round.

## Soak

One hour of `meridian dev --members 24` with `--swarm-members` on B, with 40 entries a second over HTTP and a sample every two minutes.
Ranges are those of the largest process, from the sixth minute on. No entry was saved twice.

| Members, commit | Replica: MB; goroutines; descriptors | Member: the same | Rounds and entries |
| --- | --- | --- | --- |
| 600, fe47b66 | 124 to 153; 427 to 429; 429 | 27 rising to 30; 20 or 21; 22 to 24 | No void round. All 144,136 entries saved |
| 6,000, f98893d, while other jobs saturated the machine | 1,207 to 1,899; 4,692 to 5,740; 4,702 to 5,726, without a trend | 29 to 32; 20 to 25; 22 to 25 | 878 void rounds. Of 144,111 entries, 1,665 of the busiest member were still queued at the end |

## One submission

```sh
GOEXPERIMENT=simd go test ./internal/crypto/dpf -run '^$' -bench 'Add|Kernel|AESLimit|Generate' -benchtime 400ms -cpu 1
```

| Median, microseconds | A, AVX2 | A, portable | B, AVX-512, load average 6 to 10 |
| --- | ---: | ---: | ---: |
| AES rounds alone | 44.7 (21 GB/s) | | 22.6 (41 GB/s) |
| Expansion kernel | 63.6 (70% of the limit) | 360 | 28.8 (78% of the limit) |
| Audit and accumulation, 2 x 181 | 86 | 298 | 50 |
| The same, 3 x 384 | 244 | 904 | 132 |
| The same, plain 1 x 32,000 with W = 1 | 6,700 | 30,900 | 3,400 |

These figures are from before commit f000134. The targets are 60 us for audit and accumulation on a core with an AES limit of 36 GB/s, and a kernel at 70% of the limit.
B meets both, with a mean of 54.5 us. With all its cores busy, audit and accumulation take 81 to 86 us
([journal](kernel.md)).

### Other systems

CPU milliseconds per audited 1 KB write at one server, and in parentheses the kilobytes that a client uploads. The other systems'
figures are their best runs on a core of B's type; Meridian's are means on the slower A. **They all upload less than Meridian**,
at small tables and by a factor of more than 20 at the plain one. Their trust assumptions differ too.

| System | 128 rows | 1,024 rows | 32,000 rows |
| --- | ---: | ---: | ---: |
| Meridian | 0.092 (99), with 362 cells | 0.27 (208), with 1,152 cells | 6.7 (3,172) |
| Blinder, CPU (cryptobiu/MPCAnonymousBloging, `17bc823`) | 0.24 (8) | 0.53 (19) | 29 (102) |
| Riposte, two servers (johnyun8931/RiposteLinear, `eabdc2d`) | 0.47 (11) | 1.6 (28) | 31 (145) |
| Express (SabaEskandarian/Express, `3c06848`) | 2.0 (7) | 18 (7) | 500 (7) |

## Parameters

### Table

Flags: `--projection-count`, `--cell-count`, `--write-count` (W). Machine B at fe47b66, `--seed 11`. The load lasts 20 s, or 6 s with
W = 1. Below W = 8 the busiest member's queue grows for as long as the load does.

| Table | p99, s: W = 1 | 4 | 8 | Server cores: W = 1 | 4 | 8 | Upload per round, KB: W = 1 | 4 | 8 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| **2 x 181** (default, W = 8) | 21.6 | 4.53 | **1.68** | 3.8 | 4.1 | **4.4** | 44 | 67 | **99** |
| 3 x 64 | 21.6 | 4.51 | 1.55 | 2.7 | 3.2 | 3.5 | 31 | 66 | 113 |
| 3 x 128 | 21.6 | 4.44 | 1.58 | 3.7 | 3.9 | 4.5 | 50 | 85 | 132 |
| Plain 1 x 32,000, **30 members**, 10 entries/s for 10 s | 18.8 | 1.89 | 2.30 | 4.5 | 4.4 | 4.4 | 3,172 | 3,184 | 3,200 |
| 2 x 181 with that load | | | 1.26 | | | 0.5 | | | 99 |

Quiet members post less than once in 4 s, and their target under jamming is 10 s.

| Table, W = 8 | 60 jammers for 12 s: quiet p99, s | p99 of all, s | 400 entries/s for 3 s: saved within 12 s |
| --- | ---: | ---: | ---: |
| **2 x 181** | 4.82 | 15.7 | 857 |
| 3 x 64 | 4.76 | 53.6 | 525 |
| 3 x 128 | 4.11 | 22.6 | 658 |

The default wins on upload, jamming and overload. Jamming lowers the allowance, so busy members queue for as long as it lasts.

### Timing

| Round duration, B at fe47b66 | p50, s | p99, s | Server cores |
| --- | ---: | ---: | ---: |
| **1 s** | 0.98 | 1.68 | 4.4 |
| 500 ms | 0.59 | 0.94 | 7.4 |
| 250 ms | The run does not finish | | |

Bandwidth is inversely proportional to the round duration. [The journal](timing.md) compares send windows, deadlines and release offsets.

## Sizing

A member's traffic with the default table is measured, without TLS and TCP overhead. **Everything else in this section is calculated.**

| Peak entries/s | Table, capacity | Member's upload | Member's download | Both, in 30 days |
| --- | --- | ---: | ---: | ---: |
| 40 | 2 x 181, 80 | 98.5 KB/s | 98.2 KB/s | 0.5 TB |
| 400 | 3 x 384, 800 | 208 KB/s | 953 KB/s | 3.0 TB |

A group carries a third of that traffic. On A's cores it spends 0.27 ms per member and round, and an estimated 1.15 ms with the large table.
The machines below have 10 Gbit/s links and 8 GiB, and need at most about 150 ms of all their cores per round.

| Members | Entries/s | Machines per group | Mean busy cores per group | Mean Gbit/s per group, in and out |
| ---: | ---: | --- | ---: | ---: |
| 6,000 | 40 | 3 replicas, 4 cores each | 1.6 | 1.6, 1.6 |
| 60,000 | 40 | 3 replicas and 30 workers, 4 cores each | 16 | 16, 16 |
| 6,000 | 400 | 3 replicas and 12 workers, 8 cores each | 7 | 3.3, 15 |
| 60,000 | 400 | 3 replicas and 120 workers, 8 cores each | 69 | 33, 152 |

Size links for the burst at the start of a round. The shares of 2,000 members take 53 ms at 10 Gbit/s, and 525 ms at 1 Gbit/s,
which is past `submission_deadline`. Give a worker with a 1 Gbit/s link at most 750 members at the default table:
from about 850, the burst lost packets.

A replica stores 632 bytes per block and 1,058 per full entry. A member that keeps the whole ledger adds 4% for its index.
Workers store nothing. The table includes 2.5 decoys a second, which are 83 GB a year.

| Mean load | One year | Ten years |
| --- | ---: | ---: |
| Idle | 103 GB | 1.0 TB |
| 400,000 entries a day | 258 GB | 2.6 TB |
| 40 entries/s | 1.4 TB | 14 TB |
| 400 entries/s | 13 TB | 135 TB |
