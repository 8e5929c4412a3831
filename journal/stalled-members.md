# A member that is stalled

## Problem

On the reference network, the slowest entries at the world load came from members' machines that lost processor time to their hosts. Many had one attempt and
took 4 to 9 s, so they had waited in the outbox. We stopped real members with `SIGSTOP` for 200 to 600 ms at a time, and read the paths that this takes.

A worker sent a block only to the members whose late part had arrived by its release. One that was overdue by a third of a round therefore never got the block:

1. It learned the height from a later report, and waited two thirds of a round for the content.
2. At its next maintenance it dialed a replica. The handshake pauses the writer, and costs more than verifying a block.
3. Until then it could verify no later block, so its attempt window closed and it lost further rounds.

No report answered such a part before the next round either. Unless the member had noticed its own stall, its timeout expired, and it changed its worker in all three groups.
A delay between the send loop and the network, as from a descheduled tunnel, is not noticed.

## Options

| Option | Verdict |
| --- | --- |
| Send each block to all members of the last few rounds | Members that have changed their worker would get copies just when a link is full. Not built |
| The member asks for a resend after a stall | It cannot know which frames wait unread in its socket. Not built |
| **The worker remembers the last height that it sent to a session** | **Chosen.** The next late part releases what the session has missed of the four retained blocks, in the link time that others leave. A worker that sends no content answers with the latest header |
| Put the round's outcome into that answer | A report with an outcome also confirms a height, which is outdated for an older block. Not built |
| Take no attempts in a round that is already lost | An overloaded worker may still accept the share, and all would know that it is empty. Not built |

## Results

In the simulator, with the network and load of `TestNoisyHosts`, every fourth member was stopped for a fifth of one minute, in exponential bursts of 300 ms on average. Seeds 0, 1 and 2:

| Version | p99, s | Maximum, s | Worker changes per member |
| --- | --- | --- | --- |
| Before | 3.47, 3.39, 3.44 | 8.2, 6.3, 6.8 | 0.00, 0.04, 0.08 |
| Resend | 2.88, 2.68, 2.65 | 5.0, 5.0, 4.3 | 0.29, 0.00, 0.04 |
| Also the answer without content | 2.85, 2.66, 2.58 | 7.3, 4.2, 4.3 | 0.04, 0.08, 0.12 |

A stopped member notices its stall, so the answer gains little there. `TestOverdueMemberKeepsItsWorkersAndNeedsNoCatchUp` has the case that it cannot notice.

Real processes showed less. We stopped seven real members for a fifth of the time, in `meridian bench --members 60 --api-members 4 --peak-rate 200 --rate 30 --duration 25s` on three cores.
The first pair of runs had a p99 of 2.58 s before and 1.75 s after, with 41 and 22 dials, which include those of API clients. Three later pairs, on an overloaded host, had 2.21, 2.61 and 1.97 s
against 2.09, 2.38 and 2.22 s, which shows no gain. Their maxima were 2.8 to 3.3 s against 2.5 to 2.6 s.

**Wrong guesses.** We took the 873 members that lagged at the end of the world load for members that could not catch up. All but two machines' members lacked only the last one or two blocks
before the servers stopped. We also blamed the resend for 3.9 extra rounds of content when distant members return in the simulator. That seed has them without it too:
the four blocks of its baseline precede the members' switch to spread stripes.

## What stands in the way

A stall longer than the attempt window ends the member's [lease](named-rounds.md). It must then wait for the leases that another process could have taken, which is about four more rounds.
After pauses of 2.7 and 5 s, a new record took 5 to 12 s, and twice over 20 s, on a host that was too busy for exact figures. The resend does not change that.

**Full links after a failover.** With all three aggregators killed on the reference network, eight authors waited over a second, and up to 9.8 s, for the answer to a sealed record, 9 to 17 s after the fault.
A node refuses to seal while it lacks more than two blocks, because its roster could be outdated. We infer that they lacked one content, which delays all later blocks, and that resends and catch-up
get only what four full links leave. A node could seal as soon as certified headers without a change reach the confirmed height, but its entries would still wait for the blocks. Sending a
member's oldest missing content before its newest one would address the cause. Neither was built.
