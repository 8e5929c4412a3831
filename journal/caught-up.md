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
