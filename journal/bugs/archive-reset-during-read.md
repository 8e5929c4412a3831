# An archive could be emptied between a freshness check and the read

**Found by** a model's review of the design, as a suspicion. A test that empties the archive at each step of a request then got
empty lists and a count of 0 with status 200, and 404 for a disclosure. It was not seen on real processes.

**Cause.** Reads checked their source first, because "a source only advances". An archive starts again when it repairs damage or fills a gap.

**Fix.** The check remembers each archive's generation. A read repeats its checks if that has changed, and a disclosure fails.

**Test.** `TestArchiveResetDuringARequestGivesNoShortAnswer`. **Cost.** None.
