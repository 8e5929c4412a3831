# A checkpoint hid the loss of an outbox

**Found by** an independent tester of the operator's tools.

**Symptom.** A member lost its disk, started from a checkpoint, posted a record, and then fetched the whole ledger to end the omission
`unscanned_blocks`. It listed one of its four submissions, with no omission.

**Cause.** An empty disk counts as a loss once the scan meets any public entry. Up to 3,600 skipped blocks counted as having none.
When they were scanned later, the outbox was no longer empty.

**Fix.** A skipped block after the admission of a member that is active counts like one with a public entry.

**Test.** `TestEmptyDiskReportsALossForTheBlocksBeforeItsCheckpoint`.

**Cost.** An active member whose first start is from a checkpoint reports `lost_outbox` until `meridian outbox dismiss-loss`.
