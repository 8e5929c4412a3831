# A node refused to cancel a record and then sent it

**Found by** an independent tester of the clients. A node that had started from a checkpoint answered that a new record might be saved already,
and then made the first attempt itself.

**Cause.** An unknown past forbade the cancellation but not the attempt. Recipients drop a repetition, but not a record that was cancelled before.

**Fix.** A request with an unknown past is refused, or becomes `unverifiable` if it is queued. Cancelling it stores that outcome durably. It gets no
tombstone: the property test showed that one can repeat an entry of the unreadable blocks, which would identify the member.

**Test.** `TestCancellationWithUnknownPastStopsAllAttempts`.

**Cost.** For a day after a checkpoint that follows the member's admission, and while a lost outbox is reported, keyed records must state their time.
