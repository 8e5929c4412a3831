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
Whoever drops or replays datagrams can cause or prevent a preemption. A review caused 119 in 10 minutes, which muted the member, so a process now
preempts at once at most twice in 5 minutes, and frequent changes raise an alarm. Beyond that limit it waits 15 s: the servers would keep an isolated leader for ever.
A thawed leader at first campaigned before it had heard its successor. It now needs a choice by the servers that follows the successor's epoch.

A follower reads its member's entries in each block up to the leader's *watermark*, so its `sent` archive stays current and a takeover reads few blocks.

## An unrelated second node

It is still detected, and leases, tombstones and the scan of missed blocks still keep it from repeating anything. Removed: the guess that anybody's
public entry during an absence may be that node's, with the lists that waited for a worker's report. One test of repetitions depended on it. Now a
loss that is already reported grows while another node is known to run, which also fixed a repetition after a hidden rotation.

## The link

TCP's acknowledgments and retransmissions would depend on the load, so the link is UDP with one size, at instants that are a random walk. Streams and
retransmission are in the private half, inside the padding. The first version wrote to both peers 60 to 120 µs apart, and that gap had an AUC of 0.539
between busy and idle periods. Peers now take turns.

## Measurements

All processes on one host, with 1-second rounds: `BenchmarkFailover` and `BenchmarkAcknowledgement` of `test/machines`.

| Nine faults of the leader in two minutes | Until another machine accepts a post | Until its recipient has it |
| --- | --- | --- |
| Three kills and three freezes | 3.1 to 3.3 s | 3.9 to 5.0 s |
| Two partitions | 3.1, 3.2 s | 5.1, 6.0 s; once 7.0 s in another run |
| The third, beyond the limit of preemptions | 17.2 s | 20.9 s |

| One run, 200 posts each | One machine | Leader | Follower |
| --- | --- | --- | --- |
| Median and 99th percentile, ms | 5.0, 62 | 14.6, 74 | 28.8, 127 |
| The same on a private link | 4.9, 57 | 10.0, 61 | 15.9, 74 |
| A batch of 1,000 events, s | 0.47 | 1.89 | 2.61 |
| The same on a private link | 0.41 | 0.56 | 0.46 |
| Cores | 0.03 | 0.20 | 0.19 |

The leader acknowledged a document of 16.7 MB after 85 s. In 1,000 pairs of busy and idle periods, the link's four features had AUCs of 0.498 to 0.502.
A planted delay of 0.4 ms gave 0.559, and was detected in 120 pairs. One of 0.2 ms, to one peer only, gave 0.515, which the test's bound of 0.52 tolerates.

Not tested: separate hosts, and a real power loss. When a whole ledger starts, a follower can log `duplicate_key` for a second.

## Tests

`replication` runs seeded schedules of kills, freezes, partitions, power losses, and old and empty disks, and detects four planted bugs.
The writer's `TestRandomFailoversLoseAndRepeatNothing` does the same to two writers. It found that a follower forgot packs and runs too early, which left
records `submitted` there, and once broke the order after a takeover. The watermark now names the open runs.
`test/machines` follows the manual on real processes under load. `TestMachineLink` in `test/wire` compares the link in busy and idle periods, and detects a planted delay.
