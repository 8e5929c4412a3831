# A delivered record was briefly reported cancelled

**Found by** an independent tester, who cancelled long records during their first attempt while other clients read their states. 7 of 354 records got one wrong answer.

**Cause.** A status read saw that the request was undecided. The next block then certified some entries, which ended the attempt and voided the cancellation. The read saw only the end of the attempt.

**Fix.** `decideItemPast` checks again after its lookups that the request is undecided.

**Test.** `TestBlockDuringAStatusReadConfirmsNoVoidCancellation` certifies the block within the read.

**Cost.** None.
