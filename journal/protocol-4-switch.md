# Round protocol 4: the switch

The packages of [protocol 4](protocol-4.md) are on the main line, and no node uses them. A side branch, which the history keeps without its changes, switches servers and members in
one step: commit 9f490bb has the new share format, and 7a53af0 the wiring. `git cherry-pick` applies them. The switch runs, but it needs two independent reviews and the work under [What remains](#what-remains).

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
| Announcement of a block | An entry's key has 64 bytes, because the content no longer holds its public key |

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

## Upgrade

All nodes upgrade together, under a new ALPN. The branch keeps `meridian/4`, so it must change that if a release comes between. Chains, headers and outboxes do not change.

A replica may hold a locked or decided candidate of an earlier release. Its stored format tells the two apart, and the replica decrypts it with `envelope.Batch`
and the long-term keys. It gives no usable entry keys, so members get that block whole. `envelope.Encrypt` stays only for the tests of that path.

An existing `cell_count` becomes the first power of two from 15/16 of its value on, so 136 becomes 128 without a change by the operators.

## Results

Nine servers and 300 members on three shared EPYC cores, 40 public entries a second for 15 s, K = 160. Three alternating runs of each binary, which differ only in the switch:

| | Before | After |
| --- | ---: | ---: |
| From the last server's list to the last certificate, median round | 303 to 308 ms | 159 to 184 ms |
| Cores of the servers | 1.20 to 1.22 | 0.73 to 0.77 |
| Cores of the members | 0.86 to 0.88 | 0.59 to 0.65 |

All nodes queue for the same cores, so these times measure work, not a deployment's latency. No run had 6,000 members.

One run with 200 members, K = 576, 32 points, 3 x 512 cells and 100 entries a second saved all 1,535 entries without a void round. It took 374 ms from list to certificate.

Killing the first replica of every group, 300 ms into a round, voided one round in each of three runs. Before the switch it voided one in two of three.

A member uploads 105,696 bytes a round at K = 160, in any roster. It was 169 to 326 KB. With 32 points and 3 x 512 cells it is 419,040.

| Keystreams of a write, 384 cells, AVX-512 | Lowest | Median |
| --- | ---: | ---: |
| Stripes of three vectors | 31 µs | 43 µs |
| Four, and a tail | 29 µs | 35 µs |
| Five and four | 28.7 µs | 34 µs |
| Six | 28 µs | 33 µs |
| Six, with two interleaved key schedules (chosen) | 26 µs | |
| AES instructions alone | 21 µs | |

With AVX2 it is 48 µs against a limit of 41. The early words moved into the pass of the late words, which grew from 8 µs to between 9 and 12.5.

## What remains

1. Two independent reviews, above all of the keys: `model/keys.pml` does not cover the member's choice between two workers.
2. **Jamming.** At K = 160, 128 cells carry 15 entries a second under 130 jammers, where the tests require 17 and 20. `TestServiceUnderJamming` and
   `TestFirstReleaseGoodputWith130Jammers` fail. Choose between a lower K, a fourth projection and 256 cells.
3. One of ten seeds of `TestGroupsElectAggregatorsThatReachEachOther` fails, and none before the switch. Under its partition a block takes 2 s, and that seed's arrives just after
   the last round that it names, so members wait 8 s. `TestSeeds` passed 60 seeds, but after a later rebase seed 1 resumed 5.1 s after its faults, which is too late and
   not diagnosed. The suites `wire`, `faults`, `member`, `console` and `planted`, most of `operations`, the long simulator tests and the network scenarios have not run to their end on the branch.
4. **A failed aggregator voids the round in progress,** also before its audit. That is the price of one table per key.
5. Replace `private/hold` by [`private/release`](fifo-release.md). That needs the span in `ledger.Parameters`, `sizing.Derive` behind `genesis create` and `propose`, and new
   rules in the simulator, `test/faults/history` and `test/countleak`. Until then the writer and the hold rule assume `DefaultWriteCount`.
6. `test/countleak` now models the selection instead of running it. Measure docs/count-leak.md, docs/performance.md and the capacity forecast again.
7. A member that names other keys is told that its group missed it, although the key of another group may be the wrong one.
8. `TestRandomEventsKeepEveryAnswerTrue` fails for seed 0: two records are saved and not delivered. It does so without the switch too, if `envelope.Encrypt` draws 32
   random bytes instead of 64. The cause is unknown.
9. Refuse a new `cell_count` that is no power of two.
