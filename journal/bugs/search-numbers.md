# A search found other numbers

## How it showed

An independent tester of records saw `search` and `disclose` return `1250.0 kg` for `12500 kg`, `18.5 degC` for `-18.5 degC`, and
`TSTU410023 7.5 t` for `TSTU4100237`.

## Cause

The matcher skipped a period or a dash like any other separator, wherever it stood.

## Fix

`textindex/number.go` reads the punctuation before each digit of the query and the text. If either has a sign or a decimal mark, the
other must have it too, and a number that continues with a fraction has not ended.

| Ambiguous text | Reading |
| --- | --- |
| `BK-18` | A dash after a letter or a digit is a hyphen. |
| `8471.30.00` | A repeated mark is no decimal mark. |
| `TSTU4100237,22G1` | The comma is a delimiter where the query has two numbers, as in `TSTU4100237 22G1`. |
| `1.250` and `1,250` | They differ, because one may group thousands. |
| `TSTU410023 7,5 t` and `TSTU 410023 7,22G1` | The comma is decimal only if at most three digits and a unit follow, and no further field adjoins. |
| `18.5` in `-18.5` or `118.5` | It still matches, because the search promises any literal part of a body. |

## Test

`TestQuantitiesAgreeWithOracle` spells seeded quantities in different ways, and expects a match exactly for equal values, from both the
matcher and the index. `TestSpellingsAreFoundInEveryEncoding` has the reported cases. Both failed before.

## Cost

`12500 kg` no longer finds `12.500 kg` where the period groups thousands. A CSV row that ends in `TSTU 410023 7,21` reads as a serial
number and the quantity 7,21, so the container number misses it; `TSTU 410023-7,21` is found.
