# Round protocol 4: the switch

Servers and members switched to [protocol 4](protocol-4.md) in one step: commit d1937fe has the new share format, and ae53890 the wiring. Two reviews followed, of
[the count](protocol-4-review-count.md) and of [authorship](protocol-4-review-authorship.md). [Another page](test-changes-of-the-switch.md) lists the tests that changed.

## Messages

| Message | Change |
| --- | --- |
| `KeyAnnouncement`, new | Every replica sends its own session keys to all replicas and its group's workers: for the unexpired rounds and 16 to 24 more, in blocks of 8, again every 500 ms. Each has the digest of all three keys |
| `KindSessionKeys`, new | A worker sends a member 32 keys of its group's aggregator, each with 8 bytes of that digest: 1,296 bytes after the first welcome, every 8 rounds, and at a failover |
| Early part | Version 4, without decoys; up to 32 points |
| Late part | Names the digest, which the audit covers. The count proof has 6 bits |
| `AuditList`, `AuditBundle`, `Candidate` | Gain the signed digest, the aggregator's key, and the three keys with their nonces |
| `Verdict` | Releases the count sum and the table together |
| `SessionStep` | Replaces `PaddingStep`, `SumCommitment` and `GroupSum`. `Selection` is gone |
| Announcement of a block | An entry's key has 64 bytes, because the content no longer holds its public key. A digest covers [the padding](#altered-padding) |

## Files

| Step | Where |
| --- | --- |
| Create, announce and remove keys | `server/aggregator/keys.go`, `protocol/keys.go` |
| Sessions, from two rounds ahead; a list with another digest counts as empty | `server/aggregator/{session,audit}.go` |
| Pass keys on, and list only matching submissions | `server/worker/keys.go`, `protocol/submission` |
| Choose keys, and encrypt to them | `member/public/session_keys.go`, `member/mailbox`, `writer/attempt.go` |
| Refuse to prevote what the group cannot decrypt; decrypt | `server/replica/decryption.go` |
| Deleted | `protocol/padding`, `crypto/table`, the supplier schedule, decoy keys, the rotating circuit |

## Keys

- **Every replica announces, not only the aggregator.** A failover then needs no new key, only a frame to the members.
- **Keys carry no signature.** A member takes a group's key only over its connections to that group, and a wrong one costs it a reported miss.
- **A member fixes its keys an eighth of a round before the take.** Otherwise a group could change its key too late for the writer. The share would be accepted and
  empty, which mutes the member unseen.
- **Two workers of a group can disagree.** Trusting the active one cost the members of a dead aggregator a second round. Keeping only the latest frame besides let one
  worker hide the honest key, and exclude a member for four rounds. The member keeps the frames of two workers per group, and takes the combination that most digests confirm.
  Three dishonest workers, one in each group, can win that vote.
- A catch-up connection gets the frame too. The simulator found that the fetcher closed the connection at it, in 5 of 20 seeds.
- **A wrong key is a miss at all three groups.** A digest does not show whose key differs, and a group that sends a wrong key can send the right hint with it. Frames with
  all three keys would let two groups outvote the third, at three times the size. We did not build that: a whole group can exclude a member anyway, and one worker is outvoted already.
- Checking all 28 rounds' aggregators at every tick took 11% of the simulator's time. A tick now checks three rounds, and the repetition every 500 ms the rest.
- A server passes on six changes of keys a round. Without that limit, one replica made every worker send to all its members at will.

`model/keys.pml` lets the member end up with any key that was ever announced, or a forged one, and lets that choice change between the offer and the take. Secrecy holds in
1.9 million states, so the vote affects only progress. It fails if the mailbox, the worker or the aggregator omits its comparison.

## A change of aggregator

Members fix a round's keys up to 0.83 rounds before it starts: their lead of 0.7, and an eighth for the writer. Three paths changed the aggregator later than that.

| Path | Before | Now |
| --- | --- | --- |
| A planned change | 200 ms before the round | 200 ms before the most distant members fix their keys |
| A change during a stall | At once, since no round seemed to be at stake | Planned too. At once, it voided the next round for certain, which the old aggregator might have finished |
| SIGTERM | Not ready from the report deadline, 15 ms before near members fix their keys | It resigns, and stops after its last round |

`TestVoidRoundsOfAChangeOfAggregator` has six phases and members at 0 and 125 ms. A stop voids no round, and a silent crash at most two.

The price is that a dishonest aggregator keeps its role one round longer. The longest exclusion by an always overdue one has a limit of 5 rounds:

| Step | Rounds |
| --- | ---: |
| Before the switch (another seed) | 4 |
| The switch | 6 |
| The longer announcement | 7 |
| A demotion leaves with an immediate heartbeat, and a member no longer leaves a worker that blames itself in a void round | 6 |
| One void round before an overdue one demotes, instead of two | 5 |

The member used to cycle through the honest workers, whose reports only repeated the aggregator's false verdict, and was back at the dishonest one just when its role ended. The sixth
round was a block beyond the attempt window. A wider window would have fixed that too, but lengthens every restart. Demoting sooner is cheap now that it voids nothing.

