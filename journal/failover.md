# Failover of a member's worker

## Problem

With one replica per group killed or frozen, the targets are at most 3 s between blocks and a p99 of at most 4 s.
[Earlier runs](one-machine.md) had a gap of 3.09 s, an entry of 11.2 s, and blocks with about 4,000 of 6,000 participants.

## Trace

The first guess was a slow change of aggregator. But the slow runs had no void round. In one freeze run, member 5999 got a block
every second, while member 0 got nothing for 5.4 s and then five blocks at once. A kill run showed the same with 3.5 s.

A third of the members use the failed replica in all three groups. They get no frame of that round, and their standbys start with
the next block, which they cannot verify. More than a round later, 2,000 of them opened catch-up connections. A third of those went to a
failed replica first. Meanwhile their attempt windows closed, so they could not write.

The benchmark hid this in some runs, because it took the gap from either of its two full ledger copies. It now takes the longer one.

## Fix

A member that takes its payloads from a new connection names the first block that it lacks, and the worker resends up to three.
The field is zero otherwise, so it shows nothing in steady state, and it depends only on the public half.

Runs of 25 s with `--seed 1 --fault-at 8s` and 6,000 members, alternately. The machine had a load average of 70 to 214 on 32 cores, and the
fault's phase in the round is random. "Before" is 4400126. The "after" builds also contain other changes of the same hour, most in pairs 2 and 3.

| Fault, pair | Block gap, s: before | After | p99, s: before | After | Slowest entry, s: before | After | Void rounds: before | After |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Freeze 1 | 3.13 | 2.25 | 4.84 | 1.84 | 6.5 | 3.5 | 0 | 0 |
| Freeze 2 | 3.39 | 2.59 | 3.04 | 3.20 | 7.6 | 4.8 | 0 | 0 |
| Freeze 3 | 4.34 | 2.12 | 3.47 | 1.66 | 6.6 | 4.3 | 0 | 0 |
| Kill 1 | 2.88 | 2.24 | 6.13 | 5.51 | 9.9 | 6.8 | 2 | 2 |
| Kill 2 | 1.93 | 2.14 | 3.56 | 3.61 | 4.2 | 4.5 | 1 | 1 |
| Kill 3 | 1.94 | 2.01 | 3.87 | 3.51 | 6.2 | 3.7 | 1 | 1 |

Every kill in these pairs voided its round, so no block was missed and the resend had no part. A void round delays its entries by two
rounds, which gives the p99 of about 3.5 s. In kill 1 a surviving replica also lost its quorum for a moment, for a cause that was not
found. Two unpaired runs with the resend alone, at a load average of 132 to 141, missed the targets: gaps of 3.12 and 2.66 s, p99 of 8.2 and
8.0 s, and 4 and 2 void rounds. In the kill run, rounds lost participants for ten seconds, while members dialed new standbys.

## The block with 4,000 participants

It remains, for one round. Its missing members had already sent their shares to the failed worker, or could not know that it was frozen.
None of these remedies was built:

- **Sending the share to the standby too.** Two aggregators of one group could then release two sums that differ by one member.
- **Voiding the round.** It delays every entry of the round by two rounds, to gain 0.6 bits of anonymity for about 27 entries.
  A dishonest group could still go down to `min_participants` in the next one.
- **A liveness frame just before each round.** It adds 18,000 writes a second, and helps only a freeze between the release and that frame.

A frozen standby is not noticed until the member uses it, which costs that member one more round.
