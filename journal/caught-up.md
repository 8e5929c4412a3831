# Has this node caught up?

## Problem

A member that started from an empty, old or stopped disk answered from its old roster and ledger copy in 14 of 14 trials. Three
health fields each covered one way of falling behind. The age of the tip cannot decide the question, because a paused ledger has an
old tip and must still accept records.

## Rule

Each report is a bound: no block above this height was certified before this time. The node has caught up if two groups have stated,
within three used rounds and two seconds, a bound that its chain satisfies.

| Case | Why the rule covers it |
| --- | --- |
| Any disk at the start | There is no bound yet |
| Frozen process | The reader computes the age, so no goroutine has to run first |
| Suspended machine | The age is the larger of those by the monotonic clock and by the wall clock |
| A report that waited in a socket | A bound is dated from the member's own submission |
| Partition, also together with a minority of replicas | A worker without a quorum in its group states no bound |
| Pause | The other groups keep stating bounds. One suffices if it reports that the other two have no quorum |
| One dishonest group | It cannot cause 503, and needs the network too to make an old tip look current |

A read that can claim absence also passes a barrier: the store must have the latest released round, or a bound that is newer than the request.

Rejected: a flag in the view, which a frozen process would read stale; and all three groups, which would give 503 whenever one is down.

## What remains

If no group has a quorum, the node cannot tell a pause from a partition, and answers 503. A virtual machine that resumes with both clocks
unchanged can give old answers until its bounds expire. Only a round trip per request would prevent that, and it would show API use.

A fault run found one more case. A one-way partition let some replicas certify a block that the others had only signed. Those others still
stated the old bound, so a member gave an answer that lacked the block. A group that may have signed the next block now states no
bound, so a pause that begins between signing and certification gives 503, also for new records.

A revoked member used to be refused before it had the block that revokes it. A TLS alert is one server's word, so replicas now let a retired
key fetch the chain up to its retirement, under a separate rate limit.

## Freezes, and paused virtual machines

Bounds stayed valid for five seconds, so a member that was frozen for 2 to 4 s was ready while it lacked blocks.

| Option | Verdict |
| --- | --- |
| A lifetime of two rounds plus the round trip | A member that uses only even rounds in a pause exceeds it |
| Require the block that the clock makes due | Distant members would fail whenever content is a second late, and a report that waited in a socket would pass |
| Void the bounds on evidence | **Chosen** |

There are three kinds of evidence: the send loop is over half a round late; a group has left a submission unanswered for half a round beyond the
report deadline and the round trip; or a group's newest bound is over two blocks ahead. Sealing ignores the second, since a failover would otherwise delay it.

A virtual machine that resumes with both clocks unchanged now notices within 1.1 s, or within 2.4 s if its network is silent, on a simulated clock.
Closing that window would make every read wait for the next report, about a second. A hardware clock could show the pause at once, but our machines have none to test.

A member that restarted during a pause got no bound at all, because reports counted only after the second welcome, which needs a ready quorum. They now count without it.
