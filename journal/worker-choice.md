# A member's choice of worker, and its spare connection

## Problem

`selectActive` compared five keys, behind which stood seven timers and 170 lines that inferred a worker's isolation from reports. Far members changed workers 25 times a minute, and the target is once in ten minutes.

## Design

A worker is in backoff, dialing, ready or suspect. Three things make it suspect: a timeout, a blame, and [ejection](slow-servers.md) by its group. Ejection replaces the rules for isolated and overloaded workers.
One rule remains for workers that are cut off and have no second vote against them.

The timeout is the report deadline plus RFC 6298's estimate of how much *later* reports arrive. Smoothing the whole delay failed: early answers counted as variance, and a silent worker kept its members for another round.
Another group's report excuses one unanswered submission, because that report would carry a blame or an ejection.

## The backlog rule was a second connection

Most changes came from a deliberate rule: if a late part finds its early part unacknowledged on a lossy path, use the standby next. We deleted it, and the simulator showed no loss. Behind emulated links with real TCP,
participation then fell from 288 to 265 of 300, and the far p99 rose from 18 to 80 s, in one run each. The simulated submissions had 22 to 30 packets, and those 48. With packets of 300 bytes the simulator shows it too.

| Three simulated minutes without a fault | p99, s; changes per member, with 512 bytes | With 300 bytes |
| --- | --- | --- |
| No rule | 2.15; 0.04 | 6.53; 4.6 |
| Change to the standby (commit b78d24b) | 2.61; 8.0 | 2.81; 46.1 |
| **A spare connection to the same worker** | 2.06; 0 | 2.65; 0.17 |

The spare beats the standby because no worker waits for a member that has left. It is dialed at the first backlog, which follows from acknowledgments alone.

Two traps: both connections got the stripes around an exchange, until the source of stripes stayed fixed. And a worker took a member's previous incarnation on one connection for a rival process of the other, so a new incarnation replaces both.

## Real TCP does not confirm it yet

`test/network` has 300 members whose submissions are 1.5 times those of 6,000, on 7 or 8 cores of a busy machine. Each row is one run, and the runs did not alternate.

| Scenario and build | p99, s | Far p99 | Changes of worker | Dropped, MB/s |
| --- | --- | --- | --- | --- |
| `reference`, before ejection and named rounds | 6.5 | 18 | 8,634 | 0.9 |
| `reference`, with both, and no rule for a backlog | 60 | 80 | 1,480 | 2.1 |
| `reference`, with the spare connection, while other tests ran | 101 | 128 | 1,241 | 4.7 |
| `no-slow-server` (1.5 Gbit/s), the same | 6.4 | 24 | 580 | 7.4 |
| `aggregators-slow-link`, the same | 27 | 31 | 1,118 | 4.2 |

So the reference scenario has regressed, and the cause is not isolated: the rule for a backlog, leaving only after three misses, named rounds, or the machine's load. No server was ejected in the third run.
Blocks took 1.8 to 3 s there, against 1.4 s in the first. In the last run the slow aggregators were ejected about 3 s after the fault began, and every group had already changed its aggregator once or twice without a fault.

## Other causes of changes

| Cause | Fix |
| --- | --- |
| Silence counted from the oldest unanswered submission, so an idle connection looked cut off with new bytes in flight | It counts from the oldest unacknowledged bytes: 9 timeouts to 0 |
| One retransmission on a long path takes about three round trips | Five round trips, or two if two groups are silent at once |
| A loss or the member's own stall caused a blame | Three misses on a lossy path, and none after a stall |

Waiting for a second miss on every path cut the changes on noisy hosts from 2.9 to 0.65. It also let a dishonest aggregator mute a member for 6 rounds instead of 5, so it was dropped.
A worker can still exclude a far member from one round in nine without being left, but that raises the alarm `excluded`.
