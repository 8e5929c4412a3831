# Datagrams or TCP for distant members

This page covers 6,000 members at 40 entries a second. At five times that load, [the choice is datagrams](far-transport.md).

## Problem

At an MTU of 1,500 bytes, members at 250 ms with 0.5% loss had a p99 of 4.21 s against a target of 3.0 s. Their blocks arrived in time.
But they missed 2.0% of the rounds, and each miss costs two more seconds. The missing parts were 1.4 to 2 s under way, and their share
grew with the age of the connections. That pointed at congestion control, and not at single retransmissions.

## Options

A [probe](patches/upload-probe.patch) sent one group's upload over that path: 27 KB (44 KB in one round of nine) and, 910 ms later, 11 KB.
Each row is one run of 13,600 submissions on a pair of machines of its own. With a lead of 0.6 s, a submission may take 1 s.

| Transport | Over 0.7 s | Over 1 s | Receiver's processor time per submission |
| --- | ---: | ---: | ---: |
| TCP, BBR (the machines' default) | 1.23% | 1.07% | 1,009 µs |
| TCP, Reno | 1.54% | 0.49% | 761 µs |
| **TCP, CUBIC** | 0.14% | 0.09% | 476 µs |
| The late part on a second connection, BBR | 1.47% | 0.75% | 1,278 µs |
| The same, CUBIC | 0.68% | 0.05% | 517 µs |
| Two connections in turn, BBR | 0.99% | 0.45% | 1,267 µs |
| The same, CUBIC | 0.57% | 0.04% | 471 µs |
| DTLS datagrams (pion/dtls 3.1.16), three parity datagrams per part | 0 | 0 | 1,426 µs |

The processor times are those of lightly loaded receivers that wake for most packets, so only their ratios mean anything. The datagram
receiver only counted packets; decoding would add to its time. The probe did not try the download.

## Choice

A member selects CUBIC for its connections to workers. With 1,200 members, far members then missed 0.6% of the rounds, and their p99
was 2.77 s (one run of 90 s each).

Datagrams lose nothing and would allow a lead 0.4 s shorter. But they cost a server three times as much as TCP with CUBIC, they would need a congestion response of our
own, and their packet timing would need a new leak study. TCP meets the target, so we did not build them into the product.

An unprivileged process may select CUBIC only if `net.ipv4.tcp_allowed_congestion_control` lists it. It is Linux's default.

## Wrong guess

[An earlier trial](lossy-links.md) tried to select BBR, expecting it to ignore random loss. It does for a sender that is always busy.
