# A node reported `cancelled` for a record that its standby had saved

**Found by** an independent tester of the core. A node confirmed a cancellation and stopped before its tombstone was saved. The standby saved a repetition. The returned node
still answered `cancelled`, refused the receipt and listed the record twice.

**Cause.** Only pending and unverifiable submissions were compared with the ledger and the archive.

**Fix.** Cancelled ones are too, in statuses, cancellations, lists and counts.

**Test.** `TestCancelledRequestThatAStandbySavedIsReportedSaved`.

**Cost.** One lookup for each cancelled status. While the archive has records that the outbox lacks, a filtered page looks up all cancelled submissions.
