# Blocks fetched after a raised retention had no hash records

**Found by** an independent tester of the operator's tools. The lead came from reading. Once pruned, those blocks could not be compared with `trusted_checkpoint`. The same lead named `store import`, which does write the records.

**Cause.** The extension opened its store without `KeepsHashes`.

**Fix.** It keeps them, and its commit copies them once the blocks are known to link to the ledger copy.

**Test.** `TestRaisedRetentionKeepsTheHashesOfFetchedBlocks`.

**Cost.** One write of 12 bytes for each fetched block.
