# Datagrams below the frame interface

**Decision: a reliable, ordered stream of frames in datagrams with parity, below `node.Connection`.** A member sends them only in its send windows.
[The comparison with TCP](far-transport.md) chose datagrams. This page is about making them the product's transport.

## Problem

A third of the members are 250 ms away, with 0.5% loss. Over TCP they sent 575 ms ahead, took every block as six stripes of which four suffice, and were still the p99.
At the world load one connection carries a sixth of what they need. The prototype delivered messages in any order, dropped late ones, and answered from Go timers,
so both the protocol and the argument for privacy would have had to change.

## The design

| Question | Choice | Rejected, by argument |
| --- | --- | --- |
| Order | All frames of the connection, in order. A late part needs its early part and a summary its content, so no frame gains by overtaking. The other groups' summaries have their own connections. Workers, the assembler and the simulator did not change | Unordered messages beside TCP expose loss and reordering to all three. Small frames that stay on TCP lose a round trip in 1 to 2% of the rounds |
| Negotiation | The kernel's round trip of the handshake is at least 50 ms, and a probe of the full size gets an answer. Each side then ends its TCP stream with a marker | A setting, which every far member would need |
| Fallback | None within a connection. One whose datagrams stop passing ends by the usual timeouts, and its successor probes again | Switching back needs numbered frames on both carriers, and two readers that merge them |
| Size | From TCP's segment size, up to 16 KiB, with about 40 shards in a block. Some tunnels take 30 µs per packet | A fixed 1,446 bytes |
| Parity | For a Poisson loss of mean m in a block, m + 3.7 sqrt(m) + 1 shards, at the measured loss from 0.5 to 5%. That is 7.6% of a content with all headers | Encoding once for all members: the code is 3% of the transport's profile, and data shards are slices of the shared content anyway |
| The server's link | The worker's queue of stripes stays the only pacer | A second one for all sessions |
| A lost worker | As for near members: one source, and the standby resends | Two of three groups cost 1.5 times the bytes |

### Acknowledgments that show no load

TCP's acknowledgments come from the kernel. Ours come from a process whose timing must not depend on the outbox, and a server can send at any microsecond to probe it.

- **When.** Reports leave only with a part, at the shaper's random instants, while private work is paused. A repair of a content therefore takes 0.4 to 0.8 s, and parity must be generous.
  Bursts that exceed the rate continue in phases of 20 ms under the same pause, for up to a quarter of a round.
- **What.** A report covers the datagrams whose *kernel* timestamp precedes a cutoff. The peer's reports count under the same rule. When the process read them changes nothing,
  and a seeded test compares the output of an eager and a lazy reader byte by byte.
- **The instant stays secret.** Our first plan put send times into the datagrams, and the cutoff at the send instant. A server could then have subtracted the random instant, which masks the load's microseconds.
  The session now knows only the public window. Its estimate of a queue pays for that with an error of 20 ms.
- **Limits must not depend on the reader.** With a window of 64 blocks that the handler opens, 65 small datagrams would have timed the handler. Complete blocks now leave the window at once.
- **The socket** is not in Go's poller, and closes only in a flush, since the kernel answers datagrams for a closed port. It needs a buffer of 2 MiB, or the member stays on TCP.

Half of the wire test's pairs use datagrams. Its short form gave those an AUC of 0.505 [0.479, 0.526] per round, and detected a planted millisecond on each transport.
**Its first run passed the leak check without a single datagram:** the test cluster locked its ports with UDP sockets. Only the demand for rounds with the exact bytes showed that.
At first each transport also had too few pairs for an analysis of its own, which a review found. The long form has not run with datagrams, and no form has loss.

## Results

`test/network`, on 4 to 10 cores of a busy machine. "TCP" is the same commit with the threshold at an hour. Each figure is one run, in seconds.

| Scenario | Transport | Near p99 | Far p99 | Changes of worker |
| --- | --- | --- | --- | --- |
| `reference` | TCP | 2.49 | 3.07 | 103 |
| | **Datagrams** | 1.84, 2.04, 1.80 | 1.83, 1.93, 1.71 | 0, 6, 6 |
| `far-compact`, alternating | TCP | 1.46, 1.59, 1.51 | 2.42, 2.25, 2.59 | 2, 4, 4 |
| | Datagrams, with TCP's lead of 575 ms | 1.43 | 2.62 | 2 |
| | **Datagrams, with a lead of about 100 ms** | 1.36, 1.41, 1.24 | 1.70, 1.66, 1.46 | 0, 0, 0 |
| `far-world` | **Datagrams** | 0.77, 0.77, 0.80 | 1.11, 1.18, 1.23 | 0, 0, 2 |
| `far-world-replicas-cut` | **Datagrams** | 0.88 | 1.15 | 30 |
| `far-world-members-cut`: they follow the tip 6 s after the cut, and drain in 21 s | **Datagrams** | 1.21 | 30 | 101 |
| `slow-links-reference` | TCP | 63 | 70 | 1,080 |
| | Datagrams | 64 | 74 | 1,501 |

