# A search by counterparty listed fewer records than it counted

**Found by** an independent tester of the clients. After a lost `sent` with pruned blocks, a search counted 108 records and listed 98. It also reported
`unknown_recipients` with an intact outbox.

**Cause.** The list dropped a record that the author had also sealed to itself, since the inbox has that; but the inbox selects by author. Public entries without
a body counted as records with unknown recipients. Reading the code showed a third fault: separately repeated records of one pack had the same cursor, so pages skipped them.

**Fix.** A search by counterparty keeps such a record, with the inbox's body. Public entries match no recipient. Records that only the outbox has get distinct cursors.

**Tests.** `TestRecordAlsoSentToOneselfIsListedByItsOtherRecipient`, `TestPublicEntryWithoutABodyHasNoUnknownRecipients`, `TestRepeatedRecordsOfOnePackHaveDistinctCursors`.

**Cost.** None.
