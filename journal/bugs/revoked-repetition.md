# A revoked member's repetition of a saved request got 403

**Found by** an independent tester of the clients. The client had to conclude that its record was never saved.

**Cause.** For a request that the outbox lacked, as on a standby or after a restore, the membership check preceded the lookup in the ledger.

**Fix.** Such a node looks the request up first, and answers `saved`. If it lacks the blocks for that, its 403 says so.

**Test.** `TestRevokedMemberGetsTheAnswerOfASavedRequest`. A real standby answered 403 before, and now returns the original's ID.

**Cost.** One lookup for each refused request.
