# A restarted member sent nothing on a saturated host

**Found by** `make test` on two cores of a busy machine, at decb220. In `TestPromisesHoldUnderFaults`, the member that restarts for a key rotation finished none of its 233 requests in two minutes. No other rule was violated.

**Repetition.** In one of 16 further runs on two cores, that member saved nothing for over a minute. Its shares were accepted and its blocks arrived on time, but its queued requests had the reason `paused`.

**Cause**, from one dump of that run's goroutines. One call of `Advance` verifies up to 256 requests, and the writer gets no newer view until it returns. It was waiting for the entry index,
as the clients' polls of their queued requests do. The private process had 9% of a core, because of its [low priority](private-process.md).

**Not fixed, and no fix was tried.** A bound on the lookups of one call would let the writer see each block. `TestKnownIssueAPIYieldsToOtherProcesses` shows only the priority.

The run of `make test` before it, at 98cd4fc, failed in `TestDiskLoss`: 199 of 230 rounds were void, and the replicas raised `processor_overload`. Neither test was changed.
