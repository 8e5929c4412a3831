# An unreadable sector prevented the start

**Found by** a review of our assumptions about the kernel, and shown by an independent tester of the core. With EIO from its last blocks or its consensus state, a
replica exited at every start, although other damage there needs no operator.

**Cause.** Recovery took only a wrong checksum for damage.

**Fix.** During recovery, a read that fails is repeated sector by sector. A sector that fails again reads as zeros, and the checksums treat it as any damage: blocks
are fetched again, and the replica recovers from its peers as one with an old disk. After a successful recovery the zeros are written. That makes the disk remap
the sector, and keeps a lost vote from reappearing after later ones. A member's private files are never overwritten like this, since no peer has them.

The first version overwrote any number of sectors at once. An independent tester showed that a read outage during one start then erased a whole chain, and that
`store check` passed an unreadable tail. Now at most 8 sectors count as bad, each in a file that is otherwise readable, and only when a node opens its own store.
The same tester found that an unreadable count of the outbox closed it; that file is now replaced, and the outbox reported as possibly incomplete.

**Tests.** `TestUnreadableSectorIsHandledLikeAZeroedOne`, `TestReadOutageErasesNothing`, `TestUnreadableCountIsReplacedAndReported`. No real device with bad
sectors was available. Archives have [their own rule](unreadable-archive-sector.md).

**Cost.** A read error that would have passed can cost up to 8 sectors. A file of one sector that is unreadable still prevents the start.
