# A checkpoint hid a pending rotation from a restored key file

**Found by** the developer of the [rotation markers](pending-rotation-restore.md), as their limit. After a lost disk, a node with the previous key file and a checkpoint after the marker saved a repeated request twice.

**Cause.** The node read no marker, so it took the blocks after its checkpoint for searchable.

**Fix.** While `lost_outbox` is reported for skipped blocks, the past of keyed requests is unknown up to the node's start. New ones get 409, with the advice to check the key file.
Those that it accepted before the report [wait](takeover-with-previous-key.md). `dismiss-loss` ends both.

**Tests.** `TestCheckpointHidesNoPendingRotationWhileTheLossIsReported`, `TestRequestsBeforeTheLossReportWaitForItsDismissal`.

**Cost.** Until the dismissal, such a node refuses unsaved keyed requests with a time before a minute after its start, and for a day those without a time.

**Open.** After a dismissal with the previous key file, the repetition is sent (`TestKnownIssueCheckpointHidesAPendingRotation`). So is one after an earlier release's rotation.
