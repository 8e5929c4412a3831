# A timeline cursor skipped sent records while the outbox's disk was slow

**Found by** an independent tester of the clients. With 3 s for each fsync of the outbox, a client that followed one counterparty never got 2 or 3 of
97 sent records.

**Cause.** The archives had scanned a block that the writer had not. The search left out its sent record, and a received one moved the cursor past it.

**Fix.** That of [the search after a restore](recipient-search-after-restore.md): no outcome in the outbox narrows the search.

**Test.** `TestRecipientFilterFindsWhatOnlyTheArchiveHasScanned`. **Cost.** None beyond that fix.
