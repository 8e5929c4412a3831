# Where the time goes

## Problem

`meridian bench` reported a p99 near 2 s while a port saved one record a second. Its entries were public, skipped HTTP, and came from members
that share a process and open no records. Its percentiles covered only saved entries, so the worse a backlog, the fewer of its records counted.
And to learn which phase was slow, somebody had to trace a run and analyze the logs by hand.

These figures of commit b02b658 showed it. Each is one run.

| Run | Result |
| --- | --- |
| A port posts DCSA events to customs, the carrier and varying shippers, 4 or 10 a second for 60 s, on loopback | 89 saved after 90 s at either rate. With a key per container, 4 a second had a p99 of 1.3 s |
| 10,000 such events to 1,000 sets of recipients | 117 in 120 s, which extrapolates to almost three hours |
| The reference network, 6,000 member processes, noisy hosts | Public entries: p99 3.1 s near and 4.4 s far, against limits of 1.6 and 1.8 s. The ten busiest authors' sealed records: 63.7 s, and only 494 of 729 saved |
| Phases of that run at 90%, in ms | Collect 293, audit 380, pad 434, combine 508, order 602, certify 686, deliver 1,291 near and 1,193 far. The last far member took 3,508 |
| Its servers | 25 to 58% computing and 10 to 16% stolen. The server with the most stolen time certified last in 39 of 60 rounds. Far members changed workers 49,565 times |
| One machine with 32 Xeon threads | Saturated: a p99 of 137 s at 6 entries a second. With 32 EPYC threads, 2.0 to 4.4 s on 25 to 27 cores |
| 2,500 members on 14% fewer cores than they need | Goodput fell from 40 to 9.5 a second |
| A member's processor time per round, on Xeon | 2.9 ms in the benchmark, and 34.9 ms as `meridian member`, of which trial decryption took 22.9 |

## What the benchmark now does

| Decision | Rejected, and why |
| --- | --- |
| The ten busiest authors, customs, the carrier and two shippers are real members | All 300 shippers as processes would take 9 cores. Their inboxes are like those of the two |
| Shippers are uniform | With Zipf, most records would share few sets of recipients, which is the easy case for packing |
| A queued entry counts with its wait so far | Leaving it out flatters exactly the runs that fail |
| A stalled run ends at a block that all processes derive | Each process's own timer raced with the next block: 73 of 400 members were reported as lagging |
| A real member's client follows the blocks only after the load | The member would encode every block as JSON, and that would count as its processor time |
| A server reports each stage to an observer, which only the benchmark sets | The histograms of the metrics cannot pair servers within a round |
| A thread samples after each stage and ten times a round, and subtracts its own time | Reading `/proc` in the observer would add about a millisecond to every stage. The thread takes 0.11 cores for nine servers |
| "Sending" is time in the kernel, with the interface's bytes beside it | A socket's busy time needs one call per connection |

Members are timed only in the benchmark's own processes, and by public state. No production path records anything new.

The limit counts only what no design with this round duration and these message sizes avoids. It leaves out the DPF and the curve arithmetic,
because most of that can be done ahead of the round. It is a bound on latency, and says nothing about how many cores the load needs.

## Baseline

Commit d01065b, which has the protocol and the writer of b02b658. `meridian bench --duration 30s --drain-timeout 12s` on an otherwise idle virtual
machine with 32 EPYC threads and AVX2. The two loads alternated. The first two runs had a noisy host.

| Load | p50, s | p99, s | Queued at the end | Void rounds | Changes of worker | Server and member cores |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| Default | 2.54 | 72.3 | 84 of 1,158 | 4 | 1,263 | 7.5, 16.3 |
| Default | | | Stopped after 170 s | | | |
| Default | 2.05 | 64.4 | 66 of 1,191 | 0 | 7,400 | 9.7, 18.4 |
| `--api-members 0` | 8.12 | 70.4 | 537 of 1,206 | 11 | 10,632 | 9.9, 20.0 |
| `--api-members 0` | 1.17 | 2.48 | 0 | 0 | 423 | 9.1, 16.1 |
| `--api-members 0` | 1.09 | 3.90 | 0 | 1 | 501 | 8.7, 15.5 |

