# A backup whose transfer was cut short passed its check

**Found by** an independent tester of the operator's tools.

**Symptom.** The first fifth of a replica's backup, from a `tar` stream, was restored with 4 of 24 blocks and exit code 0.

**Cause.** The marker of the height and the manifest follow the blocks in the stream, and a directory without them counted as one of a new node.

**Fix.** Every release's backup has that marker. Blocks without it are a problem, unless the consensus state or the entry index shows a node's own directory.

**Test.** `TestNoCommandSucceedsWhereCheckFails`. **Cost.** None.
