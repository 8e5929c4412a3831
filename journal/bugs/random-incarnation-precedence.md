# Upgraded workers let a second node displace an old member

**Found by** an independent tester of the servers, on real processes of two releases.

**Symptom.** With new servers and members of the third release, a second process with a running member's key made the first one stand down.

**Cause.** Workers [preferred the lower incarnation](second-node-precedence.md), which that release draws at random.

**Fix.** If an incarnation has no time between a year ago and tomorrow, the worker ranks the process by the start of its uninterrupted shares there.

**Test.** `TestSlowFirstProcessKeepsItsKey` runs every case with random incarnations too, in both orders and unchanged after a gap.

**Cost and limits.** Workers can disagree about such processes, as they did in that release, and about one that has sent shares for over a year without
a gap. One random incarnation in 200 looks like a time, and ranks by it.
