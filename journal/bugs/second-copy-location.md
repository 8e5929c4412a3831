# A record that was saved twice had two heights

**Found by** an independent tester of the clients. The inbox and the receipt had the height of the first copy, the status that of the second, and
searches by counterparty omitted the record.

**Cause.** The outbox keeps the location of the copy that it sent, and the archives that of the first.

**Fix.** A saved status takes its record ID, entries, location and time from the archive. Lists find a submission by its first copy too. That also
corrects outboxes that already hold a second copy.

**Test.** `TestRecordSavedTwiceHasTheLocationOfItsFirstCopy`, `TestFrequentTextFindsFirstCopyBeforeItsSpan`. **Cost.** One archive lookup for each saved status. If the outbox and the archive
differ, the first list of a process reads the whole outbox.
