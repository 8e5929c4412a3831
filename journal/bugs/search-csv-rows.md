# A search missed container numbers in CSV rows

## How it showed

An independent tester of the [search fixes](search-numbers.md) saw that a container number missed `TSTU 410023 7,40HC`,
`TSTU 410025 8,12 pallets,NLRTM` and `TSTU 410027-922G1`, even if the query was copied from the row. No release had this bug.

## Cause

A comma before up to three digits counted as a decimal mark, whatever word followed. A container number had also lost its literal pattern.

## Fix

Every query has its literal pattern again. After a check digit, a comma is a decimal mark only if a listed unit of measure follows,
and no further field adjoins.

## Test

`TestEveryLiteralPartMatches`, and more rows in `TestContainerNumbersAgreeWithOracle` and
`TestContainerNumberSpellingsMatchTheSameDocuments`. All failed before. The last two had forbidden some literal matches, against the
promise to find any part of a body. They now require them.

## Cost

`TSTU410023 7` finds `TSTU410023 75 kg`, as in the last release. `TSTU4100237` finds `TSTU410023 7,5` with no unit or an unlisted one.
The check digit follows from the owner and the serial number, so such a record concerns the same container.
`TestKnownIssueSearchMissesIdentifiersThatResembleQuantities` has the rows that another spelling still misses.
