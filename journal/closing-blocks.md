# Closing blocks

## Problem

An author may repeat an attempt only when a certified block shows that it will never be decrypted. After a void round r, that was the block of r + 1, which comes after the submissions for r + 1.
Near members thus retried in r + 2, and distant ones in r + 3. On separate machines, the entries of the round in which all aggregators were killed took 4.8 s at the median.
One round is 1.7% of a minute, so it decides the p99, and a failed aggregator always voids one: members have encrypted to its key.

## Design

The aggregators, or the successors of failed ones, sign a candidate without a table as soon as one of them knows that the round is lost. The others join, since each could void the round anyway.

- **It is a void round in all but the proof.** It names no new round, so no attempt window or lease grows, and the start-up barrier's argument stays. Elections, alarms, metrics and the tests' checkers count it as void.
  A first version let the writer take it for a block of another process, which would have refused cancellations throughout a following pause.
- **It has no content.** Any group's summary is the whole block, so it needs no fan-out and no particular worker.
- **No participant vouches for its height.** Each signer's process must have seen the tip decided, within the attempt window. Restored replicas therefore cannot fork with it.
- **Absent members close no round,** so a pause for lack of members has no such blocks.

The peers' kernels tell three failures apart:

| The kernel | The server | Noticed after | Its rounds |
| --- | --- | --- | --- |
| Closes both connections and refuses a new one | Has exited | Two heartbeats at most | Those whose keys near members have fixed are closed at once |
| Acknowledges nothing | Is cut off or without power | 500 ms | The same |
| Acknowledges heartbeats | Is stalled | 500 ms | It keeps those whose keys any member has fixed. They are closed after 1.5 s without progress |

A distant member also leaves an ejected worker between the two parts of a submission now.

## Method

`TestSlowServers` has one phase of the fault within a round, which any change of the nodes moves, and the phase decides more than most changes do. So we also ran a shortened copy for each tenth of a round,
with 15 s and the p96, which counts as many entries as the p99 of a minute. The target is about 3.1 s.

| Fault, p99 in s | Before, one phase | Now | Phases |
| --- | --- | --- | --- |
| One aggregator's disk | 4.9 | 2.6 to 3.9 | 6 |
| All three disks | 8.9 | 3.7 to 4.8 | 6 |
| Packets from one or all aggregators are dropped | 3.5, 3.8 | 2.5 to 3.7 | 4 |
| One or all are cut off for 3 s in 7 | 3.5, 3.7 | 2.5 to 3.9 | 4 |
| One or all freeze for 0.9 s in 3.3 | 2.5, 2.7 | 2.3 to 3.0 | 10 |

The rows are from different commits, and the disks' include a [faster ejection](noisy-hosts.md#slow-servers-that-were-ejected-late). Closing alone took one slow disk from 4.8 to 2.6 s in one phase, together with the change of worker between parts.
[On separate machines](noisy-hosts.md#on-separate-machines), the p99 after killing all aggregators did not improve. For the partitions the gain is not shown either: the earlier figures have one phase, and they are within the new range. A scenario shows that the writer retries in r + 1 after an exit, a freeze and a partition.

With seed 0 at the end, 14 of the 27 cases meet the target of 3.14 s, against 15 before in another phase. The worst has 4.6 s instead of 8.9. The 13 others are an expected failure with an upper limit.

## Wrong guesses

- **Closing can only help.** It raised a freeze of 0.9 s to 3.6 and 4.2 s. A block that is 0.9 s late costs everybody 0.9 s, but a retry costs distant members 2 s, and the change of keys cost them the next round too. Hence the third row above.
- **An ejected aggregator's overdue round is lost.** A rule for that closed rounds 20 ms before their candidate. The latest heartbeat's delay was no better, since it is highest just after a server resumes.
- **A member can tell whose key was wrong.** It cannot: a group that changes its key late looks like a failover. So a wrong key remains a miss at all three groups, of which it takes three in a row to move the member.

## What stands in the way

**Distant members have fixed the keys of r + 1 before anybody knows that r is lost.** The simulated ones use TCP, and fix them 0.7 to 0.8 s ahead. In most phases they lose two rounds at 2 s each, which is 1.1% of a minute's entries.
With any timeout, the window of lost rounds is longer than one round. Members on datagrams fix their keys later, which the simulator does not model.

Only a key that survives its aggregator removes that. It must still open one table at most, because a group could otherwise copy attempts from an undecided table into a decided one. A design that we did not build:

1. A key names the incarnations of the replicas at its creation. Each of them grants it once, with its first list of that round, and never after a restart.
2. An aggregator, or its successor, opens a table only with the grants of a majority. It replaces keys for which too few of those incarnations remain.
3. Keys then change only with the lead of a planned handover. That would also end the void rounds of servers that disagree about an aggregator, which today are only closed sooner.

It needs `model/keys.pml` and a review first, since it moves the fence on which the unlinkability of retries rests.
