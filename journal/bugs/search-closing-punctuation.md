# Search missed Windows-1252 before a closing quotation mark

**Found** as a known issue that the [earlier fix](search-windows-1252.md) had left. A review by a model showed that most cases have evidence of their encoding.

**Symptom.** `Malmö` missed `„MALMÖ“`, `Tromsø` missed `TROMSØ’S`, and `Umeå` missed `UMEÅ–VAASA`.

**Cause.** Only a list of rare letters was also read as Windows-1252.

**Fix.** A character that also reads as a word's last letter and closing punctuation gets that second reading if the body is not valid UTF-8, if it
belongs to another script than the letter before it, or if it is a possessive.

**Not fixed.** `UMEÅ C` with a no-break space is `UMEŠC` in UTF-8, and nothing else in such a body shows its encoding. A second reading of every
`Š` would make `KOA` find `KOŠICE` (`TestKnownIssueSearchMissesWindows1252ThatIsCommonUTF8`).

**Test.** `TestWindows1252ThatIsAlsoUTF8IsFound`.

**Cost.** The text index has version 6. In a body that mixes both encodings, `KOA` does find `KOŠICE`.
