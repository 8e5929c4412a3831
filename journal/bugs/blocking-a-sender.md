# Three faults of blocking a sender

**Found by** a model's review of the blocklist, and its first run on real processes.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A backup lacked the blocked senders, so a restored node accepted them again and no longer reported their missing records | `inbox/blocked` had no rule in the list of a data directory's files | It is copied, and so is the log of a purge that is committed but not renamed | `TestBackupsKeepTheBlockedSenders` |
| A block during a rebuild dropped records that the member had received, and an unblock brought refused ones back below its readers' cursors | The action took effect at the scanned height | It takes effect at the tip, and waits while the node catches up | `TestBlockingDuringARebuildKeepsEarlierRecords` |
| A blocked sender's hold made every list exit with 6 for 100,000 blocks | Only a later pack ends a hold, and those were refused | The first blocked height ends it, as a revocation does | `TestBlockingEndsTheHoldOfASender` |

**Cost.** Each block looks at every open hold, of which there are at most 1,024.
