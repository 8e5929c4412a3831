# A search missed X12 messages with the check digit in its own element

**Symptom.** `search TSTU4100237` found one of three X12 messages about that container, and exited with 0.

**Cause.** Messages 315 and 322 have the owner code and the serial number in two elements, and the check digit up to 16 elements later (B4-13, N7-18).
A match could skip separators, but no other element.

**Fix.** A container number has a further pattern: the owner code and the serial number as whole elements, with or without leading zeros. In the segments
B4, N7 and W2 the stated check digit decides. Elsewhere any later element of the segment may be it. Without one, the query's digit must be that of ISO 6346,
which the first ten characters determine. A wrong match would thus still be about the same container.

**Rejected.** Inserting the digit into the normalized text needs a new text index. Accepting every valid number by its first ten characters would find
`TSTU410023 75 kg`, and would miss the invalid numbers that test systems use.

**Tests.** `TestSpellingsAreFoundInEveryEncoding`, which also checks the index.
