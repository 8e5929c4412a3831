# Evicted connections kept their headers

**Found by** repeating `TestNoKindOfClientStarvesAnother`. In one of six runs, 1,000 incomplete headers took the private process from 149 to 209 MiB. The test had once run out of memory, probably for this reason.

**Cause.** Incomplete headers share 1 MiB, which takes about 30 MB when parsed. An eviction freed its part of that budget at once, but the parsed header only when the connection's goroutine next ran.
The scheduler can run every other reader first. No token is needed, and a server's admin address has the same listener.

**Fix.** An evicted header counts until its goroutine reads, writes or closes. While those exceed 128 KiB, no further header bytes are handed to the parser.

| Listener | Highest heap goal for 1,000 such headers, on a busy machine | Runs |
| --- | --- | --- |
| Before | 41 to 172 MB, over 60 in 9 | 30 |
| Counting only goroutines that are inside a read | 32 to 109 MB, over 60 in 3 | 30 |
| Counting those that are parsing too | 31 to 48 MB | 40 |

**Test.** `TestHeadersWaitUntilEvictedConnectionsHaveDroppedTheirs`. **Cost.** A mutex for each write. During such a flood, other headers wait for the scheduler.
