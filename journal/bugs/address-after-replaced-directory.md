# A member did not start after a kill and the replacement of its directory

**Finder.** CI, in `TestRestoredOutboxOfPublicEntriesIsReported`. It repeated in the first run of the operator procedures beside other load.

**How it showed.** A member was killed, its `data_dir` was replaced by a copy, and it was started at once. It exited with `api_address: address already in use`.

**Cause.** The killed node's [private process](private-process.md) holds the socket until it has exited, which a pending write or its low priority can delay.
The new node waited for that process only if it found its lock, and otherwise for 250 ms. The lock was in the replaced directory.
The same short wait had to cover the time between the release of the lock and that of the socket.

**Fix.** Every bind of `api_address` is retried for 10 s. The wait is logged after 2 s, and SIGTERM ends it. The short timeout is gone.
Our first version waited before the first packet. An independent checker pointed out that the old process exits later with a larger outbox, so the traffic now starts first.

**Tests.** `TestStartWaitsForTheAddressOfAPredecessorWithoutLock` holds the address until the node has logged its wait and dialed a server. Without the fix the node exits.
Two fixtures deleted or swapped a killed member's files while its child could still write to them. They now wait for the child's exit first.

**Cost.** A real conflict over the address is logged after 2 s and ends the node after 10 s, not 250 ms. The node sends cover traffic meanwhile.
