# Another reading posted a file again

**Found by** an independent tester of the clients.

**Symptom.** The third release's command posted a file with a row count in its last line. The new command refused the same file, and with
`--summary-rows omit` saved every row a second time.

**Cause.** Each idempotency key depends on all records of its file. A file whose reading changes, by a flag or by a corrected parser, counts as edited.

**Fix.** The keys stay. The command also splits the file with the other answers to each question that its flags decide, and asks the node for the first key of
each reading. If the node knows only another reading, nothing is posted, and the error names that reading's flags. The API has no lookup by key, so the
question is a batch that always gets 409, at the first key that is in use. That also works with the third release's node and files.

| Rejected by reasoning | Why |
| --- | --- |
| Keys from the file's bytes | Every file of the releases would be posted again, as would a file that was saved with other quotes. |
| New keys unless the node knows the old ones | After a lost outbox it knows neither, so a release's file would be posted again. |
| Post the missing rows under the other reading's keys | A new file whose other reading equals an old file would lose its records. |
| A state file beside the command | It knows no file of a release, or of another machine. |

**Not fixed.** The command cannot list every reading, such as earlier `--columns` (`TestKnownIssueOtherReadingPostsAFileAgain`), and a lost outbox has lost
the keys. A digest of the file in each stored submission would cover the former for new files. It needs new formats of the API and the outbox, and was not built.

**Test.** `TestOtherReadingOfAPostedFileIsRefused`. The reported case is also refused on real processes, after an upgrade and after a restore.

**Cost.** One more request for a file with several readings, and up to 12 more passes over it. A dry run of 200,000 rows with `--summary-rows omit` took 4.7 s
instead of 2.3 s (one run each, on a shared machine).
