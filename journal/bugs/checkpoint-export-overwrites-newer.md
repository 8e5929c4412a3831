# `checkpoint export` replaced a checkpoint with an older one

**Found by** an independent tester of the operator's tools. The lead came from reading. An export from a lagging replica overwrote a newer file and exited with 0.

**Cause.** The command checked only that the file was a checkpoint.

**Fix.** It refuses to replace a valid checkpoint of the same ledger that has a greater height.

**Test.** `TestCheckpointExportKeepsANewerCheckpoint`.

**Cost.** None.
