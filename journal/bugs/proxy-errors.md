# A proxy's error passed for the node's refusal

**Found by** an independent tester of the clients. After a proxy's 502 or 504, commands exited with 1, and the Go client returned an `*Error`, which means a
refusal, although the record was saved.

**Cause.** Every status from 300 on became an `*Error`. So did the node's own 500, after which a write can still be on the disk.

**Fix.** Only the node's JSON with a status below 500, or with 503, is a refusal. A proxy's response matches `ErrForeignResponse` and gives exit code 3, also
for its 404, which had meant that a record does not exist. `GetStatusCode` still returns every code. The console applies the same rule.

**Tests.** `TestOnlyTheNodesRefusalIsAnError`, `TestProxyErrorMeansThatTheNodeIsUnreachable`.

**Cost.** A Go program that read such a status from `*Error` must call `GetStatusCode`.
