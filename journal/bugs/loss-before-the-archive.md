# A cancelled record was sent despite a reported loss

**Found by** an independent tester of the private half. Only `outbox` was restored, and a request was repeated whose
tombstone was pruned and a day old.

**Cause.** The loss was taken to start at the first block that the archive had not scanned.

**Fix.** It starts after the outbox's own cursor if that is lower.

**Test.** `TestCopiedOutboxThatIsOlderThanTheArchiveSendsNoCancelledRecord`.

**Cost.** Keyed requests without a time are refused in that case until `dismiss-loss`.
