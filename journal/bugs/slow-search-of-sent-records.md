# A search of sent records for a frequent text is slow

**Found by** an independent tester of the clients. With 20,000 matches on a loaded machine, a count by text took 0.2 s of processor time, and by text and
counterparty 20 s. An outbox page with that text took 1.2 s.

**Cause.** The archive indexes the text, and only the outbox has recipients and the order of submission. Each match is looked up there.

**Not fixed,** and no fix was tried: no answer was wrong, and this version has no work on speed.

**Test.** `TestKnownIssueSearchByRecipientLooksUpEveryMatchOfItsText`.
