# A resumed node sent what its replacement had cancelled

**Found by** an independent review of the design, and shown on real processes. A node was frozen. A second one took over, cancelled a
record and stopped. The first resumed and sent the record.

**Cause.** Only a worker's report of a duplicate undid a node's conclusions, and the two processes never met.

**Fix.** A block without this process's share, an attempt window or more after the last one that two groups had, ends the term: another process can
have passed its barrier by then. The node reopens the gap, waits for a barrier and decides the past of every queued request again. A header
ahead of the blocks already stops attempts, and a cancellation is confirmed only with a current tip, since both can precede the missed blocks.
The hold rule counts the barrier as part of the outage, so that it does not end in a burst. Decoys wait too, and nothing here reads the outbox.
A first version counted only accepted shares. The adversary tests showed that one dishonest aggregator could then exceed its bound on exclusions.

**Test.** `TestResumedProcessSendsNothingThatItsReplacementCancelled`, `TestResumedProcessConfirmsNoCancellationBeforeItHasTheMissedBlocks`,
`TestOnlyAnAbsenceEndsTheTerm`.

**Cost.** A member's outage of 3 or more rounds lasts 3 rounds longer. Its backlog is held accordingly.
A node that is cut off stores a cancellation, and answers 503.

**Remainder.** Seed 747 of the property test lets two processes alternate, each silent for two rounds. Neither counts that as an absence. A cancellation
therefore always looks for a saved copy (`TestCancellationFindsWhatWasSavedInAShortAbsence`), and [waits for the other's attempts](overlapping-terms.md).
