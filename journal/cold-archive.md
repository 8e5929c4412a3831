# A replica's window and cold archive

**Problem.** Every replica kept every block on its own disk: 14.7 GB a day, 54 TB in ten years, and 200 TB at the world load. A replica with an empty disk
fetched all of it before it voted. At the 48 MiB/s that peers serve, ten years take 12 days, during which its group has no slack.

## The unit of the archive

| Option | Assessment |
| --- | --- |
| The store's segments, with their offset files | They hold up to 16,384 blocks, or 2.8 GB, so a read needs ranges and a trusted index. Their bounds differ between replicas, which could not share a bucket |
| One object a block | 315 million objects in ten years, and a round trip for each block |
| **32 blocks at fixed heights** | Chosen. 5.4 MB, which is read and verified whole. Keys follow from the height, so there is no index, and any replica can write or repair any object |

These were compared by calculation, not by experiment. The cost is that a catch-up request of 1.5 MiB can load 5.4 MB. A cache of 12 objects and the prefetch of the
next one hide that for sequential readers. Loads are limited to 64 MiB/s, so random requests cannot take a replica's processors.

## Trust

Every read checks the certificate under the configuration of that height, the body and the links within the object. Our first version kept any existing object that
verified. While writing the test with two branches we saw that a discarded branch verifies too, so blocks must also link to the window's own. The second version then overwrote such an object. An independent
review showed that a replica on the discarded branch would thus destroy a shared bucket's only copy, so it now raises the alarm and leaves the choice to the operator.

The verified height is kept only in memory. A restart reads the oldest segment's objects again, which is cheaper than a marker that could outlive an emptied bucket.
Reading all of ten years periodically would cost more than storing it, so a start lists the keys, a scrub reads one random object a minute, and any damage starts a new listing.
That finds a lost bucket at once, and a single flipped bit only by chance or by `store check`.

## Never delaying a round

A block request holds one of the server's slots for members' work. We first meant to wait there for the archive, until we saw that a hanging bucket would then take all slots.
Answering "no blocks" during a load would make members cycle through the replicas. Instead, such an answer comes from a goroutine of its connection, in order.

## An empty disk

The next block depends on the entry IDs of the last 256. Starting at the tip would mean waiting for 256 rounds, and for ever if the ledger needs this replica's vote. So peers send the
checkpoint 320 blocks below their tip. The older blocks go straight to the archive, over a separate connection. A dishonest peer can send a later checkpoint, which delays that replica by up to 256 blocks,
or for good if the ledger needs its vote. Fetching the blocks before the checkpoint would remove that; it is not built.

The default archive is inside `data_dir`, and backups copy it. A sibling directory would have made a restore of all replicas from their backups lose the history silently.

## Rates

`BenchmarkColdArchive` and `BenchmarkRefill` of `test/largeledger`, with blocks of 425 KB on four shared cores. The first two rows are three alternating runs over 2.7 GB in a directory.

| MB/s | Before | After | Cause |
| --- | --- | --- | --- |
| Writing | 59 to 61 | 102 to 109 | A profile showed half of the time in growing an object's buffer block by block |
| Checking | 556 to 623 | 1,562 to 1,757 | One mutex covered the verification of every block. Up to eight objects are now read at once, but not across a change: the store keeps one configuration, and replays all changes to go back |
| Refilling from the others' windows | 33 | Not repeated | |
| Refilling from the others' archives | 29, 23 | 29, 29 | See below |

A refill asked a random replica for every 1.5 MiB, over a new connection, and each of them loaded that object and the next from its archive. We expected that to be many times slower than from a window.
It was not, because eight replicas shared the waste. One replica now serves a whole object. In the second pair of runs, the whole ledger used 125 s of processor time instead of 181 s.
The rate follows from one request each 25 ms and the serial write, and leaves most of a link to the rounds. A year of the world load would take nine days, so a group should share a bucket.

A distant bucket, and a member's catch-up through the archive, have not been measured.