**The limit is 0.54 s for the p50 and 1.04 s for the p99.** The latter is 990 ms until the next round, 20 ms of send window, 1 ms for three syncs,
11 ms to send 1.09 GB over loopback with 32 cores at 3.1 GB/s, and 21 ms to hash it at 1.6 GB/s.

The best run, with a p99 of 2.48 s. Times are milliseconds from the start of the round, and threads are running plus runnable.

| Phase | Half | 90% | Last | Worst | Computing, sending, stolen, disk, waiting, % | Server threads | Member threads | Why the last was last, of 30 rounds |
| --- | ---: | ---: | ---: | ---: | --- | --- | --- | --- |
| Collect | 199 | 208 | 208 | 491 | 68, 14, 0, 0, 18 | 8.5 + 110 | 15.7 + 68 | Run queue 30 |
| Audit | 211 | 213 | 213 | 501 | 39, 14, 0, 0, 48 | 10.1 + 24 | 7.8 + 49 | Late start 19, run queue 10 |
| Select | 217 | 217 | 217 | 510 | 43, 14, 0, 0, 43 | 12.6 + 30 | 8.4 + 55 | Late start 17, run queue 7 |
| Combine | 235 | 238 | 238 | 534 | 47, 17, 0, 0, 36 | 15.2 + 39 | 8.8 + 60 | Run queue 15, waiting 10 |
| Order | 317 | 334 | 334 | 745 | 64, 23, 0, 0, 13 | 15.8 + 99 | 11.6 + 85 | Run queue 20, late start 10 |
| Decrypt | 342 | 389 | 389 | 897 | 72, 16, 0, 0, 12 | 13.1 + 86 | 16.2 + 106 | Run queue 19, late start 11 |
| Certify | 345 | 390 | 390 | 823 | 71, 22, 0, 0, 8 | 8.9 + 39 | 18.8 + 97 | Late start 27, run queue 3 |
| Release | 374 | 413 | 413 | 1,010 | 75, 20, 0, 0, 5 | 7.4 + 58 | 20.1 + 108 | Run queue 19, late start 11 |
| Deliver | 524 | 709 | 888 | 3,020 | 75, 15, 0, 0, 10 | 5.6 + 70 | 22.5 + 79 | Run queue 30 |

| Entries, ms | Until their round | Until the certificate | Until the author has it |
| --- | ---: | ---: | ---: |
| That run: typical | 615 | 392 | 164 |
| That run: slowest 1% | 1,293 | 698 | 571 |
| The third default run: typical | 691 | 905 | 250 |
| The third default run: slowest 1% of those saved during the load, all of them sealed | 22,366 | 366 | 138 |

1. The busiest authors' records wait in their own outbox. Nothing in the round matters to the headline until that ends.
2. The machine computes, and hardly waits. The members take 2.6 ms each per round, and 22 cores while blocks arrive.
3. The critical path shares the cores with work that could wait. Ordering is a few messages, and takes 96 ms while the content goes out at 65 Gbit/s.
4. At 25 of 32 cores there is no slack, and one run in three collapses.

## After records flow at the full allowance

Commit 9e89556 also has the new election, and the first savings of processor time, but still the stride. The default load for 25 s, on the same kind of machine.

| Run | p50, s | p99, s | Sealed p99, s | Inbox p99, s | Collect, certify and deliver at 90%, ms | Server and member cores |
| --- | ---: | ---: | ---: | ---: | --- | --- |
| 1 | 1.11 | 3.11 | 2.59 | 3.43 | 136, 313, 504 | 7.6, 13.9 |
| 2; 79 entries stayed queued | 2.69 | 61.4 | 8.72 | 12.1 | 745, 1,728, 2,225 | 10.6, 18.3 |
| 3 | 1.25 | 2.95 | 2.52 | 3.83 | 216, 465, 565 | 9.1, 16.4 |

Sealed records are no longer the tail. The slowest 1% of runs 1 and 3 were mostly public entries that waited 5 to 7 s for their only attempt.

