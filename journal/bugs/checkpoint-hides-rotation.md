# A checkpoint hid a pending rotation from a restored key file

**Found by** the developer of the [rotation markers](pending-rotation-restore.md), as their limit. After a lost disk, a node with the previous key file and a checkpoint after the marker saved a repeated request twice.

**Cause.** The node read no marker, so it took the blocks after its checkpoint for searchable.

**Fix.** While `lost_outbox` is reported for skipped blocks, the past of keyed requests is unknown up to the node's start. New ones get 409, with the advice to check the key file.
Those that it accepted before the report [wait](takeover-with-previous-key.md). `dismiss-loss` ends both.

**Tests.** `TestCheckpointHidesNoPendingRotationWhileTheLossIsReported`, `TestRequestsBeforeTheLossReportWaitForItsDismissal`.

**Cost.** Until the dismissal, such a node refuses unsaved keyed requests with a time before a minute after its start, and for a day those without a time.

**Open.** After a dismissal with the previous key file, the repetition is sent (`TestKnownIssueCheckpointHidesAPendingRotation`). So is one after an earlier release's rotation.

## Regression

**Found by** an independent tester of the fixes. A standby that had started from a checkpoint refused new keyed requests for a minute after its takeover, and held earlier ones until `dismiss-loss`. No key had been rotated.

**Cause.** A standby passes no barrier, so its unknown past ended at the active node's latest record.

**Tried and undone.** We ended the unknown past at the standby's start once its key file had recognized a later record. Another tester showed that a backlog from before a rotation
is recognized too: a standby with the previous key file then delivered a cancelled record. A wait is the lesser fault, so it stays (`TestKnownIssueStandbyFromACheckpointHoldsLaterRequests`).

**Open.** A standby with the previous key file sends a repetition if no public entry follows the first copy (`TestKnownIssueCheckpointHidesARotationFromAStandby`). It sees no trace of the active node's records.
