# Long rounds ended a follower

**Found by** an independent tester of the fixes to freshness.

**Symptom.** With rounds of 20 s, `inbox --follow` exited with 3 on a healthy node.

**Cause.** A poll now [waits for the next block](read-after-a-resume.md), and the follower allowed 15 s.

**Fix.** The first poll has the client's whole timeout. Each later one allows at least twice the delay of the previous one.

**Test.** `TestFollowerAdaptsToLongRounds`. **Cost.** A follower takes up to a minute to notice a node that is silent from the start, or repeatedly.
