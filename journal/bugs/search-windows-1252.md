# Search missed words in Windows-1252

**Found by** an independent tester of the clients.

**Symptom.** `Weiß` missed `„Gebrüder Weiß“`, and `Nestlé` missed `NESTLÉ’S`. In UTF-8, `부산` missed `부산ㆍ인천`.

**Cause.** The decoder chose the encoding for each character, and an accented letter before a quotation mark is also valid UTF-8. The Korean middle dot
decomposes into a vowel, which counted as the rest of a syllable.

**Fix.** A rare letter where a word would go on is also read as Windows-1252. A vowel continues only a leading consonant.
Our first fix read whole bodies in both ways, and another independent tester showed that `16A` then found `16°C`.

**Tests.** `TestWindows1252ThatIsAlsoUTF8IsFound`, `TestSpellingsAreFoundInEveryEncoding`.

**Cost.** The text index has version 5. Bytes that are also a common letter stay UTF-8, as `Å’` is `Œ` (`TestKnownIssueSearchMissesWindows1252ThatIsCommonUTF8`).
