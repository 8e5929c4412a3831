# Full links: stop the uploads, then measure

## Problem

With all servers' links at 60% of the need, the [window of rounds](round-window.md) had a p99 of 16 to 30 s in the simulator and 70 s behind the emulated links. At 30% it saved almost nothing.
The suspect was the fan-out, which workers paced at the declared rate. **That guess was wrong for the onset.** A trace of every link in steps of 250 ms showed:

- **The uploads fill the link first.** Members sent two or three named rounds whatever happened, and the link dropped about half of all packets for 3.4 s (6.7 s at 30%), while the other direction was nearly idle.
- **A server's connection gets the share of one member.** A table is several uploads long, so no round ends before all uploads have. Lost heartbeats then eject servers, change keys and void the rounds.
- **A window needs a queue, and a link has none.** Its gap is a third of the blocks' delay, so a gap of 3.5 needs 7 s of waiting work. Processors can hold that. A link turns it into loss.
- **Members were not told when a fallback ended** if they had left out six fallback rounds, which servers count as used. Behind the emulated links, nearly all were then silent for 10 s.
- **Far members never came back.** Their datagram rate fell below one part per send window, and they repaired a loss only with their next part.

## Design

| Step | Rule | Why |
| --- | --- | --- |
| Detect | 100 ms into a round without a quorum, the worker reads when the missing members' data last reached its kernel | Under fair sharing no frame is complete for a second or more, so frames show nothing. Silent members and a partition send no data |
| Stop | If three eighths of the early parts are missing, reports ask members to leave out the other named rounds | The flood lasts 1.2 rounds' bytes instead of 2 or 3. Members follow the median of three groups |
| Measure uploads | Bytes received from the round's start to its quorum | It gave 1.68 and 3.07 for true loads of 1.67 and 3.33, in time for that round's list |
| Measure contents | Bytes sent until the median acknowledgment among the last two thirds of 32 samples | It is the only signal once uploads are spread, and a third of the receivers cannot move it |
| Request | A gap of 2 up to a load of 2.15, and then 1.25 times the load, rounded up | A table carries 2.2 rounds, so a gap of 2.5 already loses ground. A fractional gap puts every other round into too short a time |
| Spread | Parts fill the interval, at positions from the golden ratio. The lead rises in one step | Random positions put several parts into a queue that holds one |
| Probe | TCP stripes leave at twice the measured rate, and at the declared one after 450 ms without delay | One content shows a recovery. Datagrams keep the measured rate |
| Yield | While the ledger is paced, no content starts from 400 ms before a round until its block | Otherwise one late block's content delays the next block, for ever: 1.7 s instead of 0.4 |

Datagram members send a part within its window at any loss, and have a window in unused rounds. Servers repeat their reports for 3 s, because a member cannot otherwise learn that a whole part was lost.
Heartbeats that are late at most peers, and still arrive, extend the failure timeout before any part is overdue. On a full link it grows by 8 s.
The even spreading of stripes over the gap is gone.

## What each step gained

`TestServiceTargets`, near members. Each row adds to the previous one, and the seeds were used for tuning. Commit 5c364b27 has the version of the ninth row, and its parents have earlier ones.

| Version | p99 at 60%, s | Goodput at 30% | Emulated links at 60%: p99, s |
| --- | --- | --- | ---: |
| The window | 16 to 30 | 0.04 | 71 |
| The rate of contents sets the gap | 27 | | |
| The rate of uploads; members leave out the third round | 8.6 to 17 | 0.19 to 0.22 | |
| Golden positions, early parts over the whole interval | 9.6 to 16 | 0 to 0.09 | 52 |
| Stop at the onset, judged by frames | 14 to 16 | 0.02 to 0.28 | |
| Late parts over 0.7 s; a least rate for datagrams | 12 to 16 | 0.16 to 0.46 | 60 |
| A stop always requests a gap; contents at the declared rate | 7.8 to 13 | 0.19 to 0.51 | |
| The kernel's arrival times; every change of the fallback is sent; windows in unused rounds | 8 to 15 | 0.19 to 0.35 | |
| Contents at twice the measured rate | 6.6 to 7.8 | 0.41 to 0.51 | 17 and 33 |
| Repeated reports; no return to every round from a slow probe | | | 9.2 |
| Yielding, and late parts count for the detection (six and five seeds) | 5.8 to 10.8 | 0.22 to 0.48 | |
| **Whole gaps, a longer lead and failure timeout, no repeated announcements** (six and four seeds) | **6.0 to 9.2 in four; 15 and 17** | **0.33 to 0.55** | |

The emulated runs are single ones on four cores of a busy machine, with 150 members, 3 x 3 replicas, links scaled as for 6,000, and a fault of 30 s. The first had 300 members and 3 x 5, and lacked processor time.
At 30%, the version with yielding saved all entries with a p99 of 29 s, at most 9.8 s between blocks, and every round again after 7.6 s.

## Small ledgers

With 12 members the servers' own messages are the load, and two kinds do not shrink with the rate: heartbeats, and key announcements, which every replica repeated twice a second.
An overloaded replica now repeats one only after a connection was replaced. Six seeds each, longest time between blocks:

| Fault | Before | After | No repetition even without an overload (four seeds) |
| --- | --- | --- | --- |
| Links at 60% | 11 to 16.5 s | 6.5 to 13.3 s | 8.8 to 12.9 s |
| Processors at 25% | 46 to 67 s | 25 to 53 s | 26 to 63 s |

