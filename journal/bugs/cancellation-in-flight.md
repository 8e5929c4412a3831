# A record was sent again after a refused cancellation

**Found by** an independent tester of the private half. The record's only attempt was in a void round. `cancel` got 409 during the whole pause, and the record was delivered afterwards.

**Cause.** An attempt in flight made the node refuse the cancellation without storing it.

**Fix.** The node stores the tombstone, as it does after a restart, and decides once the attempt has ended.
If that attempt saved only some entries of a record or pack, the cancellation came too late and the node sends the others:
recipients can decrypt the saved part, so `cancelled` would mislead.

**Test.** `TestCancellationDuringAnAttemptPreventsLaterAttempts`.

**Cost.** Such a cancellation waits for the block of the attempt, and posts a tombstone even if it turns out to be too late.
