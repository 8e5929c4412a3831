# A transport for far members at the world load

**Decision: fixed-rate datagrams with erasure coding, keyed by the existing TLS connection.** This page compares a prototype with TCP. [The product's version](datagram-wiring.md) delivers in order, and has other rules for its rate.

## Problem

With 10,000 members and 200 entries a second, a member receives about 635 KB a round and sends about 400 KB. At 250 ms, 0.5% loss and an MTU of 1,500, a loss-based
connection carries about 100 KB/s. The target for far members is 2.0 s in 99.9% of the rounds, of which waiting for the round takes 1 s and the distance 250 ms.
So one retransmission each way is already too much. A server should also fill 1 Gbit/s with one core.

At a fifth of this load, [TCP sufficed](datagrams.md), and datagrams cost a server three times as much.

## Method

`test/network/transports`, at commit 148b920 for both paths. Each of 50 members has a namespace and a link of 100 Mbit/s with a queue of 50 ms. In every round it sends each group 44 KB, then
the next round's 89 KB, and receives 635 KB. A block is timed from its start until it is decoded, and an upload from the late parts' start until all six parts are. **The floor is 125 ms.**
After 3 s a delivery is lost. All content is compared. Ten rounds of warm-up precede 40 to 100 measured ones, so a p99.9 rests on two to five deliveries.

One process on a core of its own stands for the three groups' workers. The kernel handles its incoming packets on that core, and the figure is the core's busy time per Gbit/s of payload in both directions.
The emulator's devices have no offloads, so that is the worst case. The machine was a busy EPYC with Linux 7.3; this process and the router had three cores to themselves.

A TCP variant has n connections to each group, and sends one Reed-Solomon stripe on each. Today a far member takes a block from any 4 of 6.

## Random loss

Milliseconds, as p50 / p99 / p99.9. Each line is one run.

| Transport | Block | Upload | Server cores per Gbit/s |
| --- | --- | --- | ---: |
| CUBIC, 1 connection per group | 99% lost | 69% lost | |
| CUBIC, 2; a block from 4 of 6, an upload from both | 80% lost | 456; 1.2% lost | |
| CUBIC, 4; 9 of 12, 3 of 4 | 893 / 1,396 / 1,648 | 394 / 407 / 498 | 1.12 |
| CUBIC, 8; 18 of 24, 6 of 8 | 636 / 671 / 696<br>638 / 667 / 692<br>639 / 684 / 726 | 151 / 168 / 398<br>150 / 166 / 397<br>151 / 188 / 392 | 1.21<br>1.25<br>1.47 |
| CUBIC, 16; 36 of 48, 12 of 16 | 428 / 477 / 524 | 168 / 200 / 242 | 1.50 |
| Reno, 8 | 666 / 919 / 961 | 152 / 402 / 423 | 1.44 |
| BBR, 1 | 564 / 1,117 / 1,626 | 222 / 646 / lost | 1.56 |
| BBR, 2; 4 of 6, an upload from either | 448 / 653 / 696<br>470 / 732 / 868<br>448 / 671 / 777 | 226 / 466 / 537<br>241 / 508 / 627<br>230 / 509 / 683 | 2.06<br>1.99<br>2.08 |
| BBR, 4 | 465 / 708 / 839 | 242 / 720 / 2,894 | 2.12 |
| BBR, 8 | 432 / 584 / 680 | 220 / 857 / 932 | 2.17 |
| **Datagrams** | **203 / 232 / 255** | **138 / 146 / 162** | **0.67** |
| Datagrams, four runs with the earlier rate rules below | 202 to 203 / 210 to 237 / 221 to 254 | 138 / 143 to 146 / 147 to 171 | 0.49 to 0.71 |
| Datagrams without segmentation offload | 203 / 212 / 239 | 138 / 146 / 158 | 0.78 |

A datagram block takes 70 ms to leave, at 20 Mbit/s from each group. Parity and headers add 7 to 15% to the bytes, and TCP's stripes 33 to 50%, or 100% for an upload on either of two connections.

On loopback, which like a card with offloads segments nothing, 150 members cost 0.13 cores per Gbit/s with one TCP connection per group and 0.36 with eight.
Datagrams cost 0.21 and 0.30, and 0.53 without offload. **So near members should stay on TCP.**

**TCP cannot be controlled without privileges.** With this system's default, BBR, an unprivileged process could select BBR and Reno, and got `EPERM` for CUBIC. Only Reno and the default
are allowed unless the administrator lists others. The initial window and the restart after idle time have no socket option.

## Harder paths

One run each. The competitor is one CUBIC download at 30 ms through the server's link.

| Path | Figure | Datagrams | BBR, 2 | CUBIC, 8 |
| --- | --- | --- | --- | --- |
| The same loss in outages of 20 ms | Block | 203 / 471 / 815 | 247 / 729 / 1,426 | 417 / 1,421 / 2,139 |
| | Upload | 138 / 150 / 741 | 174 / 472 / 1,748 | 157 / 1,257 / 1,416 |
| The member's link has 20 Mbit/s | Block | 442 / 674 / 989 | 735 / 1,038 / 1,147 | 1,552 / 2,248 / 2,479 |
| | Upload | 196 / 250 / 280 | 276 / 612 / 662 | 1,252 / 1,953 / 2,538 |
| The server's link has 1.5 times the blocks' bytes | Block | 819 / 905 / 1,147 | 2,139; 14% lost | 737 / 781 / 970 |
| | Dropped there; the competitor's share | 0.0%; 27% | 19%; 0.1% | 0.1%; 4.8% |
| It has 0.6 times those, for 30 s | Dropped there; the competitor's share | 2.5%; 6.3% | 24%; 0.1% | 11%; 0.3% |
| | Rounds until nine blocks in ten arrive again | 6 | over 15 | 4 |

Datagrams are the gentlest of the three under congestion. At 0.6, hardly a block arrives in time with any of them, so the ledger must use fewer rounds.
They recover more slowly than CUBIC: 5.8% of the blocks were still lost from 5 to 15 s after the link returned, against none.

## The design

| Part | Choice | Rejected |
| --- | --- | --- |
| Handshake | Keys from the exporter of `crypto/tls`, on the connection that a member has anyway | DTLS needs a second handshake and library, and was the costly variant before. quic-go 0.66 has no setting for its Reno sender, which also limits its datagrams. Neither was built this time |
| Datagram | 1,446 bytes, each sealed with AES-GCM | Sealing the message once would let one forged datagram spoil it |
| Code | Leopard Reed-Solomon with 3 parity shards, and one more per 40. Encoded once for all members. 212 KB take 0.1 ms to encode or to repair | A matrix code inverts up to 224 x 224 for each pattern of loss |
| Repair | The last shard, and one every 100 ms, asks for a report with the set of received shards. Repairs end at twice the message, so that false reports cannot draw the full rate | Parity alone cannot cover an outage |
| System calls | Up to 44 datagrams per write, with `UDP_SEGMENT`; `UDP_GRO` and `recvmmsg` to read | |

### The rate

A session sends at its fixed rate until it sees congestion. Each row adds one rule to the previous.

| Rule | At 0.6: dropped; rounds to recover | At 1.5: blocks lost | On 20 Mbit/s: block p99 |
| --- | --- | ---: | ---: |
| Any loss behind a queue, or heavy loss, takes 30% or more. Each clean report adds an eighth | 14%; 0 | | 1,056 |
| It grows along CUBIC's curve instead | 0.4%; 3 | 35% | 1,094 |
| Loss below 2% never takes it below 1.25 times the mean rate of the messages | 0.9%; 8 | 0.5% | 2,116 |
| Below twice that, it grows by half per round trip while the path has no queue | 13%; 0 | 0 | 655 |
| But not while the mean loss is above 2% | 1.7%; 4 | 0 | 661 |
| **Or three seconds after the last decrease** | 2.5%; 6 | 0 | 674 |

The last rule shows no gain here. It is for a single session behind its own bottleneck, which in the unit test's simulation was still 2.1 s late after 8 s, and is now 0.5 s late.
A rate that fits the member's link is better than any rule: 6 Mbit/s per session on 20 Mbit/s gave 416 / 530 / 553.

## Wrong guesses

- We expected BBR, which ignores random loss, to be the cheap answer. It costs three times the processor time of datagrams, and it fills a bottleneck until a quarter of the packets are dropped.
- We expected segmentation offload to decide the cost. Behind the emulator, datagrams without it are still cheaper than any TCP that keeps up.
- Treating loss behind a queue as congestion seemed to make the flow like TCP only when it should be. But any neighbour's download makes a queue, and the random loss then counts.

## What the wiring needed

1. **Negotiation.** A member with a long path asks for datagrams on its TLS connection, and returns to TCP when no report arrives, as behind a firewall or on a path with an MTU below 1,494. The choice must depend only on public state.
   Control frames, summaries and catch-up stay on TCP, unless their retransmissions prove to be the tail. Operators open the same port for UDP.
2. **The shaper.** `Endpoint` sends from Go timers and answers from its reader, so a member's load could shift its packets. A member must instead drive `Session`, which has no clock or socket,
   from `transport.ShapedHost`. A seeded test shows that a session's datagrams do not depend on content. **The wire test has not run on it**, and must capture UDP.
3. **A lost worker.** The measurement takes a third of the block from each group, so one group can withhold it. Any two of three would cost 1.5 times the bytes, as today. Asking the standby after a timeout is untested.
4. **Signals.** Worker choice and the send lead read TCP's acknowledgments, and need the session's round trip and rate. A worker must pace all sessions together at its link rate, and bound the work for untrusted senders as its listener does.
5. **Order.** Messages can overtake each other, so a worker must accept a late part before its early part. A message has at most 315 KB.
6. **The simulator** needs a datagram network, and the protocol an independent review.

Not measured: a real network card, a real path, IPv6, more than 450 sessions, and random loss above 2%, at which the rate collapses as TCP's does.

The prototype and the experiment are at commit ae53890, and the TCP path is `test/network/transports/striped` at commit 148b920.
