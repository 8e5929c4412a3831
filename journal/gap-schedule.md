# Fetching a gap on a public schedule

## Problem

A member stopped requesting a gap while 19 blocks waited for its disk. At 48 MiB/s that is a stall of 51 ms, which one sync of the outbox can cause.
Reading the code showed three more ways in which local load reached the requests:

- One connection's goroutine verified all responses in order, and only ten could be outstanding.
- The next request went to the connection whose last response had been read fastest.
- The size of a request followed the blocks that had been verified so far.

## Options

Only the chosen ones were built.

| Question | Option | Verdict |
| --- | --- | --- |
| Who verifies? | The goroutine that writes the disk | A replica that sends one bad block could time the reaction, and so the disk |
| | Each connection, at arrival; only the hash links are checked in order | **Chosen.** It needs the configuration of any height, which the transitions give |
| How late may a response be read? | A second, with one decision a round | 48 MiB would be in flight, so slow links would need congestion control of our own |
| | Four requests on each of eight connections, used in turn | **Chosen.** A third of a second at the full rate |
| What if the disk stalls? | Pause the requests | The leak |
| | Spill to a file | The same disk |
| | Buffer 108 MiB, then drop blocks, and repeat their whole section of 8,192 at half the rate | **Chosen** |
| | Repeat the whole gap | It hides more, but a stall near the end of a month's gap would cost eight hours |

## Results

On captured packets, a gap of 69 MB took 1.297 s, and 1.302 s at a member whose disk stalled for 5 s.

**Wrong guess.** A fixed delay of 500 ms before a second request made distant members ask eight replicas for one chunk. In the simulator they were sent 60 MB
for 8.6 MB of blocks. The delay now grows with the round trip, and doubles with each copy.

**Another.** Twelve live blocks in memory seemed enough above a gap. When 2,000 distant members returned together, their gaps took over a minute, so they fetched again
the blocks that they had received meanwhile, and never gained. Up to 220 now stay above a short gap. While most replicas answer that they are at their rate limit, a member
sends no second request and keeps its connections.

## What remains

No finite memory hides every stall. One of over two seconds during a fast fetch shows as a repeated section. Requests have the size for full blocks, so
the small blocks of the first release come no faster than padded ones, a day in four minutes.

## A changed retention

The same transfer fetches the earlier blocks when the retention is raised. They go to a second store, which is renamed into the first when it is complete.
Treating them as damaged blocks would have cost an fsync each, and stopped every lookup meanwhile. Fetching the whole copy again would have stopped all reads.
A review by another model found that a fetch that ends at the old start of the copy shows whether the outbox had delayed pruning. It now goes on to the tip, and discards the rest.

Lowering the retention pruned nothing, because a segment of 16,384 blocks is pruned whole. The store now splits such segments when it opens, where no reader can race with it.
