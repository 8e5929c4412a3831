# A returned node's lists hid its standby's entries while two groups were down

**Found by** an independent tester of the core. The node showed `duplicate_key`, but its lists lacked the standby's public entry without an omission until the groups returned.

**Cause.** A read needs one group's confirmation, while the omission needed the two reports that make a node stand down.

**Fix.** One group's report suffices for the omission. Standing down still needs two.

**Tests.** `TestDuplicateReportOfOneGroupReachesThePrivateHalf`, `TestDuplicateReportOfOneGroupSufficesForTheOmission`.

**Cost.** One dishonest group can cause a false `lost_outbox` for an absence, as it could already cause the alarm.

**Open**, from the same tester, with no fix attempted:

- Without any report, or for an entry of 1,024 random bytes, there is no omission (`TestKnownIssueSecondNodeCanHidePublicEntries`). Reporting every absence would make each restart a loss.
- A forward list repeats a record whose request is repeated between two pages (`TestKnownIssueRepetitionBetweenPagesListsARecordTwice`). Its cursor does not tell which archived records it has listed.
