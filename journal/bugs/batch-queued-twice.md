# One batch queued its keyless items twice

**Found by** an independent review of the design, and shown on real processes. If one item of `POST /v1/batch` repeated a request whose cancellation was
unconfirmed, the items without an idempotency key were saved twice.

**Cause.** The handler waited for the confirmation and then called `Submit` again to get fresh states. `Submit` is idempotent only for items with a key.

**Fix.** `Submit` is repeated only after a refusal, which stores nothing. After a success the handler reads the states by ID.

**Test.** `TestBatchWithACancellingItemIsQueuedOnce`. **Cost.** None.
