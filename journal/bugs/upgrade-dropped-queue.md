# The upgrade ended queued requests of an intact outbox

**Found by** an independent tester of the private half. Records that 359ac9d had queued after a start from a checkpoint
became `unverifiable`, and so did its public entries after `key rotate`.

**Cause.** That release set `MayBeSaved` on records that it went on to send, and the writer took the flag for a prohibition. A public entry
without the input of its seeds counted as unknown after any rotation.

**Fix.** Only `MayBeSaved` with `NeedsNewEntries` prohibits sending. Both kinds are sent unless there is a sign of another outbox, or, for the
public entry, the ledger had the new key in blocks that the node missed.

**Tests.** `TestQueueOfAnEarlierReleaseIsSentUnlessTheOutboxIsRestored`, `TestRecordThatAnEarlierReleaseMayHaveSavedIsNeverReportedCancelled`.

**Cost.** After a restore that leaves no sign, these requests are sent as 359ac9d would have sent them.

A first start from a checkpoint needed [a second fix](upgrade-after-checkpoint.md).
