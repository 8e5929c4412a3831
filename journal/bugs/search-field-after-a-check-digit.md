# Search missed a container number before a weight or a type code

**Found** as a known issue that the [earlier fix](search-csv-rows.md) had left.

**Symptom.** `TSTU4100237` missed a CSV row that ends in `TSTU 410023 7,950 kg`, and the fixed-width `TSTU 410023-722G1`.

**Cause.** The check digit was read as the start of a quantity or of a longer number.

**Fix.** After a check digit, a comma before two or three digits is a delimiter, and a size and type code may follow directly.

**Not fixed.** `TSTU 410023 7,5 t` is still missed (`TestKnownIssueSearchMissesIdentifiersThatResembleQuantities`). A review proposed to accept whatever follows
a check digit. That would undo [another fix](search-container-numbers.md), and the manual's promise that `TSTU410023 75 kg` and `TSTU410023 7.5 t` are no matches.

**Test.** `TestContainerNumberSpellingsMatchTheSameDocuments`.

**Cost.** `TSTU4100237` finds `TSTU410023 7,950 kg` also where that is a weight. Owner and serial number are equal, so it is the same container.
