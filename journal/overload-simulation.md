# Reproducing overload on one machine, and what that found

Commit 1436264 collapsed after failovers and under capped links, but only on many machines. The simulator had no bandwidth and no processor
time. Two tools now cover that: load runs of the [simulator](../docs/simulation.md#limited-links-and-processors), and
[real processes behind emulated links](../docs/benchmarking.md#on-emulated-links).

## Scaling down

- **Simulator.** With links sized for 48 members, no block was ever made: messages between servers do not shrink with the roster. They now
  count 1/16. A 12-member roster keeps real rates, because there those messages are the load.
- **Emulated links.** The kernel had no netem, so one process forwards IP packets between TUN devices. With 32 threads and an MTU of 1,500 everywhere it took
  6 cores; with 3 threads and jumbo frames on paths without loss, 1.2.
- 300 members each supply more decoys than 6,000, and the far ones could not upload them. Four writes instead of eight restore the real upload.
- One scaled frame occupies a link 20 times as long as a real one. Server packets skip that excess, which took their round trip from 30 to 11 ms.
  Members still wait for it, so the healthy reference has a p99 of 3.5 to 3.9 s there.
- On a machine without idle cores, most starts of the reference scenario stayed at 55 to 70% participation, with any build. We attribute that to the
  forwarding process, without proof. Such a state sets no stride.

## The fixed scenarios on 1436264

Seed 0, with the simulator ported to that commit. Changes of worker are per member and group, and extra bytes are in healthy rounds.

| Fault | Longest gap | Changes | Extra bytes | Other |
| --- | ---: | ---: | ---: | --- |
| Aggregators cut off for 8 s | 2.0 s | 1.85 | 0.2 | |
| One link at 60% for 12 s | 1.2 s | 0.36 | 0.0 | The only scenario that passes |
| A third of the members cut off for 20 s | 1.5 s | 1.47 | 9.1 | |
| Processors at 25% for 5 s | 6.0 s | 5.18 | 1.5 | Full rate after 22.9 s |
| Processors at 60% for 20 s | 21.6 s | 18.0 | 7.1 | |
| Links at 60% for 24 s, 48 members | 23.1 s | 23.2 | 10.5 | |
| Links at 60% for 30 s, 12 members | 31.4 s | 27.0 | 17.7 | |

The link estimate needed 48 stripes per worker, so these runs do not reach it.

## Causes under a lasting overload

The first version of the constant-work design passed the failovers, and made no block for the whole of a 60 s overload. Each row adds to those above it.
The figures are the longest gap in seconds with 48 members, for one seed. The middle rows ran with an error that counted each stalled round twice.

| Change | Processors | Links | Why |
| --- | ---: | ---: | --- |
| None | 66 | 59 | The counter of stalled rounds was never incremented |
| Count stalled rounds | 24 | 59 | Members fall back to even rounds |
| Spread parts over both rounds; report to a member whose late part is unread | 17 | 21 | The parts used half of the interval, and a worker with a backlog was silent, so its members left |
| Skip a round when two groups report a backlog | 10 | 11 | Four rounds of backlog drained at a third of a second per block |
| Keep the extended deadline when the next part leaves | 8.0 | 15 | Changes of worker fell from 5.2 to 0.01. Expired parts also began to cost half in the model |
| Count a part that was read just in time as backlog; tolerate queued heartbeats | 6.4 | 8.7 | Lost heartbeats had cost the quorum |

With 12 members the gap was still 20 to 60 s, and real processes agreed (31 s, and 62 s on 1436264). **Consensus sent the whole proposal again to each peer every
100 to 200 ms while the first copy was queued.** A repeat now waits until the peer has echoed a later heartbeat, which needs no constant. With the longest
step timeout during congestion, that gave 9 to 10 s.

Two rounds whose tables share the queues both expire. Aggregators therefore drop a round while the previous one is congested: 15 s instead of 28 s on real processes.
Its first form used a memory of 6 s, and turned one lost message after a partition into four void rounds (seed 2499). It now needs a delay within the last second.
Dropping by the age of the heartbeat echo gained nothing (8 to 12 s).

Rejected: keeping a member with its new worker during an overload. The members were then unevenly spread, and the gap stayed at 20 s.

## Other findings

| Symptom | Cause | Result of the fix |
| --- | --- | --- |
| Returning far members were sent 60 MB for 8.6 MB of blocks | One chunk was requested on up to 8 connections, 500 ms apart | 17 MB, and full rate after 3 s instead of 18 s |
| Returning near members cost 12.9 rounds of bytes | Catch-up had a fixed floor and burst, whatever the link | 0.02 rounds |
| No entries under a stride | A member whose early part had left told its writer round 0 | A test of the forced stride found it |
| A silent cut cost up to three rounds | Silence counted as a stall; an unacknowledged early part did not count as silence; the standby closed after 70 ms | One round near and two far, in 90 runs |
| Resumption after 5.02 s (seed 2801) | A member that skipped odd rounds tried its dead workers half as fast | It skips none just after a change of worker |
| Resumption after 5.08 s (seed 10540) | A member returned to a worker that had died, and waited longer because its last answer, seconds earlier, had been slow | 3.06 s |
| Resumption after 6.12 s (seed 20080) | To save changes of worker, we had given a worker two more rounds after one late answer | Removed: 4.12 s |
| Resumption after 5.66 s (seed 20823) | The two more rounds after a failover still applied when the new worker died | A timely report during a stall ends them: 3.72 s |
| Resumption after 5.3 s (seed 2059254 at 60ad8b9) | A restored member lacked a change. Another block's announcement doubled its wait before catching up, past its next poll | Only a source that sent the missing height extends the wait |

On 6,000 members, stripes at the declared rate made a capped link drop server messages. Under a stride they now take 1.9 rounds, and every tenth
round probes the declared rate. Entering a stride at the first long gap was rejected: a 5 s stall leaves the same gap of 7 rounds as a lasting overload.

## Real processes

One run each, on a machine that other work kept busy. Times are in seconds.

| Scenario | 1436264 | Afterwards |
| --- | --- | --- |
| `lan-replicas-cut` | p99 3.20; 436 changes of worker | p99 1.71; 300 changes. An earlier build had 3.00 |
| `lan-stall` | p99 43.8; recovery 23.3 | p99 16.3; recovery 0 |
| `slow-links-12` | gap 62.3; p99 129 | gap 15.9; p99 146 |
| `slow-processors-12` | gap 3.3; p99 96 | gap 3.4; p99 91 |
| `aggregators-cut` | not run | p99 5.16, maximum 20.7, before the fixes of the silent cut |
| `far-members-cut` | not run | After the return, participation varied from 161 to 296 of 300 for five minutes, with strides. Stopped; cause unknown |

## Still missed

With 12 members on capped links a round's serial exchange takes about 4 s, which is also its expiry. Blocks come, but too late for the attempt window, so
almost no entry is saved until the overload ends. With capped processors entries are saved, but the hold rule delays those of the first gaps for over a minute.

With 6,000 members on capped links, the first two gaps last 8 and 12 s, and each probe voids one or two even rounds. A smaller probe after the certificate is untried.

Seed 20851 resumes after 5.18 s: a member that is needed must first fetch three changes, and a further change then voids a round. In seed 21094 (5.12 s),
one group's replicas disagreed on their aggregator for two rounds, for an unknown reason.
