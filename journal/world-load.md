# The servers at the world load

The world load is 10,000 members and 200 entries a second, on at most 90 servers with 4 cores and 1 Gbit/s. The target is a p99 of 1.8 s, and 1.3 s for near members.
[The runs on separate machines](reference-network.md) are the evidence for most of this page. Their hosts were shared, and each is one run.

## The roofline, and the round

A group has 5 replicas and 25 workers with 400 members each. A link carries 115 MB/s. These are calculated.

| Round | 1 s | 0.5 s | 0.25 s |
| --- | ---: | ---: | ---: |
| K; attempts a second | 608; 608 | 320; 640 | about 170; 680 |
| A worker's late parts, ms | 130 | 66 | 34 |
| A worker's early parts, ms | 355 | 177 | 88 |
| One table, ms | 15 | 7.7 | 3.8 |
| **A worker's contents and keys, ms** | **775** | **410** | **220** |
| Use of its link out, with parity for a third of the members | 81% | 87% | 94% |
| p99 of a near member, with 0.15 s until the candidate, s | 1.85 | 1.05 | 0.65, if the link keeps up |

Every link time grows with K, so shorter rounds cut the wait for the round and the fan-out together. They cost margin, since K has a fixed part, and every cost that is per round.
`sizing.Derive` therefore takes the longest round with K of at most 320, and scales the deadlines with it.

Processors are no limit on a server. A worker's audit and sums take about 0.25 ms per member and round, or 0.2 cores, and its whole process took 0.9 cores for 760 Mbit/s out. A replica decrypts a round in about 8 ms on four cores.

**The p99 is the round, plus the time until the candidate, plus the fan-out.** Ordering, decryption and the certificate run while the contents leave, and delay only the first members.
So every millisecond before the candidate counts, and none after it.

## Until the candidate

| Finding | How we knew | Change | Gain by itself |
| --- | --- | --- | --- |
| Workers waited for one or two members that never came | Their closing times peaked at 70, 125, 180 and 235 ms, exactly where the tolerance rose by one member. 0.1% were missing anyway | Close after 17 ms without a part, if at most 1% are missing | Half and 90% of the workers closed at 73 and 78 ms instead of 129 and 173 |
| One starved machine, with 3% of the members, held every round open | Every worker closed at the deadline, and that rescued 10 of its 200 members | Among at least 100, wait only for members that met the previous deadline, up to an eighth | 330 ms for everybody in that case; not measured |
| Replicas without members held their empty lists for half of the deadline | All of them closed at 100 ms | They close at 35 ms | Up to 65 ms; not measured |
| 25 tables over one link | Calculated | [Slices](table-reduction.md) | 135 to 175 ms, calculated |
| The proposer sent the candidate to 14 replicas that had it | Calculated | It sends the hash | 44 ms of the link that also supplied its workers |
| The aggregator supplied workers while it sent the candidate | Calculated | The other replicas do | About 15 ms |
| 50 signed lists were verified one by one | `BenchmarkAudit` | In parallel | 4.3 to 1.4 ms |

With the first and the fifth change and the slices, the Compact load's candidate came at 155 ms instead of 245, and its certificate at 218 instead of 304.

**How long to wait.** Near the 99th percentile, leaving out another 0.1% of the members costs about 5 ms of p99, if each loses a round. So waiting pays only while more than one member in 5,000
arrives per millisecond. We considered a larger tolerance without the silence. On a saturated machine parts arrive in a steady stream, and that would have left out the full tolerance in each of three groups.

