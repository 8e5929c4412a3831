# A CSV row was saved with shifted values

**Found by** an independent tester of the clients.

**Symptom.** Below `container,consignee,kg,port,remarks`, the row `TSTU4100258,Nordfisk,12,500,NOOSL,` was saved with `kg` 12 and `port` 500.

**Cause.** A surplus cell was refused only if it had a value. Here the unquoted comma pushed out an empty one.

**Fix.** A row that is wider than both the column names and another row is refused.

**Test.** `TestUnquotedDelimiterBeforeAnEmptyLastCellIsRefused`.

**Cost.** A file in which only some rows end with a surplus delimiter needs a flag. If every row has that
surplus cell, [its values decide](csv-split-value.md), since many programs end each row with a delimiter.
