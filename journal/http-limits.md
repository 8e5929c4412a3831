# Bounding an HTTP listener

**Problem.** One semaphore of 1,024 requests bounded neither bytes nor fairness. Four 4 MiB batches of empty recipient
names took 357 MB, and 1,000 concurrent 64 KiB records 622 MB. Twelve stalled uploads delayed another batch by 89 s, and
1,024 long polls gave `/metrics` status 503.

The first four options were rejected by reasoning and not built.

| Option | Failure |
| --- | --- |
| Stop accepting at a connection limit | Silent connections fill it, and the health probe waits in the backlog. |
| Shorter transfer timeouts | They refuse a slow link even on an idle node. |
| Reserve bytes as they arrive | Uploads that each hold a part deadlock. |
| Evict the longest transfer under contention | Honest slow uploads evict each other for ever. |
| Limits per kind of request; under contention, evict a transfer that moves less than 16 KiB in 0.5 s | Chosen. Clients that trickle just above that rate delay their own kind by up to 30 s. |

A connection without an admitted request can always be evicted. Incomplete headers share 1 MiB, because parsing short
lines multiplies their size by about 30.

**Measured** by `test/member` under a 256 MiB data limit, on a loaded 32-core machine, before sealing moved to the writer.
The loads ran in this order on one process. A time covers the load's start, five reads, a record and a batch.

| Load | Peak resident memory so far | Time |
| --- | --- | --- |
| 4 batches of 1.4 million empty names | 65 MB | 0.2 s |
| 12 batches that lack their last byte | 68 MB | 2.0 s |
| 1,100 such records | 87 MB | 4.1 s |
| 1,024 long polls | 91 MB | 0.1 s |
| 50 clients that read no response | 91 MB | 2.2 s |
| 4,000 silent connections; 1,000 incomplete headers | 91 MB | 0.6 s each |
| 1,000 concurrent 64 KiB records, all accepted | 93 MB | 0.8 s |

**Followers.** A silence timeout would have fixed the event stream's hang, but not a proxy that buffers it. The Go client
therefore repeats long polls of 5 s, and its event parser is gone.

**Servers.** The same kinds of load, in this order on one replica with a roster of 200, found two faults.

| Load | Peak before | Fix | Peak after |
| --- | --- | --- | --- |
| Changes of 8 MB with 2.8 million empty members | 1,095 MB | Count the values before decoding | 140 MB |
| 1,200 member connections with an incomplete part | 196 MB, with that fix | | 207 MB |
| Incomplete TLS handshakes up to the limit | 273 MB | 1,024 instead of 4,096 | 225 MB |

With 3,600 such member connections the peak was 353 MB, or 263 MB with `GOMEMLIMIT=200MiB`, before any handshake. A server's memory grows with its members.
