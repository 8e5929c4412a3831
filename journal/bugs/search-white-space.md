# A search depended on white space, and missed copied text

**Found by** an independent tester of the clients.

**Symptom.** The manual's query `"temperature":-18` missed indented JSON, so a disclosure held one of two events and said nothing. Five texts that were copied
from the output of `search`, `show` and `export` found nothing.

**Cause.** A query with `" = < > { }` was compared only literally, while `--split json` removes white space and the commands collapse it. Of the printed
escapes, a query decoded only those of bytes above 0x7f.

**Fix.** A third kind of pattern equates all runs of white space. In such a query, white space is optional beside the punctuation of JSON and XML.
Every printed escape also matches its character. `\n` or `\t` matches only that character, so that the path `\tom` does not find `seal omitted`.

**Test.** `TestSpellingsAreFoundInEveryEncoding`. Both of the tester's scripts pass.

**Cost.** A query with white space or such punctuation takes one more pass over each candidate that it does not otherwise match. The index is unchanged.
