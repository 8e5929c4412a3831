# Search missed words in Windows-1252

**Found by** an independent tester of the clients.

**Symptom.** `Weiß` missed `„Gebrüder Weiß“`, and `Nestlé` missed `NESTLÉ’S`. In UTF-8, `부산` missed `부산ㆍ인천`.

**Cause.** The decoder chose the encoding for each character, and an accented letter before a quotation mark is also valid UTF-8. The Korean middle dot
decomposes into a vowel, which counted as the rest of a syllable.

**Fix.** A body is also read wholly as Windows-1252 if it has invalid UTF-8, or a rare letter where a word would go on. A vowel continues only a leading consonant.

**Tests.** `TestWindows1252ThatIsAlsoUTF8IsFound`, `TestSpellingsAreFoundInEveryEncoding`.

**Cost.** The text index has version 5. A binary body is normalized in twice as many variants.
