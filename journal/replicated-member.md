# A member on several machines

A second node with the same key used to be the only standby. It had none of the first one's queue, and guessed from the ledger what that had done.
Now the machines share the clients' input. [docs/machines.md](../docs/machines.md) is the manual.

## What is replicated

Only submissions, cancellations and subscriptions. Everything else in the outbox follows from those and the chain, which every machine verifies.
A takeover is therefore a restart on an outbox that is up to date, and runs the recovery that every start runs: a change of role reopens the writer.

| Rejected | Reason |
| --- | --- |
| Replicating the outbox's files | Compaction and indexes would cross a link of 260 KB/s |
| Replicating attempts and packs | A round would wait for the link, and recovery already finds them in the blocks |
| A Raft log | The state only grows and merges are idempotent, so the outbox is the log. One durable slot holds the proposal in flight, and a follower that missed anything fetches the difference |
| An election among the machines | The servers already accept one process per member. Two elections could disagree |

## Taking over

The machine whose shares the servers accept campaigns. It collects promises, which fence the earlier leader, and merges what the others have.
A machine whose disk is empty, copied or restored does not count towards that majority until it has caught up.
The new writer then waits for the earlier lease, as after any absence, and reads the missed blocks.

Servers need 4 rounds to give up on a silent process, and the others then wait 7 more. So a machine that hears nothing from the chosen one for 0.5 s
*preempts*, with an incarnation that the servers prefer. That rule (`machines.Succession`) is in the public half, and reads only the link's flags.
Whoever drops datagrams can cause a preemption, and each mutes the member for some rounds. A review caused 119 in 10 minutes with cuts of 0.6 s. A process therefore
preempts at once at most twice in 5 minutes, and frequent changes raise an alarm. Beyond that limit it first waited 15 s, which made the ninth failover in a row take 20.9 s.
It now waits 1.5 s. Short losses still cause nothing. Longer cuts can repeat preemptions, but the long wait had bought little against them: whoever cuts the whole link stops the member's input, under the same alarm.
A thawed leader at first campaigned before it had heard its successor. It now needs a choice by the servers that follows the successor's epoch.

A follower reads its member's entries in each block up to the leader's *watermark*, so its `sent` archive stays current and a takeover reads few blocks.

## A leader that the servers still accept

With a failing disk or a hung private process, the public half goes on sending shares, so nothing replaced that leader. The cure sends a private fact to the network, since a failover is observable.

| Signal | Assessment |
| --- | --- |
| A request's write fails | Rejected: the failover would show when the member wrote |
| The replication loop makes progress | Rejected: a large merge stalls it |
| **A write and sync of one byte each second, from a goroutine of its own** | Chosen. It is the same on an idle member, and starts before the outbox is opened, whose size would otherwise show |
| A full disk fails that probe | Rejected: a large outbox or an upload can fill the disk |
| A timeout of 4 s, which meets the 8 s of other failovers | Rejected for 10 s: private load can delay a sync or a low-priority process by seconds |

A [review](review-of-closing-blocks-and-muting.md) then rejected any timeout, since a busy process resembles a hung one. Ten consecutive errors now cause the failover, which took 12.5 to 15.4 s with the timeout. A full disk or a hang causes none. A failed machine also ends its sessions, because its loop may hang with an outdated status.

The same low priority ended sessions by chance: with three clusters on three cores, a private process stalled for the 2 s of the timeout, and a forwarded request got 500.
A session now lasts for up to 12 s while the peer's public half is heard.

## Histories

A machine can run by itself and return. Outboxes compare the identity of their last submissions. The file of subscriptions had only a counter, so such a machine confirmed changes that it did not store, or replaced the others' cursors.

| Option | Assessment |
| --- | --- |
| Merge both files, with the higher cursor | Needs tombstones for ever, and a rule for one name with two filters. The outbox would be refused anyway |
| A hash chain | Proves ancestry only with all versions in between |
| **A random branch ID for each process's consecutive changes, and the last 32 in the file** | Chosen. A machine that has missed more is refused too, which is safe |

A failed change ends its branch, since a machine that then runs by itself may apply it. A leader also refuses a follower that has more than its state and its pending proposal.
The outbox had that check only for an established leader, so such a follower could be the second copy that established one.

## An unrelated second node

It is still detected, and leases, tombstones and the scan of missed blocks still keep it from repeating anything. Removed: the guess that anybody's
public entry during an absence may be that node's, with the lists that waited for a worker's report. One test of repetitions depended on it. Now a
loss that is already reported grows while another node is known to run, which also fixed a repetition after a hidden rotation.

## The link

