# A search missed tariff codes and voyage numbers in other spellings

**Found by** an independent tester of the [earlier fix](search-tariff-codes.md).

**Symptom.** `227-114C` missed `227114C`, `847130` missed `HS 8471.30`, and `tariff 847130` missed `tariff 8471.30`. The third release found all three.

**Cause.** Five digits before `C` were no temperature only if they were undivided. A tariff code's label counted only in the query.

**Fix.** The five digits may be divided, and the label counts in the record too.

**Not fixed.** `tariff 8471.30` is also a price, and `12-14C` a range of temperatures, which `847130` and `1214C` must not match
(`TestKnownIssueSearchMissesIdentifiersThatResembleQuantities`). No general rule was found for the other known misses and wrong matches: each text has two meanings.

**Test.** `TestSpellingsAreFoundInEveryEncoding`. The tests against the oracle pass unchanged. Of 243,049 generated pairs of query and record, none lost its
match, and the third release had every new one.

**Cost.** `80-100C` finds `80100C`, and the amount `8471.30` without a currency finds `HS 847130`.
