# A search missed amounts with European grouping

## How it showed

An independent tester of the [search fixes](search-numbers.md) saw that `1250,50 EUR` missed `1.250,50 EUR`, and the reverse.
No release had this bug.

## Cause

Only a following period showed that a mark groups thousands.

## Fix

The mark before three digits is ignored if a fraction follows them in both the query and the text. The text alone cannot decide,
because its comma may be a delimiter: `net 12500` must not find `net 12.500,22G1`.

## Test

`TestGroupedAmountsAgreeWithOracle` and `TestSpellingsAreFoundInEveryEncoding`. Both failed before.

## Cost

None. `847130` still misses `HS 8471.30`, and `No 123456` misses `No:-123456`: the same characters also spell another amount
(`TestKnownIssueSearchMissesIdentifiersThatResembleQuantities`).
