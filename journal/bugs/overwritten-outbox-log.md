# An outbox log that was overwritten in place went on acknowledging requests

**Found by** the project's own review of directory ownership. After `cp` of an older log over the open one, new requests were acknowledged, and unreadable at the next start.

**Cause.** The node appended at the offset that it remembered, behind a hole at which a replay stops.

**Fix.** Each transaction reads the previous commit frame back, and fails unless it is the one that this process wrote. The node then rewrites the log if it can
still read every request, and otherwise refuses submissions. A request that is read from the log must also have the expected number.

**Test.** `TestLogOverwrittenInPlaceAcknowledgesNothing`.

**Cost.** One frame is read from the page cache per transaction. Requests that the overwrite destroyed stay lost.
