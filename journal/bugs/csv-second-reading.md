# CSV rows were misread without a notice

**Found by** an independent tester of records. `submit --split csv` exited with 0 after it had split a TSV at its decimal commas, joined two rows between ditto
marks, or posted an appended table with swapped columns.

**Cause.** Each check returned its best guess as the only reading. Delimiters were ambiguous only at an exact tie, a quote always enclosed a cell, and a later
header had to repeat the names exactly.

**Fix.** A second plausible reading is refused.

- Another delimiter is plausible if it splits the first row and one more, and is rarer as text or gives more columns.
- Quotes are doubtful if the lines that they join also read as rows. `--quotes` decides. `encoding/csv` could not do this: it refuses an inch mark, or with
  `LazyQuotes` lets one quote take the rest of the file. `csv_syntax.go` replaces it, and also bounds a row that spans lines, which could take 80 times its size.
- A row may be another header if two of its cells are column names in any spelling, or words in columns of numbers.

A first row of words above numbers stays undecidable: the same bytes are an ordinary table with a header. `TestKnownIssueFirstRowOfWordsIsTakenForAHeader` shows it.
The same tester saw a JSON document with repeated `@context` values take quadratic time; they are now removed once.

A second tester found quotes in different columns, ditto marks under a padded header, and an appended table under `--columns`, which still passed, and ordinary
rows that the new checks refused or omitted. The checks now use the table's width and the file's own names, and a row with an identifier is a record. A third
tester showed that three of these exceptions let misread rows pass again. They are narrowed, and the one for house numbers is withdrawn: a refusal names its flag.
A row of three cells is a row count only if its label says so.

**Tests.** `TestUnusualRecordsAreNeitherRefusedNorOmitted`, `TestPaddedOrReplacedHeaderStillShowsMisreadRows`,
`TestSecondPlausibleDelimiterIsRefused`, `TestQuotesThatMayBeTextAreRefused`, `TestQuotesWithOneReadingNeedNoFlag`,
`TestAppendedTableWithOtherColumnsIsRefused`, `TestSplittingAllocatesInProportionToItsInput`. Of 73 generated variants of one table, none was misread.

**Cost.** Some correct files now need a flag, such as a quoted address whose second line reads as a row, or a record
without a digit in which two values are column names or placeholders. [`--record-lines`](csv-record-lines.md) decides such a row.
