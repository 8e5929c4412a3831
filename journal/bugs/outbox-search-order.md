# An outbox search was not in submission order

**Found by** an independent tester of the clients. Eight matches came in the order 7, 1, 6, 3, 4, 5, 2, 0.

**Cause.** Saved matches were listed in the order of the archive, which is the ledger's.

**Fix.** The archive only supplies candidates, which are sorted by sequence: all at once up to 2,000, and otherwise for 4,096 sequences at a time,
whose range of times the outbox's index knows.

**Test.** `TestSearchIsInSubmissionOrder`. **Cost.** A page of a frequent text reads several thousand matches. Search cursors of earlier releases are
refused.