**Wrong guess: too many threads.** With 200 to 300 threads runnable on 32 cores, `GOMAXPROCS=6` for every process looked promising. Alternating with the runs above, it gave a p99 of
2.68 s, no end within 110 s, and 52.8 s. Collect took 397 and 468 ms, and no processor time was saved. Six threads cannot serve a process of 1,000 members in a burst.

## With named rounds, on a noisy host

Commit 41fdd45, for 30 s. Runs with 1,000 and with 200 members per process alternated. The first two, during which the cores waited for the host about a quarter of the time, did not end in 150 s.

| Members per process | Stolen, % | Skipped rounds | p50, s | p99, s | A typical entry: until its round, the certificate, the author, ms | Collect, certify and deliver at 90%, ms | Server and member cores |
| ---: | --- | --- | ---: | ---: | --- | --- | --- |
| 1,000 | 9 to 16 | 17 of 38 | 6.88 | 11.5 | 6,676, 331, 222 | 80, 416, 616 | 5.7, 10.3 |
| 1,000 | 8 to 13 | 12 of 37 | 4.52 | 7.87 | 3,350, 1,016, 315 | 255, 641, 977 | 7.4, 13.7 |
| 200 | 11 to 17 | 13 of 34 | 3.80 | 6.82 | 3,045, 528, 274 | 230, 586, 998 | 6.5, 12.7 |
| 200 | 16 to 24 | 19 of 39 | 5.87 | 9.74 | 5,177, 598, 218 | 102, 548, 814 | 5.9, 12.4 |

None of the four had a void round or left an entry queued, although they had less processor time than the runs that collapsed. The size of a process makes no visible difference.

## With named rounds, on a quiet host

Commit c4dc2e4, for 30 s. Every entry was saved, without a void round. The limit is still 0.54 and 1.04 s.

| Run | Skipped rounds | p50, s | p99, s | Sealed p99, s | Inbox p99, s | Typical entry; slowest 1%: until their round, ms | Changes of worker | Server and member cores |
| --- | --- | ---: | ---: | ---: | ---: | --- | ---: | --- |
| 1 | 7 of 32 | 2.66 | 8.53 | 7.65 | 7.74 | 2,366; 8,020 | 105 | 7.4, 13.4 |
| 2 | 20 of 45 | 11.3 | 16.1 | 16.3 | 16.3 | 11,620; 16,124 | 1,592 | 4.5, 8.8 |
| 3 | 3 of 32 | 1.03 | 5.04 | 2.56 | 3.55 | 611; 5,278 | 219 | 8.0, 13.0 |

Run 3:

| Phase | Half | 90% | Last | Worst | Computing, sending, stolen, disk, waiting, % | Server threads | Member threads | Why the last was last, of 27 rounds |
| --- | ---: | ---: | ---: | ---: | --- | --- | --- | --- |
| Collect | 169 | 174 | 174 | 188 | 63, 14, 0, 0, 23 | 10.7 + 130 | 11.4 + 77 | Run queue 27 |
| Audit | 178 | 181 | 181 | 192 | 28, 10, 0, 0, 62 | 9.0 + 10 | 5.0 + 52 | Run queue 13, late start 11 |
| Select | 185 | 186 | 186 | 197 | 32, 11, 0, 0, 57 | 10.2 + 13 | 5.4 + 54 | Late start 16, run queue 7 |
| Combine | 207 | 209 | 209 | 221 | 35, 20, 0, 0, 45 | 13.2 + 22 | 7.1 + 73 | Waiting 15, more work 5 |
| Order | 274 | 281 | 281 | 297 | 45, 38, 0, 0, 17 | 14.5 + 58 | 10.9 + 111 | Run queue 18, late start 9 |
| Decrypt | 295 | 301 | 301 | 414 | 67, 16, 0, 0, 17 | 11.6 + 28 | 19.1 + 182 | Late start 12, run queue 12 |
| Certify | 296 | 305 | 305 | 416 | 74, 23, 0, 0, 3 | 5.8 + 54 | 20.1 + 210 | Late start 25, run queue 2 |
| Release | 332 | 394 | 394 | 466 | 77, 20, 0, 0, 2 | 4.5 + 43 | 23.4 + 228 | Run queue 22, late start 5 |
| Deliver | 390 | 465 | 498 | 6,713 | 67, 16, 0, 0, 17 | 2.4 + 37 | 21.3 + 174 | Run queue 27 |

