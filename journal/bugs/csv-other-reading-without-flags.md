# A command without flags posted a file again

**Found** as a known issue that an [earlier fix](csv-other-reading-with-a-wide-total.md) had left.

**Symptom.** A file was posted with `--quotes text`, or with `--record-lines` for a repetition of its header. The same command without that flag queued every row again.

**Cause.** Other readings were derived only from the flags of the running command.

**Fix.** They are also derived from the file: one with a quote is read in both quote modes, and one that repeats its header with all and with none of those rows.

**Not fixed.** Earlier `--columns` are arbitrary text, which no command can derive (`TestKnownIssueOtherReadingPostsAFileAgain`). Keys without the names would post the
files of the releases again. A [digest in the outbox](csv-other-reading.md) was not built.

**Test.** `TestOtherReadingOfAPostedFileIsRefused`.

**Cost.** Such a file is split once more, and takes one more request. A dry run of 200,000 quoted rows took 2.9 s instead of 2.1 s (one run each, on a shared machine).
