# A client's clock replaced the lookup

**Found by** an independent tester of the clients. After a lost disk, a client whose clock was 40 s ahead repeated two requests. The saved one
could be cancelled, and the cancelled one was delivered.

**Cause.** A stated time between the node's start and the present marked a request as new.

**Fix.** Every keyed request is looked up. A stated time, less a minute, only bounds the blocks that the node must be able to read.

**Test.** `TestClientClockThatIsAheadSparesNoLookup`, `TestWrongStatedTimeRepeatsNoEntry`.

**Cost.** Keyed requests are refused for a minute after a checkpoint or a replacement of the key file, even if they state the present time.
