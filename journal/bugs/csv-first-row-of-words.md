# A first record of placeholders became the header

**Found by** the review of [input files](../input-files.md).

**Symptom.** `TBN,NLRTM,unknown` above `TSTU1000001,DEHAM,18500` became the column names.

**Cause.** Any word above numbers was evidence of a header.

**Fix.** A placeholder such as `TBN` or `n/a` is none. A code of five or more capitals above codes of its length is evidence of a record, unless the whole row is in capitals.

**Not fixed.** Only the meaning of its words tells `Spare,Rotterdam,light` from `Container,Port,weight` (`TestKnownIssueFirstRowOfWordsIsTakenForAHeader`).

Two more rules were built, and tried on 14 headers in ten languages and 6 first records, all written for that trial. The current rule accepts all 20.

| A header must have | Headers refused | Records still taken for a header |
| --- | --- | --- |
| One of 30 common column names | 9 | 3, such as `Spare,Port Said,light` |
| One letter case in all cells | 2, among them `Container,Port,weight` | 0, but it cannot see `Spare,Rotterdam,Light` |

Both were removed: each refuses ordinary files, and neither closes the bug.

**Test.** `TestFirstRowOfPlaceholdersOrCodesIsRefused`.

**Cost.** A header such as `Container,PLACE,kg` above port codes needs `--header-line 1`.
