# The archive and its search

## Problem

The ledger copy is a window, so a member must keep its records and their proofs elsewhere, and find a substring among a million of
them in 200 ms. The whole member has 50 MB, of which an idle one already used about 40. Its disk access must go through `vfs`, which
keeps it away from the send instant and lets tests fail each call.

## Libraries

One million generated DCSA events of about 800 bytes, in transactions of 500 without fsync, two threads, one run each on a loaded
machine. The program without a library peaks at 8 MB.

| Library | Peak resident | Load | Disk | Part of a container number, cached |
| --- | --- | --- | --- | --- |
| bbolt 1.5, bodies and IDs only | 431 MB, mostly mapped | 32 s | 868 MB | no index |
| Pebble 2.1, the same, 2 MB cache and memtable | 33 MB | 19 s | 252 MB | no index |
| Bleve 2.6, words | 495 MB, mostly mapped | 139 s | 717 MB | 356 ms; a whole word 0.5 ms |
| modernc SQLite 1.63, FTS5 trigrams, no ID index | 22 MB | 185 s | 1,221 MB | 4 ms |
| Chosen: log, catalog, `hashindex` and bit-sliced trigrams | no more than an empty node: 40 MB each | see below | 1,572 MB with proofs | 12 to 15 ms for a whole number, over HTTP |

SQLite was better than expected, and is the faster search. Its 14 MB do not fit, and it would do its own I/O outside the gate and the
simulated disk. With a larger memory budget it would be the first choice.

## The text index

A word index misses parts of a number. Filters per group of records would be smaller, but UUIDs and times put almost every trigram of
digits into every group (argued, not built). So each record has a row of 4,096 bits, stored by columns, and long records have
several. Every candidate is compared with its body, so the index affects only speed.

We assumed a warm page cache; the machine kept almost none, which made disk reads the limit.

| Change | Before | After |
| --- | --- | --- |
| Read 8 segments concurrently: container number, evicted cache, alternating | 196, 186, 199 ms | 130, 86, 72 ms |
| 16 KB read buffer: a search that reads every body | 7.2 to 10.1 s | 4.8 to 5.7 s |
| Catalog reads that grow while sequential: worst count of the timeline | 650 to 1,140 ms | 220 ms |
| Keep the key index's files open during a transaction: generate and archive 100,000 records twice | 59 s of CPU | 27 s |

## Structure

Received and sent records have separate archives and scans. A single one would have made the inbox wait for the outbox, and for a
scan of the whole ledger after an upgrade. The cost is reading each block twice.

The former inbox was a trie that was both data and index, so damage to either needed the ledger. Now only the log is irreplaceable.
It stores bodies expanded, which the former inbox avoided: searching would otherwise decompress a pack for each candidate. A hostile
sender can thus cost a recipient about 100 KB per entry instead of 1.4 KB. Compressing bodies would not prevent that, since 50 tiny
records in one entry need 40 KB of index and metadata.

An automatic rebuild used to need only the blocks. With a replaced key file it would have discarded the records of the lost key, so
it now needs every key too.

A scan of a day of foreign entries on 4 cores took 148 to 231 s in release 1436264, extrapolated from 256 blocks in memory
(`BenchmarkCatchUp` in `inbox`).
