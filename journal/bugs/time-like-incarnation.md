# One old process in 200 displaced a running one

**Found by** our review of [the rank of random incarnations](random-incarnation-precedence.md). It was not tried on real processes.

**Symptom.** A second process of the third release made the first process of its member stand down.

**Cause.** Workers guessed from an incarnation's value whether it has a start time, and one random value in 200 looks like a time of the last year.

**Fix.** A process whose incarnation has a start time says so in the unused `Height` of each early part, which workers of the third release ignore.
A checksum in the incarnation was rejected: it would shorten the random part that tells two processes apart.

**Test.** `TestRandomIncarnationThatResemblesATimeDisplacesNobody`.

**Limit.** A connection that has carried only probes still gets the guess. A probe displaces nobody.
