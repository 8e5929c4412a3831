# Finding records of the first release depended on the compiler

**Found by** a developer's review of the supported Go versions. Not seen with Go 1.26.

**Cause.** After a lost outbox, such a record is found only by sealing it again. Another output of `compress/flate` gives other entries, and the failed
lookup would count as proof that the record was never saved.

**Fix.** The node compresses a sample. If the result differs from Go 1.26's, the missed blocks of that release count as unreadable.

**Test.** `TestOtherCompressorMakesThePastOfVersion1Unknown`. **Cost.** None with Go 1.26.
