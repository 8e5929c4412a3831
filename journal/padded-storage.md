# Storage with full blocks

Padding makes every block 128 entries, or 136 KB: 11.7 GB a day per copy. All figures are from a loaded 32-core machine.

## The member's window

| Option | Result |
| --- | --- |
| A fixed block count | Exceeds 25 GB fourfold if `round_capacity` is raised to its maximum |
| Sum the file sizes | Uses all 25 GB, but entries of 1 byte have a larger index than payload, and the witness window needs a block count |
| Count every block as full, under the parameters of its height (chosen) | A hard bound without I/O: 34 hours of blocks, about 18 GB in practice |

A copy that predates the window must not be pruned unasked. Marking new directories, not old ones, makes a lost marker keep
data. The store has no gaps, so such a copy keeps growing until its owner sets `retain_gb`.

## The entry index

The guess that 11 million entries a day need a new index was wrong. At 4 million entries (`BenchmarkFourMillionEntries`) an append
takes 0.50 ms at the median, 4.4 ms at p99 and 26 ms at most, including the hashing of the entries; a lookup takes 0.2 to 0.3 ms,
and the store holds 83 KB of heap. Merges now span a quarter of the window, which bounds the index's temporary size.

Appends waited for the mutex that a lookup holds during I/O. Immutable snapshots would still need a lock for a rebuild, so an
append only tries the lock, and the next append or lookup indexes the skipped block.

## Swarms

`BenchmarkSwarmAppend`, 200 members that keep 8 blocks and index only on demand, three runs:

| | Processor time per block and member | Written per block |
| --- | --- | --- |
| Separate files | 107 to 118 us | 136 KB per member: 816 MB/s at 6,000 members |
| Equal segments hard-linked (chosen) | 28 to 31 us | 136 KB per segment phase: 1.1 MB per process |

Real members have a disk each, so the shared disk was an artifact of running them on one machine. A swarm's figures therefore omit
about 85 us per block and member. `dev` does not share the replicas' segments: one damaged file would damage all nine copies.

## Backups

Updating a backup in place would overwrite the only copy of an outbox after its node lost the disk. Each backup is instead a new
directory that hard-links what the previous one holds. Logs are split into parts, because a file that grew cannot be linked.
