# A bound just after a sent record still selected it

**Found by** an independent tester of the clients. With `since` one microsecond after a record, the outbox, and searches and disclosures by
counterparty, still had it.

**Cause.** The outbox stores milliseconds, and its rounded bounds replaced the exact ones.

**Fix.** The rounded bounds select only candidates. Lists and counts compare the exact bounds with the archive's time.

**Test.** `TestTimeBoundsAreExact`. **Cost.** A count reads the submissions in the milliseconds of its bounds.
