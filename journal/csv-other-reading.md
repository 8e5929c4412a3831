# Another reading posts a file again

**Found by** an independent tester of the clients.

**Symptom.** The third release's command posted a file with a row count in its last line. The new command refused the same file, and with
`--summary-rows omit` saved every row a second time.

**Cause.** Each idempotency key depends on all records of its file. A file whose reading changes, by a flag or by a corrected parser, counts as edited.

**Not fixed.** Keys from the file's bytes would post every file of the releases again, and a file that was saved with other line ends. Keys that include omitted
rows would do so for every file that the third release posted with `omit`. Only `--batch-id` is independent of the reading.

**Test.** `TestKnownIssueOtherReadingPostsAFileAgain`.
