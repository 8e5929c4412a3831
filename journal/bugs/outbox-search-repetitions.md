# An outbox search listed records twice during an index repair

**Found by** an independent tester of the clients. An export of 1,000 records had up to 1,403 rows, and succeeded.

**Cause.** The search had two sources, and dropped from the outbox's results what the archive had. It took a failed lookup for an absent record.

**Fix.** Both sources yield submissions by sequence, and their merge yields each sequence once. Counts return the error of a lookup.

**Test.** `TestSearchWithFailingArchiveLookupsIsRightOrFails`. **Cost.** None.
