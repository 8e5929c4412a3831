# A restored archive was called damaged

**Found by** an independent tester of the clients.

**Symptom.** An intact backup's `inbox/` was copied over a new inbox. Reads got 503, and the alarm advised moving the log away.

**Cause.** A backup has no index. The old index stayed if its last offset was no item of the log, because that also happens when the item is damaged.

**Fix.** In that case the node follows the log from its start. If intact items lead past the offset, the index is another log's, and is rebuilt.

**Test.** `TestRestoredLogReplacesIndexThatEndsInsideAnItem`. **Cost.** Such a start reads the log once more.
