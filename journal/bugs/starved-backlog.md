# Old entries starved under repeated outages

**Found by** the check of the promises on an overloaded machine. An independent tester of the core reproduced it, and a design review named the cause.

**Symptom.** With a pause of 5 s in every 12 s, entries stayed `held` although blocks were certified between the pauses. So they did at stride 2 if more
than one used round in eleven was bad.

**Cause.** Debts form a stack: a bad round pushes its arrivals, and a good one pops 0.6 rounds of them, or 0.2 under a stride. If the stack grows,
its bottom is never reached. No rule can make it shrink without raising the load of a round, which [leaks](overflows-under-a-stride.md). But that limits only the
rate. The order was a free choice.

**Fix.** A member counts the debt that outages add during one backlog, whether it has entries or not. Once that exceeds the longest outage by 30 rounds,
it sends all single entries first in, first out, until the backlog is gone. Each round stands for its own time plus the credit, as before. A bad round
only returns its slots of arrival time, so no entry moves back. One or two outages still delay no later entry.

Slots belong to the round that carries them, since a far member starts a round before it knows the previous outcomes. A single cursor would either release
two rounds together after a late block, or waste every good round that follows a bad one.

The stored format is unchanged. It holds ordinary debts, with which a restarted process releases no burst. A process that never lives through
30 rounds of repeated outages does not reach FIFO order.

**Mistakes that the property test found.**

- Taking the slots from the debts at the change of order crowded them, because late blocks repay the debt of entries that are not sent yet.
- The next entries shared their debt with every older batch, and were spread as a burst.

**Tests.** `TestBacklogDrainsAtStride2`, `TestFIFOOrderBoundsTheLoadAndTheDelay`, and the repeated pauses of `TestTablesLeaveRoomForFourColluders`.
On real processes with the pauses above, all 15 entries were saved within 90 s. The fault checker now allows for this order after repeated outages.

**Cost.** In FIFO order, new entries wait behind the backlog, which is at most 2,160 rounds: 1,350 good rounds, or 982 under a stride.
