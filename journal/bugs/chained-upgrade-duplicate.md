# A public entry was saved twice after an upgrade through another release

**Found by** an independent tester of the operator's tools, with the steps of [the direct upgrade](upgrade-after-restore-duplicate.md) and the second or third release in between.

**Cause.** That fix took its horizon from a time that only this version stores at the conversion. The other releases left it 0, or stored it without the ten minutes that were then subtracted.

**Fix.** A submission of format 1 identifies such an outbox. The horizon is the earliest stored time that follows the conversion: that of the first later submission, of the first gap, or of a pruned one.

**Test.** `TestRepetitionFromAPrunedBlockOfVersion1IsRefusedAfterALaterRelease`.

**Cost.** Such a node, once it has pruned blocks, also refuses unknown keyed requests with a time before its first upgrade. Until its first submission after that upgrade, the horizon can be later.
