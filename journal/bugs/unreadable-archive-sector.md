# An unreadable sector closed an archive

**Found by** an independent tester of the [fix for the ledger copy](unreadable-sector.md). With EIO from one sector of an archive's index or commit
file, reads gave 503 until an operator acted, although the node repairs a wrong checksum there by itself.

**Cause.** The archive took only a wrong checksum for damage.

**Fix.** All its files are opened through one wrapper, which reports a bad sector as damage. A sector is bad if it fails twice, and an uncached read
of the commit file or the log succeeds after each failure. Any other EIO is an outage and discards nothing. That matters even for the index, which is
the only way to the records behind a damaged frame. The repair replaces or truncates the file, since a partial write to a bad sector fails too.

**Tests.** `TestUnreadableSectorIsRepairedLikeOtherDamage`, `TestReadOutageDiscardsNoPartOfAnArchive`. No real device with bad sectors was available.

**Limit.** A bad sector of the log needs a backup once its blocks are pruned, like other damage there. If it is the last, the scan waits with an alarm.
