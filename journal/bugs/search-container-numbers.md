# Spellings of one container number gave different records

## How it showed

An independent tester saw that only `TSTU4100237` found the number within a fixed-width row, while `TSTU 410023-7` found
`TSTU410023 75 kg`.

## Cause

Whether a match had to end at the end of a number depended on how the query was divided.

## Fix

A query that spells a number of ISO 6346 compiles to the pattern of its compact form, and to no other. For other identifiers, a
different separator between two digits now counts as a different division, so `BK 100234-7` does not find `BK100234 75 kg`.

## Test

`TestContainerNumberSpellingsMatchTheSameDocuments` and the seeded `TestContainerNumbersAgreeWithOracle`. Both failed before.

## Cost

Separators before or after a container number no longer narrow the search.
