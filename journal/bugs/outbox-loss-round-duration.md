# A lost outbox was reported for future blocks

**Found by** an independent tester of the operator's tools. After the round duration was raised, the omission of a lost outbox kept growing,
and `dismiss-loss` waited 106 s. A test then showed that a lowered duration could end it too early.

**Cause.** The gap ends at the round of the node's start, which was computed with the round duration of the block being scanned.

**Fix.** A change of the duration renumbers the end of an unfinished gap, and no stored end may exceed that of the present start.

**Test.** `TestLossOfTheOutboxEndsAtTheStartDespiteAnotherRoundDuration`. **Cost.** None.
