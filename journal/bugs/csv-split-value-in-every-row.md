# A value that was split in every row was saved shifted

**Found** as a known issue that the [earlier fix](csv-split-value.md) had left. A review by a model pointed out that a refusal was possible.

**Symptom.** Below `id,driver,note`, the rows `A1,Smith,John,` and `A2,Meyer,Eva,` were saved with the first names as `note`.

**Cause.** A delimiter counted as possible text only inside a quantity or before a space.

**Fix.** Any two adjacent cells that are filled and unquoted may be one value. The patterns of quantities are deleted. Surplus cells need no flag if the
header and every row have them, or if every row has them and one row has no such pair, as in an export that quotes its text.

A file whose header and rows all end with a delimiter stays accepted. It is a rectangular table with an empty column. Its other reading needs both a split
value and a missing cell in every row, which could be said of any table.

**Test.** `TestSurplusCellAfterASplitValueIsRefused`. The results for 127 generated variants of two files did not change.

**Cost.** An unquoted export whose rows end with a delimiter, but whose header does not, needs `--trailing-delimiters`.
