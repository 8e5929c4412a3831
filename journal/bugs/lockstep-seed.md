# A chance collision failed a lockstep test

**Found by** CI, and explained by a model's review.

**Symptom.** `TestInvalidSubmissionsInEveryRoundDelayNoHonestEntry` once saw an honest entry with one attempt and one collision.

**Cause.** Every node drew from `crypto/rand`, and the test forbids a collision of an entry. By calculation that fails one run in 1,700. The slots of the
failed run were not kept. A forced collision among the same dishonest members gives the same status.

**Fix.** The genesis, each start of a node, each dishonest strategy and the test have a ChaCha8 stream that derives from the test's name. No assertion changed.
In two runs of the three packages, all 123 clusters ended with the same block hash. A change in how a node consumes randomness draws new slots, once.

**Test.** `TestForcedCollisionAmongInvalidSubmissionsCostsOneRound`. **Cost.** A commit sees one seed, unless `-lockstep.seed` selects another.
