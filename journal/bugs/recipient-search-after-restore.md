# A search by recipient omitted saved records after a restore

**Found by** an independent tester of the clients. A backup held 12 records as queued. After they were saved and the backup restored, a search and a
disclosure by counterparty had 1 to 3 of them, and no omission.

**Cause.** The search read the archive only at the times of the submissions that the outbox had as certified.

**Fix.** The outbox supplies only the recipients. Each submission to the recipient, of any outcome, is looked up in the archive, which supplies its
block. Outbox lists apply their time bounds to the resolved status.

**Test.** `TestRecipientFilterFindsWhatRestoredOutboxHasAsQueued`. **Cost.** Up to 2,000 archive lookups for each page of a rare recipient.
