# Split values were still saved shifted

**Found by** an independent tester of the [earlier fix](csv-split-value.md).

**Symptom.** With `--pad-rows`, `A2,Rotterdam,NL,` was saved among correct rows of three cells. Without a flag, so was `12,500 m3,` in every row.

**Cause.** `--pad-rows` turned the comparison of widths off. A quantity could have no digit in its unit, and no currency code directly before it.

**Fix.** `--pad-rows` only pads, and only `--trailing-delimiters` accepts a row with more surplus cells than another. `USD12,500` and `12,500 m3` are quantities.

**Tests.** `TestUnquotedDelimiterBeforeAnEmptyLastCellIsRefused`, `TestSurplusCellAfterASplitValueIsRefused`.

**Cost.** A correct file with both short rows and surplus cells needs both flags.