The last column also lowers the need, of which the fault is a share. The targets of 8 and 20 s are still missed: a list cannot tell a pipeline of 4 s from a stall, so headers name rounds that have passed.

## Starved processors

`test/overload/run` with 1,800 members and a load of 50 s, alternating on 32 EPYC threads. The three shares ran side by side on ten threads each. The script rounds to whole cores, and a run was ended after 105 s.

| Share of the need | p99 at 96963fdf, s | At bc429c06, s | Void rounds, before and after |
| --- | --- | --- | --- |
| 85% | 7.0, 29, 3.2 | 19, 7.6, 15 | 1, 8, 1; 10, 1, 7 |
| 60% | 18, 29, 14 | unfinished, 22, 36 | 1, 1, 2; unknown, 0, 3 |
| 30% | unfinished twice, 49 | unfinished three times | |

Both miss the targets, and **the later build may be worse**, although the ranges overlap and it has many other changes. The simulator, whose members never starve, improved instead.
One suspect is untraced: starved processes also acknowledge and send late, so the meter takes them for a full link, and its request assumes a pipeline of 1.5 s where the window would use the measured one.
Commit 0f98de0d ignores the meter on saturated processors, and is not adopted. At 85%, nine runs each with a load of 46 s did not rank the two:

| Build | p99, s | Void rounds |
| --- | --- | --- |
| d627776f | 5.0, 5.1, 5.6, 6.0, 8.3, 17; three unfinished while the host withheld 210 core-seconds | 0 to 8 |
| 0f98de0d | 4.6, 4.8, 5.4, 5.5, 6.2, 7.5, 8.0, 12, 16 | 0 in all |

## A shortage at the declared rate

After six servers failed [on the machines](critical-path.md#on-the-machines), 20 to 22 workers had the fan-out of 22.1, and no round was skipped. The meter finds only a link that is slower than declared.
Here the link keeps up, and the queue grows inside the worker. The simulator reproduces that with 48 members, replicas as workers, rounds of 1 s and one seed:

| Stripes, as a share of the declared rate | First skipped round | Members over 2 blocks behind after 38 s | Largest lag, blocks |
| --- | --- | --- | --- |
| 60%, 85% | None | 0 | 0, 1 |
| 100%, of which a worker uses 92% | None | 18 | 8 |
| 110% | After 35 s | 14 | 11 |
| 130% | After 20 s | 11 | 12 |

The only other signal, the members' delivery delay, needs over a third of a worker's members to be about 2 s behind. The lag is uneven, so that comes late or never.

Commit 9f7bc41c asks to skip a round when regular stripes of an earlier round are still queued. It is not adopted. The share of member time with a lag over 2 blocks, for two table sizes:

| Stripes | Before | With it |
| --- | --- | --- |
| 100% | 27, 30% | 27, 30% |
| 110% | 53, 56% | 29, 37% |
| 130% | 51, 56% | 36, 39% |

**The median of the groups hides the first group to run short.** At 100% only group 0 had a backlog, 1.9 s of it, and at 110% it had 2.5 s when the others reached 0.2 to 0.6 s. Why its load is higher is untraced.
One group must not set the pace, so a fix also has to move stripes to the groups with spare rate.

## Wrong guesses

- **A stop without a gap** is worse than none. A worker that had stopped its members measured nothing, its header named the rounds that they had left out, and no block came for 12 s.
- **A link that keeps up has recovered.** It may only keep up with a probe that a bad estimate has slowed. The ledger then returned to every round, and had a second onset.
- **Short delays show a free link.** The stall window keeps them short on any link. A unit test with a mock link found that.
- **A slow content shows a slow link.** A large stripe takes several round trips anywhere, which is half of a round of 500 ms. An overload now starts only at a load of 1.25, without the fastest sample's delay.
- **An overload lasts from its first sign to its last.** Two brief faults, or the wait for a paced header's rounds, then counted as one, and rounds resumed after 8.8 s. Only the time with signs counts now.
- **Fallback rounds by the measured load.** Workers at 2.1 and 2.5 asked for different multiples, and divided the members.
- **BBR starves the servers' connections after loss.** `ss` showed no such state. The idle seconds were waits for far members.

## What stands in the way

- **A miss at the onset costs two more rounds.** The late header names the rounds after the break, and only its participants hold the lease for those. At gap 2 nothing is repaid.
- **A member sends at most 0.7 rounds ahead,** so below about 45% the late parts exceed the link in every round. TCP repeats them in time, and datagrams often do not.
- **The simulator's p99 is noisy:** it rests on three entries, and a member's public entries are saved one at a time. A block that takes over a second doubles each one's turn.
- **At 60% the simulator has two stable states.** The aggregator's link is 96% full during the early parts. Its blocks take either 0.4 s or 1.5 to 2 s, and the second state gives a p99 of 13 to 20 s in about a third of the seeds. A pause before the early parts did not remove it.
- **A backlog at gap 2 still delays new entries by 8 s** after six void rounds. No order helps without parking 2 s of the backlog for over half a minute, so only a [larger table during a gap](fifo-release.md#the-margin-during-a-gap) would.
- A worker with fewer than 8 members, or 3 near recipients, measures nothing.
