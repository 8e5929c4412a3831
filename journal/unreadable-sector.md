# An unreadable sector prevented the start

**Found by** a review of our assumptions about the kernel, and shown by an independent tester of the core. With EIO from its last blocks or its consensus state, a
replica exited at every start, although other damage there needs no operator.

**Cause.** Recovery took only a wrong checksum for damage.

**Fix.** During recovery, a read that fails is repeated sector by sector. A sector that fails again reads as zeros, and is overwritten with them. That makes the
disk remap it, and keeps a lost vote from reappearing after later ones. The checksums then treat it as any damage: blocks are fetched again, and the replica
recovers from its peers as one with an old disk. A member's private files are never overwritten like this, since no peer has them.

**Test.** `TestUnreadableSectorIsHandledLikeAZeroedOne`. No real device with bad sectors was available.

**Cost.** A read error that lasts for two attempts but would have passed later costs the sector.
