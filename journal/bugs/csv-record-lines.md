# No flag read a file with a total and a doubtful record

**Found by** an independent tester of the fixes to CSV input.

**Symptom.** The row `Sued Star,TBA,unknown` was refused as another table's header. The error named `--summary-rows keep`, which also posted the file's total.
With `--summary-rows omit`, the record `Records,40,` was printed and left out as a row count.

**Cause.** The checks are heuristics, and one flag decided all doubtful rows of a file at once.

**Fix.** `--record-lines` names rows that are records, and each such error names it with its line. A number that starts no row is refused, as is a second file.

**Test.** `TestRecordLinesDecideSingleRows`. **Cost.** One more flag. Such rows still need it, and `--summary-rows omit` alone still leaves out `Records,40,` with a notice.
