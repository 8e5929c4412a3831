# Imported blocks left no hash after pruning

**Found by** an independent tester of the operator's tools, by reading. It was not shown on real processes.

**Cause.** `store import` appended blocks without [their hash records](pruned-hashes.md), so `trusted_checkpoint` could not be compared with them once they were pruned.

**Fix.** It writes the records, for any node, since an empty destination has no role yet.

**Test.** `TestImportKeepsTheHashesOfItsBlocks`. **Cost.** One more write of 12 bytes per imported block.
