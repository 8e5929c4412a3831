# A cancelled public entry that a rotated standby saved was not archived

**Found by** an independent tester of the fixes. The first node reported it `saved`, but omitted it from lists of saved records, and lost its receipt with its block.

**Cause.** A new entry secret gives a repetition another entry ID, and the outbox had an index only of the first.

**Fix.** A node with several secrets derives the other IDs of its pending, cancelled and unverifiable public submissions once per start. The scan and every lookup by ID use them.

**Test.** `TestCancelledEntryThatARotatedStandbySavedIsArchived`.

**Cost.** Such a node reads those submissions, sealed ones included, at its first lookup, which was not timed. It keeps two hashes in memory for each derived ID.
