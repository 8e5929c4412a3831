# `/v1/outbox?before=0` listed every submission

**Found by** an independent tester, as a lead. `/v1/records` listed nothing before its zero cursor.

**Cause.** A descending selection takes sequence 0 for the end.

**Fix.** The explicit cursor `0` gives an empty descending page.

**Test.** `TestNoSubmissionPrecedesTheZeroCursor`.
