# A CSV file with a split value in every row was saved

**Found by** an independent tester of the [check for surplus cells](csv-surplus-cell.md).

**Symptom.** Below `id,kg,note`, the only row `A1,12,500,` was saved with `kg` 12 and `note` 500. With `--pad-rows`, so was such a row among correct ones.

**Cause.** A surplus cell in every row counted as padding, and `--pad-rows` turned the check off.

**Fix.** A row with a surplus cell has a second plausible reading if a delimiter in it reads as text, as in `12,500` or `Acme, Inc`. It is refused unless all rows
have its width, and so does the header or a row without such a delimiter. `--trailing-delimiters` decides, since `--pad-rows` is passed for other reasons.

`A1,Acme,Inc,` shows no such sign, and was [fixed later](csv-split-value-in-every-row.md).

**Test.** `TestSurplusCellAfterASplitValueIsRefused`. The results for 149 generated variants of three files did not change.

**Cost.** One more flag. A correct file needs it if its rows, but not its header, end with a comma, and each has two adjacent integers.
