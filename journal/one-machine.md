# 6,000 members on one machine

## Problem

The targets are a p99 of 1.5 s, and 4 cores for all nine replicas. The [baseline](baseline.md) had 1.69 s and 4.8 cores.
Machines A and B are those of [performance.md](../docs/performance.md).

## Changes

Single runs on the busy machine B.

**Pruning in lockstep.** One run stalled for 78 s. All 6,000 stores deleted and created files at the same height, and ext4's
`recently_deleted` scan for a free inode took 17% of all CPU time. 11bdd40 creates fewer files, and 22d04be takes housekeeping
off the path to a verified block. The two were not timed separately.

**Certificates.** Every member checks six signatures a round.

| Six checks | us |
| --- | ---: |
| `crypto/ed25519` | 315 |
| ed25519consensus, batch | 228 |
| curve25519-voi | 195 |
| **curve25519-voi, expanded keys (484b208)** | 166 |
| curve25519-voi, batch, which allocates | 147 |

With both changes p99 was 1.51 to 1.57 s. Members took 9 cores and servers 4.8: DPF 1.8, fan-out 0.9, TLS reads 0.7 and the
scheduler 0.65. Collection ended at 170 ms and certification at 226 ms, and members needed about 230 ms more.

**No effect beyond noise:** `GOMAXPROCS=8`, cubic congestion control, transparent huge pages, `GOGC=400`, `gcshrinkstackoff`,
and on A an earlier release or a wider send window ([timing.md](timing.md)).

**Standby dials (9070e02), on A.** Killing one replica per group closes 12,000 connections at once, and the handshakes of
their replacements competed with collection. Members now spread those dials over eight rounds. The price is up to seven more
rounds without a standby, in which a second failure in the group makes the member miss rounds.

| `--fault kill --fault-at 8s` | Load, s | Void rounds | Block gap, s | p99, s |
| --- | ---: | ---: | ---: | ---: |
| Dials in one round | 25 | 2 | 3.31 | 4.50 |
| The same, 6860eda | 60 | | 2.90 | 4.52 |
| **Spread** | 25 | 0 | 3.09 | 2.31 |
| **Spread** | 60 | 0 | 1.34 | 1.82 |
| Paired: one round, bb32c7d | 25 | 2 | 2.79 | 5.03 |
| Paired: **spread**, 9070e02 | 25 | 0 | 1.23 | 1.67 |

With spread dials the smallest block had 3,990 to 5,664 participants, against 6,000 in the paired run with void rounds.
The gap of 3.09 s misses the target of 3 s; [failover.md](failover.md) traces it. Catch-up connections are not spread.

## Result

On A, a9dbd54 ran for ten minutes with a p99 of 1,468 ms, no void round, 46 collisions in 23,976 entries and 5.1 server cores.
Runs of 20 s at 9ee8772 had 1,581 to 1,622 ms. Warm-up is the likely difference, but the commit and the virtual machine differed too.

The CPU target is missed. A has no AVX-512: audit and accumulation alone take 18,000 x 92 us, or 1.65 cores.
B has it and misses the target as well.

## Failures

- **Freezing all three aggregators** left one block with 4,000 participants, and the slowest entry took 11.2 s. See [failover.md](failover.md).
- **The portable build** did not finish start-up in 100 s, nor in 50 s with `submission_deadline` at 800 ms,
  nor in 45 s with `GOMAXPROCS=4 GOGC=400`. Its mean of 431 us
  on one core predicts only 7.8 cores, but the machine was saturated. It allocates 741 KB per share, or 13 GB a second.
- **400 entries a second** saturated A: collection ended at 673 ms, certification at 1,089 ms and release at 1,231 ms. Members
  download 5.6 GB a round. The run's timeout of 100 s was a mistake, since the busiest author alone needs 54 rounds to drain,
  and left no latencies. A load of 4 s at 6860eda had 4 void rounds and a p99 of 10.5 s within the allowance.
  With 300 members the same table has a p99 of 1.68 s within the allowance.

## The portable kernel

No variant served 6,000 members with rounds of 1 s on A, so none was adopted. Cores are from CPU profiles of 4 s.

| Variant | Start-up | Server cores: all | Kernel | Allocation | Handshakes |
| --- | --- | ---: | ---: | ---: | ---: |
| Member connection timeout of 20 s | Not in 32 s | 22.4 | 14.7 | 8.4 | 0.2 |
| Timeout doubles per failure, up to 10 s; servers with `GOGC=400 GOMAXPROCS=8` | 8.0 s | 15.9 | 7.2 | 3.8 | 5.7 |
| Timeout of 20 s; servers with `GOGC=400 GOMAXPROCS=4` | 10.7 s | 14.5 | 10.7 | 5.0 | |

None finished a load of 10 s within 32 s of its start, nor the last one a load of 8 s within 55 s. Allocation takes about half
as much time as the kernel, which calls it. With a short timeout, handshakes go on after start-up and add to the overload.

The unmodified build with `GOGC=400 GOMAXPROCS=4` and rounds of 2 s saved all 353 entries, with 8 void rounds and a p99 of 25 s.
With rounds of 4 s and 15 entries a second it saved all 193, with 2 void rounds and a p99 of 26 s. That run averaged only 8.4 cores,
so mean CPU load is not the only cause. The other causes were not traced.

## Not tried at that point

[processor-time.md](processor-time.md), [portable-kernel.md](portable-kernel.md) and [failover.md](failover.md) continue from here.

[processor-time.md](processor-time.md) has later results for the garbage, the fan-out and curve25519-voi.

- Less garbage per member and round: `PlacePoints` allocates 20 KB, and `Block.UnmarshalBinary` 43 KB.
- Dropping unexpanded shares when a worker is overloaded.
- Fan-out without a goroutine per write; other accumulator counts and batch sizes; fewer cursor syncs.
- curve25519-voi in `internal/crypto/envelope`. At 400 entries a second, 141 ms passed between the decision and the block's signature.

## Repetition at 8dcd3cd

Alternating with f98893d on machine A, p99 was 1.47, 1.45 and 1.57 s against 1.67, 1.45 and 1.50 s. Members used 6.2 to 6.4 cores against 6.0, 6.1 and, in a disturbed run, 6.8.
So the logged pacing state and the second loop probably cost a member about 4%. On another machine of that type, the p99 equalled the baseline's; an earlier comparison had shown
1.48 against 1.65 s. Only the savings in processor time are established. On B the replicas used 3.85 cores against 4.04 before, with no change that aimed at it.

A soak with 6,000 members shared its machine with other clusters, one of the same size, and 878 of 3,631 rounds were void. Only 2 of them fell in its last 17 minutes.
The ledger then lacked 1,665 entries. After a restart and 8 more blocks the busiest member had 1,609 queued and the others none, and that queue fell by 8 a round for the 90 s that we observed.
