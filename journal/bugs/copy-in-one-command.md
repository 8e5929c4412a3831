# A copy of a file was posted again if one command named both

**Found by** an independent tester of the clients.

**Symptom.** After `submit discharge.csv`, `submit *.csv` also read `discharge (1).csv`, and the recipient got every row twice. In its own command, the copy was recognized.

**Cause.** Equal records were numbered across all inputs of a command, so the copy's records got new idempotency keys.

**Fix.** An input with the records of an earlier one gets that one's keys, also with `--batch-id`, and the command says so.

**Test.** `TestCopyOfAFileInOneCommandIsPostedOnce`. The tester's script passes.

**Cost.** Two equal files that are two real events need a command and a `--batch-id` each.
