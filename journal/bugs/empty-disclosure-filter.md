# An empty parameter widened a disclosure

**Found by** an independent tester of the clients.

**Symptom.** `GET /v1/disclosure?query=$UNSET&since=...` disclosed every record since that time. The command refuses the same input.

**Cause.** The node took an empty parameter for an absent one.

**Fix.** An empty filter of a disclosure gets 400. The Go client and the console never send one.

**Test.** `TestInvalidRequestsQueueNothing`. The tester's script passes. **Cost.** A program must omit the filters that it does not use.
