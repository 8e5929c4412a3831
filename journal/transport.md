# Transport

At 6,000 members a replica holds 4,000 connections. Each second it reads 2,000 frames of 33 KB, and writes 2,000 of
4 KB and 667 of 87 KB. crypto/tls alone makes one write system call per 16 KiB record, and keeps its input buffer for
the life of a connection.

## Buffering below TLS

`go test ./internal/transport -bench Burst -cpu 4`: 2,000 loopback connections, both ends together, on a busy AMD EPYC
virtual machine. Each variant removes one mechanism. Ranges are over three alternating runs.

| Variant | CPU µs per 33 KB frame | Per 87 KB frame | Idle KB per connection |
| --- | --- | --- | --- |
| Chosen | 69 | 141 to 145 | 52 to 56 |
| One write per record | 82 to 93 | 165 to 174 | 52 to 56 |
| Reads not cut at record boundaries | 65 to 73 | 136 to 157 | 75 to 79 |
| crypto/tls reads the socket directly | 68 to 70 | 133 to 142 | 75 to 79 |

- One write per batch saves 15 to 25% of the CPU time.
- Passing crypto/tls one record at a time saves 23 KB per receiving connection, because its buffer no longer grows.
- A wrong guess: one large read into a pooled buffer was expected to save CPU time, and saved none. It stays because
  cutting at record boundaries would otherwise take two reads per record.
- About one small allocation per received record remains, inside crypto/tls, and one per frame in `node.ReleaseBuffer`.

Frames never share a TLS record. Sharing would save 22 bytes a frame, but sizes on the wire would then depend on which
frames happened to be queued together.

## Admission of handshakes

A semaphore lets idle strangers hold every slot until the handshake timeout. Evicting the oldest handshake at once lets
a burst of real members evict each other. The listener allows 4,096 handshakes of at most 8 KiB, and at that limit
evicts those older than 2 s while newer connections wait in the kernel's backlog. This is no defence against a
sustained flood above about 2,000 connections a second (calculated), which needs a firewall. 6,000 simultaneous
connections took 2.6 s on four cores, both ends together (one run of `BenchmarkConnect`).

## Closing at the TLS key limit

To measure the cost of [that close](cryptographic-review.md), the limit was lowered to 8 to 16 MiB, with 30 members for 60 s on a saturated machine.
Closing before the frame that crosses the limit usually loses a table or a sum. In one simultaneous run each, that gave 5 void rounds, a close 400 ms
later gave 3, and no limit gave 1. Two earlier runs of the immediate close had 12 each. The delay is kept, on this weak evidence.
