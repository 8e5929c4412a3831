# Review of the overload design

A language model that wrote none of this code reviewed it. This is not a human or external audit.
The fixes below are mostly the reviewer's own, and have had no second review.

It read the changes from 1436264 to 298eb98 in `member/public`, `member/mailbox`, `server`, `transport` and `protocol`, with `admission`,
`catchup` and `consensus`, against promises P1 to P6. It did not read the new diagnoses, metrics and capacity forecast.
It found no way to lose, alter or repeat an entry.

## Faults

| Fault | Fix | Test that failed before |
| --- | --- | --- |
| **A restored round had a share that was known to be empty.** During a stall the writer was told to prepare the round after a skipped one. A report could then restore the skipped round in the Tick that took the mailbox. The member counted as a participant and hid no author, and whoever delays reports could choose such members | A skipped round stays `NextRound` until its late instant | `TestRestoredRoundHasBeenOpenToTheWriter` |
| After the retention was raised, the fetched range ended where pruning had stopped. The outbox and the archives can hold pruning back | The range ends at the tip | None; found by reading |
| After a rollback, the headers of the abandoned branch still set the stride, and headers of two branches could be joined | Each followed header must link to its predecessor, down to the tip | `TestHeadersOfAnAbandonedBranchAreDiscarded`, `TestHeadersOfTwoBranchesAreNotJoined` |
| One group's stream of invalid headers kept the send loop verifying. In three in-process trials one call took 1, 13 and 37 ms, where the loop has 15 ms | One header per group and height in each call | `TestAdvanceVerifiesOneHeaderPerGroupAndHeight` |
| A handshake's write could block while it held a scheduler slot | The slot is released first | `TestSocketHoldsNoSlotWhileItWaitsForItsPeer` |
| A partition of 0.8 s counted as congestion for 6 s. One unfinished round then made an aggregator drop the following healthy ones | Only a delay within the last second counts | Simulator seed 12, which resumed after 5.52 s |
| Without `TCP_INFO`, every stripe counted as stalled | Connections without a count are ignored | `TestWindowStaysOpenWithoutAcknowledgmentCounts` |
| A worker counted overdue frames, not members. After a gap of five rounds, one member could make it spread stripes over 1.9 rounds | It counts distinct members | `TestOverduePartsSlowStripesOnlyIfManyMembersSendThem` |

The other option for the first fault was to restore a round only while the writer has time. Members would then disagree about that round, so it was not tried.

The first guess about invalid headers was that they could stop the send loop for good. The measurement did not show that. The handshake test blocks
with a large write; whether a peer can block a real handshake of 2 KB was not tried. The congestion fault was also found independently, in seed 2499.
A second fix, which dropped rounds only while a peer's echo was late, passed the simulator too and was discarded. The seven load scenarios of that time
also passed without any dropping of rounds, so they do not test that rule.

## Checked by reading, without a finding

- **Barrier.** A followed header is certified, so an honest group's confirmed height bounds it. A false `IsFirstHeight` needs a higher height to take effect, whose window covers the longer one.
- **Header tip.** It stops before a change, a void round and a spoiled table. It is never stored, claimed or witnessed, and the hold rule does not see it.
- **Stride.** Every replica derives it from the same 256 stored headers and the candidate's load. A candidate of the previous release keeps its stride and its rate rule.
- **Skipped rounds.** Any group's new height ends a stall, and a backlog needs two groups. The inputs are reports, clocks and the kernel's send state.
- **Early closes.** A member that is left out is told so, and a second miss within 30 submissions raises its alarm.
- **Scheduler.** No holder of the server's or the worker's mutex waits for a slot, so they form no cycle.

## Linux and Go

These were read against excerpts of several Linux versions, and against the source of Go 1.26.8.

| Assumption | Source | Result |
| --- | --- | --- |
| `SIOCOUTQ` counts unsent and unacknowledged bytes | `tcp_ioctl`: `write_seq - snd_una` | Holds. `PendingBytes` counts a partly written batch twice |
| `tcpi_last_ack_recv` shows a silent peer | `tcp_ack` sets `rcv_tstamp`, also without new data | Holds. It grows on an idle connection too, which `checkReachability` allows for |
| `tcpi_min_rtt` is a round trip | It starts at `~0U` | Holds after the first sample. Before that it reads 71 minutes, which only delays a failover; the other callers cap it |
| Raising `GOMAXPROCS` has no other effect | `runtime/debug.go` | It ends the automatic updates, so a changed processor quota needs a restart. Under a quota of one core, the default is still 2 |
| `crypto/tls` writes a handshake on the caller's goroutine, after its computation | `handshake_server_tls13.go` | Holds. Cancellation only closes the socket |

The race detector reported nothing in the tests of these packages at 8a3c30e. It also reported nothing in three benchmark runs with 9 servers and
12 members, in which replicas were killed, replicas were frozen, and a quorum was frozen.

## New tests

Direct tests now cover followed headers, the causes of misses, stalls, reachability, the failover grace, stripe quotas, the scheduler, and a new
aggregator's wait for lists. They failed on 34 of 35 planted bugs. The last, a member that leaves its worker at the first shared miss, passed because the
member had returned by the time of the check. That test now checks every round, and fails too.

## Found by reading, and left

- Under a stride, saturation counts all work for untrusted peers, handshakes included. Whoever keeps the servers of two groups half busy prolongs the stride. Its alarm stays on.
- Catch-up responses reserve link time ahead of regular stripes, within the spare rate.
- Members choose their position in the fan-out by their arrival time. Adjacent ones that acknowledge nothing can close the stall window for 150 ms at a time.
- A server's handshake waits in the same queue as members' handshakes, since it is not authenticated yet.
- A group can exclude a member from one round in 30 without an alarm.
- If pruning was held back beyond even the raised retention, the member fetches nothing, and replicas can see that. This was [fixed later](bugs/held-back-pruning.md).

## Changed fault tests

The reviewer read the changes of fault tests from 1436264 to 43183c7, and compared their limits with edd0bbd. [The test review](test-review.md) has the reasons for each.

| Test | As strict as at edd0bbd? |
| --- | --- |
| Malformed submissions, exclusion, withholding, a restart under false time, the always-late ledger | Yes |
| The simulator's resumption limit; change commands; the hold test's cases | Yes |
| The wire test | Yes. Batches and restarts each have 2 of 10 workloads, and had 2 of 8 |
| The checker's rules for lists, queued requests, order and full speed; lockstep clusters in memory; upgrades | Yes, or stricter |
| Doubles for strides, suppliers and padding, which edd0bbd lacks | As strict as at 1436264. The simulator had stopped requiring a stride under random faults, and does so again |
| The traffic rule | **No.** The member itself reports its failovers. A statistical rule now refuses those that follow writes, but edd0bbd refused every extra byte |
| Jamming on 36 cells | **No.** Without the allowance for its first 16 entries, p99 was 8, 9 and 11 rounds in three runs, against a limit of 10 |
| The hold test's rounds, and the main test's table | **No.** Rounds have 400 ms on two cores, and the table is that of a larger roster |
| Drains off peak and with jammers, recovery from spoiled rounds, goodput under overload and jamming, large geometries | **No.** These are missed targets |
