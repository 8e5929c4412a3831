# A server's work per byte

## Problem

At the world load a worker sends each member about 635 KB a second, and receives about 400 KB. It should fill 1 Gbit/s with one core, which leaves 8 ns for each byte that it sends.

On loopback, sending a round's content cost a server 185 µs per member: 100 in the kernel, and 80 to encrypt the same bytes again and copy them three times. The member paid 85 µs to undo that.
Loopback also hides a second cost. It delivers a frame in one piece, whereas a member's uplink delivers it packet by packet.

## Method

One server process with 300 connections, on three cores of a busy EPYC that it shared with its clients. The figure is its user and system time, in three alternating runs of 3 s.
For slow uploads, a proxy passed on 1,448 bytes per connection and millisecond.

| | Before, ns per byte | After |
| --- | --- | --- |
| Sending frames of 172 KB | 1.00, 1.03, 0.85 | 0.88, 0.71, 0.63 |
| Receiving frames of 40 KB packet by packet | 10.1, 10.1, 10.5 | 3.4, 2.9, 2.8 |
| Receiving them in one piece, one run | 1.13 | 1.28 |

## Wake a reader only for whole records

**Receiving alone exceeded the budget:** every packet cost a wake-up, a read, and a read that found nothing. We had seen only runs with large packets, and had
[dismissed this](processor-time.md#not-built). A reader that must wait inside a frame now sets `SO_RCVLOWAT` to what is missing, up to 32 KiB. A larger mark can make Linux clamp the window.
A frame that arrives whole costs no further system call. Members poll, so this does not affect their packets.

## Content outside TLS

Encrypted entries are the same for everybody, their keys follow inside TLS, and a member verifies the result against a certified header.

| Option | Verdict |
| --- | --- |
| A second connection without TLS | More sockets, and its own authentication, failover and shaping. Not built |
| Our own TLS record layer with VAES | It would also speed up shares, but replaces `crypto/tls` where secrecy matters most. Not built |
| Raw bytes after a TLS header frame | A middlebox that parses records would end the connection. Not built |
| **Records of TLS's shape, with the body in clear** | Chosen. Sizes on the wire are unchanged |
| `sendfile` or `MSG_ZEROCOPY` on top | [4 µs of 26](round-cost.md#other-rejected-options) on loopback. Not built; worth measuring on a real interface |

The first record passes through TLS, so the frame's kind, length and stripe header are authenticated. The others leave with `writev` from the one shared buffer.
The sender saves a quarter. We had expected 40%, but the kernel's copy is now the first to touch the memory.

What it costs:

- TCP's checksum misses some damage, which a member would blame on its worker. Each record therefore has a CRC-32C, whose failure ends the connection as a TLS error would.
- An attacker on the path can forge that checksum. The member then refuses the block, leaves the worker, and raises `invalid_frame` against it. The attacker could already end the connection, but not cause that alarm.
- An observer sees the ciphertexts and their padding, and so the number of attempts in a table. Every member sees that too. A whole block, which a worker sends if it has no early content, stays inside TLS.

## What stands in the way

With slow uploads the transport takes about 0.7 + 3 x 400/635 = 2.6 ns per byte sent, and expanding and auditing shares about 2.5, as profiled at 160 attempts a round. That fits the 8 ns.
It omits the kernel's work for a real interface at an MTU of 1,500, which this machine cannot show.