A member that is slow but meets its deadlines is still waited for, by everybody. That is the price of serving it. [At 10,000 members it was too high](critical-path.md#when-a-worker-closes).

## The fan-out

| Finding | Change | Gain by itself |
| --- | --- | --- |
| After the candidate a link carried 300 Mbit/s for 150 ms, and then 1,500 to 1,800. The next round's messages waited in that queue: audit, selection and combination took 63, 69 and 59 ms instead of 35, 20 and 17 | The queue had charged a datagram session at hand-over, but it sends at a rate of its own. It now occupies that rate while it sends, with parity | In a seeded test the link stays under 110% in every 20 ms. On real machines it came with other changes |
| The summaries with keys left as one burst of 5 MB, at 3,500 Mbit/s | They follow the link's rate, ahead of the contents | Not measured alone |
| Far members were served last, on top of their longer path | The order subtracts the round trip | Not measured alone |
| Contents were padded to the size of a plain block | A worker without the candidate encodes the block in the usual form | 2.9% of all bytes |
| A stand-alone worker got every entry twice | It gets only the header if it has the content | Half of a replica's bytes for workers |

A paced summary keeps the time at which it was built. Stamping it when it leaves would let a member take an older statement for a fresh one.

## Not built

| Idea | Why not |
| --- | --- |
| Workers relay slices of the content to each other | It saves about 15 ms. But one slow worker then delays all, and their links are the scarce ones. The replicas' are idle |
| Computing decryption shares during ordering | About 3 ms, and only after the candidate |
| Forwarding each list to the other aggregators as it arrives | About 12 ms at 10,000 members. It complicates the failover of an audit |
| Pausing the fan-out while heartbeats show a queue | A stolen core looks the same, and a link at 87% cannot make up a pause. [Such estimates have failed before](server-links.md) |
| Replicas serve half as many members as workers | 7% less fan-out, but they could no longer sum the tables |

## One machine

`meridian bench` on a virtual machine with 32 EPYC threads and AVX2.

| Load and commit | Host | p99, s | Cores of servers; of members | 90% have collected; combined; certified; the block, ms |
| --- | --- | --- | --- | --- |
| Compact, ae53890, just after the switch | Quiet | 9.1, 4.4 | 7.8, 8.5; 16.2, 15.6 | 256; 290; 487; 794 |
| Compact, 1a479032 | Quiet | 9.9, 5.6 | 7.6, 7.5; 15.0, 13.2 | 186; 203; 301; 477 in the second run |
| Compact, ae53890, alternating with the next row | A fifth stolen | Two did not end in 110 s; 21.2 | 6.7; 13.4 | 710; 1,100; 1,377; 1,803 |
| Compact, 9415bcf6, with the later start of the load | The same | 4.0, 14.3, 7.2 | 8.0, 6.6, 8.3; 14.1, 12.7, 14.8 | 327; 348; 489; 818 in the first run |
| **Compact, 6abba688,** with the later start | 5, 2 and 0% stolen | **1.83, 1.56, 1.50** | 8.1, 7.9, 7.5; 14.8, 13.8, 13.0 | Below |
| 200 a second from 1,500 members, ae53890 | Quiet | 0.80, 0.86 | 8.2; 12.1, 12.6 | 86; 115; 198; 261 |
| **The same, 6abba688** | Quiet | **0.81, 0.78, 0.77** | 8.0; 11.8, 11.7, 11.2 | 78; 107; 193; 249 |

The limits are 1.03 and 0.51 s. The third and fourth rows start their loads differently. Without the first 10 s of either, their p99 is 19.8 s against 3.0, 9.3 and 4.6.
**Most of the fall from 4.4 to 1.5 s is that later start, and not faster code.** On a quiet host the processor time fell by about an eighth, from 24 to 21 cores.

The median Compact run of 6abba688. Threads are running plus runnable, and the shares are those of the machine's 32 threads.

| Phase, ms | Half | 90% | Last | Computing, sending, stolen, disk, waiting, % | Server threads | Member threads | Why the last was last, of 25 rounds |
| --- | ---: | ---: | ---: | --- | --- | --- | --- |
| Collect | 216 | 225 | 225 | 67, 17, 2, 1, 12 | 10 + 151 | 15 + 121 | Run queue 25 |
| Audit | 230 | 235 | 235 | 30, 25, 2, 0, 43 | 11 + 23 | 9 + 93 | Late start 15 |
| Select | 242 | 242 | 242 | 31, 25, 2, 0, 42 | 12 + 24 | 9 + 98 | Waiting 13 |
| Combine | 250 | 250 | 250 | 26, 25, 1, 0, 47 | 10 + 23 | 9 + 91 | Late start 10 |
| Order | 310 | 321 | 321 | 38, 38, 2, 0, 21 | 13 + 44 | 11 + 122 | Run queue 18 |
| Certify | 334 | 351 | 351 | 70, 23, 2, 0, 5 | 7 + 25 | 22 + 220 | Late start 21 |
| Deliver | 423 | 514 | 553 | 65, 15, 2, 0, 17 | 2 + 27 | 21 + 172 | Run queue 25 |

A typical entry waited 535 ms for its round, 342 for the certificate and 131 for its block. The slowest 1% waited 908, 410 and 290. The machine computes in two bursts: all members
finish their shares at one instant, and all verify the block at another. Real members do that on machines of their own.

**The start was in the figure.** 6,000 members that start at one instant need 36,000 handshakes, which overloads the machine for several rounds. The load began once each member had been writable,
while rounds were still left out. In two runs with a p99 of 9.9 and 5.6 s, the slowest entry of each second took 2 to 17 s in the first ten seconds, and 1.2 to 1.9 s afterwards.
The load now waits for three complete rounds. That changes the measure and not the product, and a single member can still need 10 s to recover from such a start.

No function has more than a tenth of a member's time. These are shares of a profile at 6,000 members, before the change.

| Work | % | Change |
| --- | ---: | --- |
| Count proof; certificate | 9; 6 | None |
| Entry IDs and Merkle tree | 9 | None |
| Allocation and page faults, for 135 KB of garbage a round | 8 | About a quarter less: tags no longer copy attempts to the heap, nor a schedule |
| The benchmark's own sampling of up to 870 threads | 6 | It parses `/proc` itself |
| Two system calls per connection, for a check that could not fire | 4 | The cheap condition comes first |
| Copying 32 attempts in constant time, for an allowance of 8 | 2 | Only the allowance |

On servers, the DPF's keystreams take 20% and the late words 13%. Half of the latter were cache misses in the AVX2 kernel, which read words by column. Reading them in order first took a late part from 56 to 45 µs.

## What stands in the way

1. **The slowest of 75 workers, twice a round.** On shared hosts the last list came 200 ms after the median, and the verdict's round trip to the slowest took 80 ms. A share exists at one worker only, so its work cannot be repeated elsewhere.
2. **Links at 87%.** With 25 workers a group, a stall of 100 ms takes 0.7 s to make up. 28 workers would be at 80%, which is nine servers too many.
3. **At 30,000 members and 400 entries a second,** `Derive` asks for 163 workers a group and rounds of 250 ms. Four replicas then need 120 ms to supply the content, and the lists take 40 ms between aggregators. Both are calculated.
4. **One machine** needs about 2.2 ms per member and round, of which an estimated 0.8 ms is arithmetic and copying that every member must do. The target of 14 cores allows 1.3.
