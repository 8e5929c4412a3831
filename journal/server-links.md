# Servers on 1 Gbit/s links, and overload

All runs have 6,000 member processes on 30 machines, and four-core servers whose software tunnels use about half of their processor time.
Each row is one run of 30 or 40 s. Some machines lost up to 45% of their time to other tenants, so only large differences mean anything.

## Roofline

| Per server and round | 3 x 3 | At 1 Gbit/s | 3 x 5 | At 1 Gbit/s |
| --- | ---: | ---: | ---: | ---: |
| Early parts | 74 MB | 0.59 s | 44 MB | 0.35 s |
| Late parts | 22 MB | 0.17 s | 13 MB | 0.10 s |
| Fan-out | 95 MB | 0.76 s | 57 MB | 0.46 s |

Members that submit first are served first, so the late parts overlap the fan-out. With 0.99 s of waiting and about 0.15 s until the
candidate, the floor for 3 x 5 is 1.6 s.

## Estimating the link

| Version | 3 x 5 at 1 Gbit/s | What went wrong |
| --- | --- | --- |
| Delay until the whole stripe is acknowledged | Not run | Delayed acknowledgments looked like a queue. On fast links the rate fell until the ledger was at stride 4 |
| The last segment is ignored | p99 2.34 s, 1,100 retransmissions a second | The link has a short queue, so congestion was loss and no delay. The estimate rose to 9 Gbit/s. Late parts were lost too, and every round closed at its deadline |
| Also loss, in groups of 48 stripes; members staggered and served in order of arrival | p99 3.0 and 4.6 s, 3 to 7 retransmissions a second, collection in 74 ms | Members of one stalled machine arrive together and so filled a group. The rate fell, they fetched blocks by catch-up, and that congested the link: 3 x 3 reached the minimum of 40 Mbit/s |
| Whole rounds; stripes never slower than the stride needs; catch-up only within the spare rate | p99 5.3 s | The estimate stayed near the link's rate, but one brief lag of members forced stride 2 for 22 rounds. The stagger also counted as path delay, so near members took parity stripes |
| Stride only on lasting overload; parity only on lossy paths | p98 1.6 to 1.7 s in each 5 s; p99 2.9 s over 40 s in which one replica per group was lost | On fast links, paths' usual delays grew with a standing queue, and the estimate reached 16 Gbit/s. They now grow only while the rate is low |

We rejected delays that members report: the time at which a member reads a frame depends on its load, and so on its outbox.

A needless stride is expensive. At stride 2 the busiest member posts 8.6 entries per used round and may send 8. At stride 4 the peak overflows the table.

## Starved processors

1,000 members and nine servers on three cores, about 45% of what they need, certified no block in 75 s. A third of the members' time was TLS handshakes:
each dial timed out after 2.5 s and was repeated. Workers saw few late shares, because a late member skips its round. Now a connection whose
peer acknowledges its data gets 15 s, unless the member lacks only that group, and a skipped round counts as late. On four cores of a busy machine the
ledger then ran at stride 2 with all 1,000 members. We did not repeat the run on three.

Processor overload has no estimate, so workers probe a shorter stride every 16 rounds, which costs a few slow rounds each time.

## Links at 60%: not solved

3 x 5 replicas, capped from 1 Gbit/s to 275 Mbit/s at peak, one run each.

| Version | Result |
| --- | --- |
| fc08c4d | No block for 29 s, then stride 4 and overflows. The backlog outlasted the run |
| Also: reports ask for stride 4 while members are late and no block arrives, and a block after such a gap has its stride in force at once | Gaps of 8, 12, 12 and 8 s, then the same stride 4 and overflows. Stride 1 returned 46 s after relief |
| Those reports, and an estimate that drops to what stride 2 needs once members are late and stripes congested | Gaps of 13, 12, 12 and 8 s, and the same again. No stripe had left since the cap, so the estimate fell only after the first gap |

We dropped both later versions. They missed the target too, and an immediate stride changes limits that members already hold as final.

Its trace shows what remains. The link estimate falls only when a round has stripes, and by at most a quarter: it took 45 s to go from 117 to 44 MB/s,
on a link of 34. Until then each block's stripes overflow the link's queue, heartbeats are lost with them, and servers lose their quorum. The estimate
should follow the bytes that were acknowledged, within one round. Members also keep adding parts behind unsent ones, and repeat early parts at standbys.
After three overflows the rate is below one write, and 17/16 a used round needs over a minute to restore it.
