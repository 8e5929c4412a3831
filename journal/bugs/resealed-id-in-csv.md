# CSV exports lacked the new ID of a resealed record

**Found by** an independent tester of the clients, with [the same gap in text output](resealed-id-in-text.md). The author's export had only the first ID, so it did not join with the recipient's.

**Cause.** Only JSON Lines had `record_id`.

**Fix.** `export outbox` and `export records` end with the column `record_id`. It repeats `id` unless the record was sealed again, so one column joins all rows.
It follows the continuation columns, so no column of the releases moves.

**Test.** `TestCSVExportEndsWithTheIDThatRecipientsKnow`. **Cost.** 65 bytes a row, and a reader with a fixed number of columns needs one more.