A used round is faster than at the baseline: 90% of the members have the block after 465 ms instead of 579 to 709. No run collapsed. **But the p99 is worse than the 2.9 and 3.1 s of the good runs before named rounds.**

## The gap of the start

We logged each server's delays and requested gap per round, and took the medians. In all three runs of commit 9503d6a, the start of 6,000 members congested
the servers, which raised the gap to between 2.5 and 5 rounds **by the first block**. The controller returns to every round at once if its pipeline is as short as usual,
but it learns the usual one only without a gap. That left the steps: a third of the excess after two timely rounds, not counting rounds that older headers had spread further.
They took 44, 20 and 46 s from the first block, although the servers soon had each block after 0.2 to 0.4 s. The guess that a condition on spare processors was too strict was wrong: there is none.

A worker without a usual pipeline now ends its gap at the first block that arrives within two thirds of its round. It does so once, so a lasting overload cannot oscillate on it.

**Rejected: the same rule for every overload.** In the simulator, it raised the p99 with processors at 85% from 5.6 to 6.6 s, past the target of 6 s.
With the narrow rule, the four rows of `TestSlowProcessorsMeetTheServiceTargets` are unchanged. Both rules act alike on a gap of the start.

The first two rows alternated, with 20 s of load. The others had 30 s. Host wait is the time for which the 32 threads waited for the host, in all.

| Controller | Host wait, s | Skipped rounds | p50, s | p99, s |
| --- | --- | --- | --- | --- |
| Before, commit 9503d6a | 4, 16, 2 | 18, 5, 29 | 14.5, 1.35, 12.4 | 17.6, 7.54, 18.2 |
| The rule for every overload. The first run had no gap at its start, and so shows nothing | 3, 3, 8 | 0, 0, 0 | 1.09, 0.99, 1.07 | 1.98, 1.80, 2.80 |
| The narrow rule, the controller of commit de6498e | 19 | 1 | 0.97 | 3.34 |
| The same on a noisy host | 134, 148, 308 | 10, 9, 12 | 2.36, 10.8, 4.46 | 7.95, 19.8, 10.2 |
| The same on a noisier host | 407, 519 | | No report within 95 s | |

In all four finished runs of the narrow rule, the servers' median request fell to every round at the first block within that limit. The three noisy ones then had
blocks 1.2 to 3.5 s late during the load, which raised a new gap. One had a void round. Every entry was saved. **The narrow rule has only one run on a nearly quiet host.**

**Against the fourth release.** Three runs each alternated, with `--duration 15s --drain-timeout 8s --api-members 0`. No run of b02b658 ended within 70 s, with host waits of 332, 31 and 22 s.
Commit 2c9555b saved every entry in 44 to 52 s in all, with a p99 of 7.82, 1.54 and 4.77 s at host waits of 115, 1 and 3 s. One skipped round thus triples the p99.

## What stands in the way

- **A second gap soon after the first still falls in steps,** since the pipeline must then be a fifth shorter than at the last return. That took 16 s in one noisy run.
  The pipeline is also longer under a gap, about 150 instead of 120 ms, which is at the limit of what counts as usual.
- **Rounds that were left out stay left out.** After the gap ends, the rounds already named keep their distances for up to 8 s.
- **The wait under a gap.** With every second round used, an entry should wait 1 s for its round. It waits 3 to 12 s, and needs one attempt. The members hold it back; we have not traced which rule does.
- **Single members get a block 7 to 9 s late,** in runs 1 and 3. The slowest 1% there were public entries that waited 5 to 8 s for their only attempt.
- **Processor time.** A used round costs 23 to 33 core-seconds on AVX2, over a third of them in the servers. The run queue is the usual reason for which the last participant is last.
- These figures come from one machine. The tables also work from separate commands and behind the emulated links, but have not been made on separate machines.