TCP's acknowledgments and retransmissions would depend on the load, so the link is UDP with one size, at instants that are a random walk. Streams and
retransmission are in the private half, inside the padding. The first version wrote to both peers 60 to 120 µs apart, and that gap had an AUC of 0.539
between busy and idle periods. Peers now take turns.

Flags were authenticated but could be replayed. A counter would not survive a restart, and a handshake would add packets. Each datagram instead has its sender's clock after a random base, and echoes the receiver's latest.
Flags count only with an echo that is under a second old and later than the last. That costs 16 of 1,328 bytes. As a side effect, a leader that can send but not receive is now replaced.

## Measurements

All processes on one host, with 1-second rounds: `BenchmarkFailover` and `BenchmarkAcknowledgement` of `test/machines`.

| Twelve faults of the leader in two minutes, one run | Until another machine accepts a post | Until its recipient has it |
| --- | --- | --- |
| Four kills and four freezes | 3.2 to 3.3 s | 3.9 to 6.0 s |
| Four partitions | 3.0 to 3.3 s | 5.9 to 6.1 s |

| One run, 200 posts each | One machine | Leader | Follower |
| --- | --- | --- | --- |
| Median and 99th percentile, ms | 5.0, 62 | 14.6, 74 | 28.8, 127 |
| The same on a private link | 4.9, 57 | 10.0, 61 | 15.9, 74 |
| A batch of 1,000 events, s | 0.47 | 1.89 | 2.61 |
| The same on a private link | 0.41 | 0.56 | 0.46 |
| Cores | 0.03 | 0.20 | 0.19 |

The link carries an incompressible document of 16 MiB in 66 s at best. The leader took 83 s, and once 103 s, because its queue of two datagrams ran empty whenever the gate closed.
With 20 during a backlog it takes 73 s (`BenchmarkDocument`, one run each). The rest is the syncs between two chunks. Only a higher constant rate or a private link would change the scale, and the ledger needs 91 minutes for that document.
An earlier run with the longer queue ended in status 500 on a saturated host. Its log was lost, so a stalled session is only the likely cause.

In 1,000 pairs of busy and idle periods, the link's four features had AUCs of 0.498 to 0.502.
A planted delay of 0.4 ms gave 0.559, and was detected in 120 pairs. One of 0.2 ms, to one peer only, gave 0.515, which the test's bound of 0.52 tolerates.

An isolated leader logs `duplicate_key` once it is replaced.

## Power loss on separate hosts

Two runs of `TestMachinesOnSeparateHosts`, in a ledger of 6,000 members at the Compact load with 1-second rounds. A power loss killed a virtual machine's processes and dropped its unsynced writes.
Each machine lost power in turn for 5 s, and later all three at once. The time of a fault is that of the takeover in the log, less 0.5 s.

| Fault | From it until records arrive again |
| --- | --- |
| A follower loses power, four times | No gap above 2.01 s |
| The leader loses power | 5.5 s; 7.5 s in the second run, in which an aggregator's link was also capped |
| The leader is cut off from the other two, in the first run | **8.4 s, which misses the 8 s.** Its last records arrived 1.6 s after the cut |
| All three lose power for 7 s, in the first run | 14.5 s |

**The second run passed its check:** 179 acknowledged submissions, 16 of them cancelled, and 7 consumed replies, with none lost, repeated, misordered or skipped. There all three lost power a second after the last post, and the queue then took 28 s to drain.

**The first run has no verdict.** Its check was still reading pages when the servers stopped, 47 s after the last post, and the other members had left 17 s before. A slow drain would explain that, but no log proves it.
Its 1,407 recorded answers include 559 acknowledged submissions, two with status 500, three with 503, and no 404. No read returned a consumed record. They cannot show that each record was saved once, since the ledger was not kept.

## Tests

`replication` runs seeded schedules of kills, freezes, partitions, power losses, and old and empty disks, and detects four planted bugs.
The writer's `TestRandomFailoversLoseAndRepeatNothing` does the same to two writers. It found that a follower forgot packs and runs too early, which left
records `submitted` there, and once broke the order after a takeover. The watermark now names the open runs.
`test/machines` follows the manual on real processes under load. `TestMachineLink` in `test/wire` compares the link in busy and idle periods, and detects a planted delay.
`TestMachinesOnSeparateHosts` runs the same workload against nodes elsewhere.

One process test failed twice in CI, since it killed the leader before any cursor had to be acknowledged: a read of the subscription waits for a round, and a third of the requests went to a machine that never ran.
The workload now also checks that no reply is skipped, and no product bug showed there. Running two clusters on one core then showed what else the tests had assumed: no 503, no change of roles between two requests,
and no request that outlives its client. It also showed [a real bug](bugs/follower-forgets-a-pack.md). With half a core, the release rule held a list for over four minutes, so the tests lengthen their rounds beside other load.
