# A follower skipped records after a fork

**Found by** an independent tester of the clients.

**Symptom.** `inbox --follow` had printed a record at height 21 of the discarded branch. After the fork's resolution it went on, and never printed the
surviving branch's record at height 7.

**Cause.** A cursor is only a position, and the node accepted any.

**Fix.** Every cursor that the node issues is that of a record. A forward list answers 400 if its cursor has none, lies below a majority rotation, with
which every resolution ends, and the page reports no omission. A follower ends with that error.

**Not fixed.** If both branches have a record for the member at that position, the cursor is accepted (`TestKnownIssueCursorAtAReusedPositionSkipsRecordsAfterAFork`).
So it is before the node has the rotation, and while the page has an omission. A cursor with its block's hash would close that. It changes a format that programs store, and was not built.

**Test.** `TestCursorOfADiscardedBranchIsRefused`. The tester's script passes.

**Cost.** Below a majority rotation, a constructed cursor gets 400, as does that of a sent record in the inbox.
