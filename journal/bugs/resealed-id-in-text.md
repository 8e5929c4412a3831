# Text output lacked the new ID of a resealed record

**Found by** an independent tester of the clients. The author's `status`, `show` and `search` printed only the first ID, which the recipient never sees.

**Cause.** Only the JSON output had `record_id`.

**Fix.** The text has it after the state. [CSV exports](resealed-id-in-csv.md) followed.

**Test.** `TestTextOutputHasTheIDOfAResealedRecord`. **Cost.** None.