## Altered padding

Stripes travel outside TLS. The old envelope had zeros as padding, and a member refused others. An attempt's padding and most of its length field are random, so a party on the path could again flip
a byte, and learn a payload's length from the member's reaction. It could also find the entries that a block drops.

Hashing the whole content would cost each member about 85 µs a round (calculated). The announcement instead has a digest of only the bytes that the block does not cover, which are 8 of a full entry.
A mismatch spoils one payload, so the block fails the same check, at the same time, as one with an altered payload.

## Upgrade

All nodes upgrade together, under a new ALPN. Chains, headers and outboxes do not change.

A replica may hold a locked or decided candidate of an earlier release. Its stored format tells the two apart, and the replica decrypts it with `envelope.Batch`
and the long-term keys. It gives no usable entry keys, so members get that block whole. The tests start nine replicas on disks that edd0bbd and b02b658 wrote at five stages of a height,
and require the block that those releases went on to certify. [A patch](patches/upgrade-data.patch) has the generator for the second.

At first a `cell_count` of 136 became 128. That [cost service under jamming](jamming.md#the-cell-count-after-joint-decoys), so a ledger now keeps its table.

## Results

Nine servers and 1,000 members on ten EPYC cores, 40 public entries a second for 20 s, default tables. Three alternating runs with the same three seeds. Both executables
appended the end of each stage to a file. The newer one also has every other change since that release.

| | b02b658 | a224513 |
| --- | ---: | ---: |
| From the last server's list to the last certificate, median round | 140, 140, 146 ms | 90, 83, 94 ms |
| The same, slowest of 20 rounds | 161, 156, 167 ms | 115, 104, 119 ms |
| Latency, p99 | 2,082, 3,074, 1,365 ms | 1,317, 1,233, 1,286 ms |
| Cores of the servers | 2.34 to 2.45 | 1.59 to 1.79 |
| Upload per member and round | 157,656 bytes | 106,878 |
| Download | 177,855 bytes | 184,096 to 184,501 |
| Changes of worker | 14, 174, 57 | 142, 24, 267 |

The switch alone: nine servers and 300 members on three shared EPYC cores, 40 public entries a second for 15 s, K = 160. Three alternating runs of each binary, which differ only in the switch:

| | Before | After |
| --- | ---: | ---: |
| From the last server's list to the last certificate, median round | 303 to 308 ms | 159 to 184 ms |
| Cores of the servers | 1.20 to 1.22 | 0.73 to 0.77 |
| Cores of the members | 0.86 to 0.88 | 0.59 to 0.65 |

All nodes queue for the same cores, so these times measure work, not a deployment's latency. No run had 6,000 members.

One run with 200 members, K = 576, 32 points, 3 x 512 cells and 100 entries a second saved all 1,535 entries without a void round. It took 374 ms from list to certificate.

Killing the first replica of every group, 300 ms into a round, voided one round in each of three runs. Before the switch it voided one in two of three.

The upload is the same in any roster. With 32 points and 3 x 512 cells it is 419,040 bytes.

| Keystreams of a write, 384 cells, AVX-512 | Lowest | Median |
| --- | ---: | ---: |
| Stripes of three vectors | 31 µs | 43 µs |
| Four, and a tail | 29 µs | 35 µs |
| Five and four | 28.7 µs | 34 µs |
| Six | 28 µs | 33 µs |
| Six, with two interleaved key schedules (chosen) | 26 µs | |
| AES instructions alone | 21 µs | |

With AVX2 it is 48 µs against a limit of 41. The early words moved into the pass of the late words, which grew from 8 µs to between 9 and 12.5.

## Failures that were not the switch's

- **Two records saved and not delivered,** in one seed of the writer's random events. A run was extended while the empty pack that ends it was in flight, so the recipient held the new packs behind a hole
  that nothing would fill. We traced the positions at the recipient. Commit 9cb37e7 had fixed that meanwhile, and applied to 7a53af0 it makes the seed pass.
- **The simulator's scaled clusters never recovered.** Their links follow from the size of a submission, which fell from 13 to 6.2 KB, while a server's output stayed at 95 KB/s. The link was 75% full without any fault.
  We had suspected the eleven delays of the decoys' preparation, but it ended 0.6 s before its round.
- **A planted bug was no longer found.** We guessed that rounds had become too fast for its scenario, and measured that they had not. Three of its four cuts had never tested anything.

## What stands in the way

- **A failed aggregator voids the round in progress,** also before its audit. That is the price of one table per key.
- A worker lists only the digest that its aggregator has announced. If servers disagree about the aggregators for longer than a round, as on overloaded links, the round is void as `different_keys`.
- `TestGroupsElectAggregatorsThatReachEachOther` failed for one of ten seeds on the side branch, and one random seed resumed after 5.1 s. The first now passes 20 seeds, and the default range passes. Their cause is not proven.
