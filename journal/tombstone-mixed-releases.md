# A standby of the third release missed a tombstone

**Found by** an independent tester. An upgraded node cancelled a record. After a failover to a standby of the third release, a repetition was delivered. If the client also repeated the
cancellation, the ledger had two entries with one public key and 992 equal bytes, which anybody could link.

**Cause.** Tombstones got a tag, so that the permanent index recognizes them. The tag replaced only the start of the payload. The third release looks up the untagged entry.

**Fix.** Format 4 derives its key and payload separately, which ends the link. Formats 2 and 3 are still found.

**Tests.** `TestTombstoneIsUnlinkableToThatOfAnEarlierRelease` and `TestEveryFormatOfATombstoneCancelsARepetition`.

**Cost.** One more derivation and lookup for each tombstone key and secret of a submission whose past is searched.

**Open.** That standby still sends the repetition (`TestKnownIssueThirdReleaseFindsNoTaggedTombstone`). One entry cannot serve both: the third release fixes all its bytes, and they
are unrecognizable without the request. Removing the tag would again deliver cancelled records after an unnoticed restore, in every release. Posting both forms would work, and was not
built: each cancellation would take two entries for ever. The changelog says to upgrade standbys first.
