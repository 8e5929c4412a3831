# A second node displaced the first

**Found by** our process test of two nodes with one key, on a saturated machine.

**Symptom.** The first node changed workers, met the second there, and stood down with an alarm and its queue unsent.

**Cause.** Each worker preferred the process that had submitted to it first, so workers disagreed.

**Fix.** The 8 bytes of the incarnation now begin with the ledger time of the process's first share, and workers prefer the lower value. Every group has
seen that share, so the value shows nothing new. A start time by the wall clock was rejected, because a wrong clock would decide.

| Case | Result |
| --- | --- |
| A restart whose old connections linger | The old process counts only if it has run since the new connection opened |
| A short freeze or partition of the first node | It keeps its rank. The second cannot have made an attempt yet |
| A longer one | It ranks as new, since its outbox does not know what the other node has sent |
| All servers are down | A node that stands down counts only answered rounds, so it does not resume |
| The nodes meet in only one group | The second then probes its standbys, where it can meet the first in another |

An earlier design flipped one bit of the incarnation while a node was cut off. A worker of the previous release would take each flip for a second node.

**Tests.** `TestFirstProcessHasPrecedenceAtTheWorkerOfTheSecond`, `TestOnlyALongInterruptionEndsAnIncarnation`, and the process test
`TestFirstNodeKeepsItsKeyAcrossWorkersUntilItFreezes`.

**Cost and limits.** The incarnation of a member of the previous release is all random, which caused
[a regression](random-incarnation-precedence.md). Two nodes notice each other only where one is connected to the other's active worker. A clone of a running machine that continues within an
attempt window has the same incarnation, and is not detected.
