# One of two alternating processes cancelled a record that the other had sent

**Found by** seed 747 of `TestRandomEventsKeepEveryAnswerTrue`.

**Cause.** An absence of less than an attempt window [ends no term](resumed-writer.md), so both processes counted as the writer.

**Fix.** A process that took part in a round can make attempts for less than two more windows. After a block without its own share, a node therefore
confirms no cancellation until it has scanned the blocks of those rounds, or has attended them. It stores the cancellation meanwhile.
A barrier of a whole window of attended rounds was rejected, because a member that misses every third round would never write.

**Test.** `TestCancellationWaitsForTheAttemptsOfAnOverlappingTerm`.

**Cost.** For 5 rounds after a missed one, by default, a cancellation waits, and so do later records with its ordering key.
