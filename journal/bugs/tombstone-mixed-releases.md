# A standby of the third release missed a tombstone

**Found by** an independent tester. An upgraded node cancelled a record. After a failover to a standby of the third release, a repetition was delivered. If the client also repeated the
cancellation, the ledger had two entries with one public key and 992 equal bytes, which anybody could link.

**Cause.** Tombstones got a tag, so that the permanent index recognizes them. The tag replaced only the start of the payload. The third release looks up the untagged entry.

**Fix.** Format 4 derives its key and payload separately, which ends the link. Formats 2 and 3 are still found.

**Tests.** `TestTombstoneIsUnlinkableToThatOfAnEarlierRelease` and `TestEveryFormatOfATombstoneCancelsARepetition`.

**Cost.** One more derivation and lookup for each tombstone key and secret of a submission whose past is searched.

**Second fix.** That standby still sent the repetition. One entry cannot serve both releases: the third fixes all its bytes, and they are unrecognizable without the request.
A cancellation therefore posts formats 2 and 4, in one round if it has two writes (`TestThirdReleaseFindsTheFirstTombstone`). Posting them in consecutive rounds failed the tests of restores.
A real standby of the third release delivered 3 of 3 cancelled records before, and none now. Each cancellation costs two entries.
