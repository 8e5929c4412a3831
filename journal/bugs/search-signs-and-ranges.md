# A search found opposite signs and ranges

## How it showed

An independent tester of the [search fixes](search-numbers.md) saw `TEMP+18C` find `TEMP-18C`, `-EUR 1250.00` find `EUR 1250.00`,
`28 degC` find `2-8 degC`, `12 tons` find `1/2 tons`, and `Suez 1250000` find `Suez 12500.00`.

## Cause

The matcher knew no plus sign, no sign before a currency code and no ranges. It ignored a decimal mark anywhere in a query with the
form of a container number.

## Fix

- A plus in the query never equals a dash. A plus in the text is also the delimiter of EDIFACT, so it differs from a dash only if the query has a unit.
- A sign may precede a listed currency code.
- If the query gives a number a listed unit, a dash, slash or tilde cannot be inserted into it or dropped from it.
- A container number has a period or a comma only after its third or sixth digit, unless the mark is repeated.

## Test

`TestRangesAgreeWithOracle`, `TestGroupedAmountsAgreeWithOracle` and `TestSpellingsAreFoundInEveryEncoding`. All failed before.

## Cost

`BK+100234` no longer finds `BK-100234`, nor does `Gate 12C` find `Gate 1-2C`. The lists in `textindex/number.go` cannot be complete,
and a dash after a letter is still a hyphen (`TestKnownIssueSearchMatchesQuantitiesThatResembleIdentifiers`).
