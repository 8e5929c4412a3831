# An outbox cursor skipped new submissions after a restore

**Found by** an independent tester of the clients. An export that continued from its last cursor had 2 of 10 new submissions, and succeeded.

**Cause.** The cursor was a sequence, which a restored outbox assigns again.

**Fix.** A cursor also has the start of its submission's ID and the time of submission, and is refused if the outbox has another submission there, or
none. A cursor of an earlier release is refused if the archive has records that the outbox lacks.

**Test.** `TestCursorOfReplacedOutboxIsRefused`. **Cost.** Such a client must list again, from the start or from a time.
