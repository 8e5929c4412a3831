# Row counts became records, and some quoted files were misread

**Found by** an independent tester of file handling.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `3 containers` and `(3 rows)` were posted, even with `--summary-rows omit` | A note could not start with a digit | It can, and a sparse or labelled row with the number of records above it is a row count |
| A line break in a quoted header cell changed other cells, or hid all rows | The file's first CR or LF was taken for its row terminator | The first one outside quotes is |
| Joined exports with quoted cells were refused | A later byte order mark was removed after parsing, so it stood before the quote | It is skipped before a cell is parsed |

**Tests.** `TestRowCountIsNotARecord`, `TestLineBreakInAHeaderCellEndsNoRow`, `TestQuotesWithOneReadingNeedNoFlag`.

**Cost.** A record that looks like a row count needs `--summary-rows keep`.
