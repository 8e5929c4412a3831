# Tariff codes and voyage numbers were read as quantities

**Found by** independent testers of the fixes to search.

**Symptom.** `HS 847130` missed `HS 8471.30`, and `027014C` missed `voyage 027-014C`. The third release found both.

**Cause.** Decimal marks, and ranges before a unit, had become part of their number. `C` is a unit.

**Fix.** After a label such as `HS`, the query's pairs of digits are groups, as those of a container number are. A number with a leading zero
before a one-letter unit, or with five digits before `C` or `F`, is no quantity.

**Test.** `TestSpellingsAreFoundInEveryEncoding`. **Cost.** None. Without its label, `847130` still misses `8471.30`, which is also another amount.
