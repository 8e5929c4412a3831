# A search found an amount after the letters HS

**Found by** an independent tester of the [fix that caused it](search-labels-in-records.md).

**Symptom.** `125050` found `Freight,HS,1250.50,EUR`, `paid to H.S. 1250.50 EUR` and `HS code: - ; $1250.50`.

**Cause.** Any separators could follow a record's label, and only the query was checked for a unit.

**Fix.** A record's label counts only if no comma, semicolon, bar or currency symbol follows it, and its number has no unit.

**Not fixed.** `paid to H.S. 1250.50` also reads as a code (`TestKnownIssueSearchMatchesQuantitiesThatResembleIdentifiers`).

**Test.** `TestSpellingsAreFoundInEveryEncoding`.

**Cost.** `847130` misses `HS,8471.30` (`TestKnownIssueSearchMissesIdentifiersThatResembleQuantities`).
