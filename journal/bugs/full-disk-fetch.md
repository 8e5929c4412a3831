# A full disk causes a second fetch

**Found by** reading the code that [buffers blocks](../gap-schedule.md). After ten minutes with a full disk, a member drops blocks from memory, and later fetches
them again. Its own or received records can have filled the disk. Test: `TestKnownIssueFullDiskCausesASecondFetch`.

**No fix is possible.** Take two members with equal disks, of which one has filled its disk with records that it must keep. Blocks go on arriving, and its
memory is finite, so it must drop some whose records it could not store. It then either fetches them again, which the other does not, or loses those records.

We designed two mitigations, and built neither.

| Option | Why it fails |
| --- | --- |
| Reserve space for the ledger copy | The archives stall instead, which holds back pruning until the reserve is full |
| Every member fetches all blocks twice | It doubles the servers' traffic, and a longer outage needs a third fetch |
