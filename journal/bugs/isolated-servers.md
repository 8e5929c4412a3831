# Members stayed on isolated servers

**Found by** an independent tester of the core, on real processes.

**Symptom.** One replica in each of two groups, or one group's three stand-alone workers, lost their links to the other servers but not to the
members. Every group had a quorum, and no block came for 130 s. Killing those servers gave a block within 2 s.

**Cause.** A member left a worker only if it was silent, or if a certified round blamed it. These workers answered, and they had so many members that every
round was void.

**Fix.** Reports already name the groups in which the worker finds no quorum. The member now compares its three workers' reports of one round, and
[leaves](../../docs/protocol.md#a-members-choice-of-workers) one that lacks what another has. If all three lack their own groups, it tries others after
a longer wait. The decision reads only reports and the member's public key.

Leaving every worker without a quorum was rejected, because all members would then dial throughout an ordinary pause. Here they dial nothing in a pause
on which the reports agree. Otherwise they try each worker once, at times that depend on their keys, and repeat that at growing intervals.

**Tests.** `TestMembersLeaveIsolatedServers` in `internal/sim`, whose cuts last until every member has saved an entry.
`TestPauseCausesFewDials` in `internal/member/public` bounds the dials.

**Cost.** A member that returns to a worker that is still isolated loses 2 to 4 rounds. With three servers in a group, that happens after 24 to 47
rounds at first, and every 96 to 188 in the end.
