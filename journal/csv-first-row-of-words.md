# A first record of placeholders became the header

**Found by** the review of [input files](input-files.md).

**Symptom.** `TBN,NLRTM,unknown` above `TSTU1000001,DEHAM,18500` became the column names.

**Cause.** Any word above numbers was evidence of a header.

**Fix.** A placeholder such as `TBN` or `n/a` is none. A code of five or more capitals above codes of its length is evidence of a record, unless the whole row is in capitals.

**Not fixed.** Only the meaning of its words tells `Spare,Rotterdam,light` from `Container,Port,weight` (`TestKnownIssueFirstRowOfWordsIsTakenForAHeader`).

**Test.** `TestFirstRowOfPlaceholdersOrCodesIsRefused`.

**Cost.** A header such as `Container,PLACE,kg` above port codes needs `--header-line 1`.
