# A lost commit file ended the report of a lost outbox

**Found by** independent testers of the clients and of the operator's tools.

**Symptom.** After a restore of the outbox, lists rightly exited with 6. Once `sent/commit` was missing or damaged too, they had 1 of 4 public entries and exited with 0.

**Cause.** Only that file recorded the loss, and a rebuild cannot find it again.

**Fix.** `outbox/reported-loss-v1` has a copy until the dismissal. An archive without a report takes it from there, also if all of `sent/` was removed or restored.

**Test.** `TestReportOfALostOutboxOutlastsTheSentArchive`.

**Cost.** A new file. The entries themselves return only when their requests are repeated.
