# A damaged commit slot dropped an archive's last records

**Found by** the test of [unreadable sectors](unreadable-archive-sector.md), and then repeated with one flipped bit. If the blocks of the last commit
were already pruned, damage to its slot removed their records. The archive reported a gap.

**Cause.** The commit file fell back to its older slot, and the scan overwrote the rest of the log as an interrupted transaction.

**Fix.** If a slot is lost and the rest of the log begins in a pruned block, the commit file is derived from the log, as if both slots were lost.

**Test.** `TestDamagedSlotOfTheCommitFileLosesNoRecordOfAPrunedBlock`. **Cost.** All pruned blocks then count as a gap.
