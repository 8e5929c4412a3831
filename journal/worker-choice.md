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

In the last run the slow aggregators were ejected about 3 s after the fault began, and every group had already changed its aggregator once or twice without a fault.

### Repeated runs: both builds collapse, and a regression is not excluded

We took the first three rows for a regression. Then we ran f9c1c77, which precedes ejection and named rounds, against 62cd9d8 on reserved cores of the same busy machine.
The scenario keeps six cores busy, and its 22 processes and the router share them. Each run draws its own workload and losses.

| Nine cores | Build | p99, s | Far p99 | Maximum | Changes of worker | Dropped, MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| 60 s, alternating | f9c1c77 | 6.4, 5.8 | 8.7, 6.1 | 17, 29 | 8,333, 7,755 | 0.7, 1.2 |
| | 62cd9d8 | 9.5, 5.4 | **38**, 6.9 | **44**, 10 | 722, 528 | 2.2, 1.3 |
| 60 s, afterwards | 9d22ea3 | **69** | **78** | **81** | 739 | 2.3 |
| 40 s, side by side | f9c1c77 | 8.3 | 10.4 | 11 | 4,925 | 0.9 |
| | 62cd9d8 | 6.1 | 6.2 | 10 | 425 | 1.5 |
| 40 s, a minute later | f9c1c77 | **33** | **47** | **48** | 6,778 | 3.7 |

On **six cores** each, side by side, no build had saved all entries 120 s after the load. The old one was the worst:

| Build | Unsaved entries | Median participants | Median delay of a block at one near process, s |
| --- | --- | --- | --- |
| f9c1c77 | 203 of 820 | 225 | 2.4 |
| df1b26f | 165 of 762 | 207 | 2.0 |
| 62cd9d8 | 4 of 776 | 243 | 1.9 |

Both builds also failed to finish when two runs shared nine cores by mistake. So the old build collapses too, and one build's p99 varies from 6 to 33 s. A regression remains possible.
The run of 9d22ea3 showed no overload: blocks took 1.5 s, without a gap. But its median was 280 participants against the old build's 286, and 16 of its 22 entries above 20 s
were one far member's, all submitted in the last 10 s. Why that member waited for over a minute is not traced. Also, in two samples of one pair, far members' connections had retransmitted 2.0% of their bytes against 1.25%, and the links dropped more. No build meets the limit of 2.5 s.

Two mechanisms probably explain the tail:

- **A far connection has no spare capacity.** A submission has 70 KB per group and round. The median congestion window was 11 to 15 segments, at a round trip of 290 ms. On six cores the round trip
  was about 370 ms in a dozen connections, which lowers the throughput by a fifth. After several gaps in a row, 299 or 300 members often took part.
- **The hold rule probably amplifies the misses.** A missed round adds 1 to an entry's debt and a good one subtracts 0.6, so the debt grows for a member that misses over 3 rounds in 8.
  If all absent members are far, their mean reaches that at 262 participants. No far entry in the slow runs had over four attempts, in either build. This is inferred from the rule, and not traced.

Selecting the shorter backlog when both connections have one showed no gain, and was dropped. Its one run had a median of 278 participants and did not finish, beside the run of 33 s with 280.

### With datagrams the tail is gone

At ae53890 the scenario did not finish on eight cores: a far process fell 90 s behind, and the participants stayed at 150 to 210. At 314391d, which still had the hold rule, ten cores gave a far p99 of 3.07 s over TCP,
and 1.83 s with [datagrams](datagram-wiring.md), with all 300 members in every round. So the hold rule alone makes no tail.

Over TCP the servers' links were 79% full, a block took 1.3 s, and most rounds lacked a far member or waited for one. That leaves no slack, and we infer that a shortage of processors, which the router shares, then starts the collapse.
Each figure is one run. We did not vary the cores alone, and did not trace the single member of 9d22ea3.

## Other causes of changes

| Cause | Fix |
| --- | --- |
| Silence counted from the oldest unanswered submission, so an idle connection looked cut off with new bytes in flight | It counts from the oldest unacknowledged bytes: 9 timeouts to 0 |
| One retransmission on a long path takes about three round trips | Five round trips, or two if two groups are silent at once |
| A loss or the member's own stall caused a blame | Three misses on a lossy path, and none after a stall |

Waiting for a second miss on every path cut the changes on noisy hosts from 2.9 to 0.65. It also let a dishonest aggregator mute a member for 6 rounds instead of 5, so it was dropped.
A worker can still exclude a far member from one round in nine without being left, but that raises the alarm `excluded`.
