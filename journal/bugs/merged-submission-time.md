# Packing changed a record's submission time

**Found by** an independent tester of the clients. Two records were submitted 6 s apart behind a large one. The second got the first's `submission_time`, and an outbox
list with `since` lacked it until it was saved.

**Cause.** Only a request stored a time, and a merged request has that of its oldest part.

**Fix.** A merge stores each submission's time in its frame. Only those frames have the new version 5, so no file is converted. Earlier merges have lost their times.

**Test.** `TestMergedRecordKeepsItsSubmissionTime`.

**Cost.** 10 bytes per copy of a merged submission.