At the Compact load with idle links, the whole gain is thus the shorter lead that parity permits. In `reference` the *near* members gain too: far ones took 1.5 times the bytes from the same links. A [slow link for all servers](../docs/benchmarking.md#on-emulated-links) defeats both transports.

| Cost | TCP | Datagrams |
| --- | --- | --- |
| A listener's cores per Gbit/s, on loopback with an MTU of 1,500; of 60,000 (`BenchmarkWorkerLoad`, before the reports fell to a third) | 0.17; 0.14 | 0.43; 0.44 |
| An idle benchmark member with shaping and the world's frames, share of a core | 3.6 to 4.2% | 3.7 to 4.0% |

Loopback segments nothing. Near members stay on TCP because of the first row.

**The world load at an MTU of 1,500** (`world-300`, and the same with 600 members) ran on 32 EPYC threads, of which 600 members take 20. Links are scaled as for 1,000 members, and are 48 to 59% full.

| Members; entries a second | Near p99, s | Far p99, s | Missing shares in 80 rounds | Time that the host withheld, core-s |
| --- | --- | --- | --- | --- |
| 300; 126 | 0.93, 0.92, 0.91 | 1.62, 1.07, 1.06 | 0, 2, 0 | 44, 4, 2 |
| 600; 140 | 1.29, 2.65, 1.18 | 1.27, 2.81, 1.34 | 2, 3, 4 | 34, 33, 2 |

Even if every missing share was a far member's, they took part in 99.97% of the rounds. The slow run had one stall of 2.2 s that hit near members too. On ten threads, 300 members never reached the full rate.

## The rate behind a busy server

The first version had the prototype's rules, with one report a round instead of ten.

1. **Any loss behind a queue lowered the rate towards the demand.** A server's link has a queue in every fan-out, so a content took most of a round. `reference` did not finish with that rule on eight cores, and did without it on ten.
2. **On [separate machines](reference-network.md), the last far member of a round still had its block after 5 s,** against 1.9 s with TCP. The slowest members' delays grew linearly, so their rates were below the demand.
   We built a seeded model of such a link: a queue of 40 ms in every fan-out, a stall of up to 200 ms in every fifth, and an overflow of 80 ms every two seconds. It collapsed in the same way.

| Rule | Slow contents in that model | What failed |
| --- | ---: | --- |
| As on those machines | 48% | |
| A datagram is lost only once a later one has arrived | 52% | No gain by itself. It stays, because a stall would count as a loss of 100% |
| Also, a first congestion leaves six times the demand, and a lower rate is retried with backoff | 14 to 19% | Retries overflow a member's own slow link |
| A retry jumps to the target, and falls back if it fails | 10.5% | An overloaded link dropped 35% |
| Retries in small steps, only if the link looks fast | 10.1% | One seed in ten stuck at the demand |
| **If the link looks fast, the rate stays at the target unless the loss lasts or frames pile up** | 6.9% | About 7% are hit by an overflow at that rate, whatever the rule is |

Loss and delay cannot tell a member's own slow link from a server's shared one, and we wasted three rules on trying. The *spacing* of a burst's arrivals can, because a queue does not change it.
The report carries one bit for that. With 40 sessions on a shared link that has 60% of their demand, the link drops about 5% from the seventh second on, and stays full.
On the separate machines at 664ad19b, far members then had 99% of their blocks within 0.5 to 0.75 s of the round's far median, except on one machine that lacked processors.
A member's own link of 12 Mbit/s takes four rounds to find. The rejected rules were not committed.

## What stands in the way

- **Loss in bursts.** An outage of 20 ms exceeds any parity. It costs an upload its round, and a content 0.4 to 0.8 s. Reports between the windows would halve the latter, and need a pause of private work each.
- **One overdue content costs 64 rounds of 450 ms.** The member then asks another group, which serves it last. That was most of the remaining tail on those machines. A shorter first period is untried.
- **A firewall that passes probes and polices the rest** leaves a member on slow datagrams. Blocking UDP altogether is the remedy.
- **A member's uplink must carry its parts in half of the time,** because it sends only under the pause: about 7 Mbit/s at the world load.
- **The simulator models only TCP** for far members, which is now the fallback. The stripes and the spare connection remain for it.
- **The scenario `lan`, which uses no datagrams, misses its 1.5 s:** 1.53, 2.23 and 1.53 s. The second run had two stalls of a second. Its last member has a block after 0.59 s, of which the scaled link takes 0.38.
- Not measured: a real network card, a real path, and IPv6.
