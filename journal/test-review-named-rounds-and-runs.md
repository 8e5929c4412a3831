# Review of the tests changed for named rounds and runs

A language model that wrote none of these changes checked them. This is not a human or external audit. An [earlier review](test-review.md) covers older changes.

A fault test's limits, timing, workload or seed may not be loosened to land a change, and a test of a deleted mechanism needs a successor that is as strict.
Since b02b658, [named rounds](named-rounds.md), the [election](slow-servers.md), the [choice of workers](worker-choice.md) and [runs](runs.md) have replaced much that had tests.

**Method.** The review read the changed lines of existing tests up to 5fb267c, and compared the lists of test functions, expected failures and CI jobs.
For the cryptographic packages it compared only the names of the tests. It ran no suite. "Measured" means that one test ran with its old condition restored.

## Looser

| Test | Before | Now | Did the promise change by design? |
| --- | --- | --- | --- |
| Simulator, `stall moves no members` | Full rate after 4 s, and no header with a stride | 4 s at the default seed (up to 5.1 s according to the known issue), and 3 headers with a gap. The old limits are the expected failure `TestKnownIssueBriefStallLeavesOutRounds`. The time between blocks is stricter: 4 s instead of 10 s | No. The design's 10 s is for faults of 30 s or more, and this one lasts 5 s |
| `TestServiceUnderAGap` | p99 of 6 s for new entries | 9 s. The old limit is the expected failure `TestKnownIssueEntriesWaitForTheBacklogDuringAGap`. The backlog now has a limit too, of 11 s | No. It is the cost of sending in FIFO order during a gap |
| `TestRandomEventsKeepEveryAnswerTrue`, workload | Every saved record is in the inbox | Every seed first sends one more record, which ends any hold. Measured: seeds 37 and 39 of 90 fail without it, both with a replaced key and a lost disk | No. It is the new known issue `TestKnownIssueRecordStaysHeldAfterTheLossOfTheKeyFile` |
| The same, order | No record passes an earlier one | One may if it has `follows_gap`, and the test does not require a lost outbox. Measured: all 90 seeds pass without the exemption | Only after a lost outbox, which the simulator and the history checker do require |
| One-time keys after a lost outbox | Repeated, merged and resealed records regain them | New records keep theirs without a repetition, which is stricter. Those of the second to fourth releases lose them: an expected failure | Partly: no key may depend on a compressor, but old records were to keep their proofs |
| `TestWriterLearnsEachRoundInTime` | Half a round of notice | An eighth. Measured: one round has 317 ms | No |
| `TestOnlyCongestionOfMostPeersPostponesADemotion` | Demotion after 4 rounds if the own group and one other are congested | 13 rounds | The rule did, and is stricter elsewhere. It needs 8 of 14 peers in any groups, where one server of each other group sufficed |
| `TestEntriesOfSkippedRoundsDoNotLeaveTogether`, every second round | 10 entries in the first round, and at most 10 old ones in the next | Exactly 11 in each | Yes: the oldest go first, up to 2.2 rounds of arrivals |

After this review, the extra record was limited to the histories with a replaced key, and the exemption for `follows_gap` to requests that were unsaved when an outbox was lost.
Deleting that exemption passed all 90 seeds, but failed one history of the short tier, in which the repetition of such a request arrived late.

The scenario `reference` behind emulated links keeps its limits, but is a new [known issue](../docs/known-issues.md): its p99 rose from 6.5 s to 101 s on a busy machine. CI does not run it.

## Corrected after the review

- `TestWriterLearnsEachRoundInTime` let an unannounced round pass, which its predecessor forbade. It fails again.
- The test that a third of the members cannot slow a worker had no successor. `TestSlowThirdOfTheMembersRaisesNoGap` is one.
- The case of two congested groups had been dropped. It is back, with its new result.
- Two limits had more slack than the product needs: 12 s during a gap became 9 s, and 20 old entries became 11.
- The stall scenario had 10 s and 6 headers with a gap, until a fix of the controller permitted 4 s and 3.

## Weaker promises by design

The [changelog](../CHANGELOG.md) announces these.

- The history checker permits FIFO order during any gap, and a held record if the inbox reports it and an earlier record of its author explains it.
- Records of a batch without an ordering key are ordered for each recipient, and no longer in the ledger.
- The alarm `stride` begins at the fourth block instead of the first.
- Clients of the second and third releases can no longer read new proofs, and a member of the third no longer runs among current servers.

## As strict, stricter, or removed with the mechanism

| Tests | Finding |
| --- | --- |
| Attempt window and barrier | Stricter. The simulator has one window instead of a choice of two, and forbids it to shrink. Both stride scenarios have successors, with two planted bugs and ten model cases. `TestPropertiesHoldAtAnyGap` replaces the coverage event of the stride |
| Count leak and adversaries | Stricter. Every gap is covered, and one group's void rounds must cause none |
| Timeouts, dials and failover of members | Moved, with the same cases. A worker is left after three doubtful misses instead of two to four |
| Stride rule, members' own skipping, barriers and incarnations of old programs, shared ID keys, merging | Removed with the mechanism |
| Simulator's exemptions for probes, duplicate keys, flipped bits and a damaged block at a checkpoint | They apply only to the new runs with sealed records, second nodes and checkpoints |
| `TestOnlyTheRotatedReplicaHasTheCertificate` | As strict. It waits for another replica's decision, which its name requires |
| Disclosures | Every forgery of a pack has a successor. The search for leaked secrets covers only packs of version 3 |
| Outbox faults | As strict. Tombstone counts fell from two to one, and are still exact |
| Emulated network | The same limits and workload. Skipped rounds count against the recovery time, as void ones did |
| Known issues | Five expected failures became passing tests. Of the eight new ones, four are in the first table, and four are new targets that are missed |

## CI

[The jobs](../.ci/jobs) run every package without `-short`, the race detector, the portable kernels, all planted bugs and the model's small cases. No seed range shrank.
The planted bug `member skips no round` went with its mechanism, and `worker requests no gap` replaces it. `make test` alone runs less than before: no planted bug of the simulator, and fewer seeds and operator procedures.

## Later changes

A second independent reading covered the changes that followed this review.

| Change | Verdict |
| --- | --- |
| The long overdue omissions have a target on the aggregator's worker, and one that stays away | Marginally looser. The second lacks two deviations that no longer act, and would if a target could reach the aggregator again |
| The collision rule counts all copies of a record | Slightly looser: it skips a keyless record with several recipients if one inbox lists no entries |
| A change without a table may have no participants; the rate applies after the named rounds | Formally looser, and sound; as strict |
| The writer's random test | Still looser than at b02b658: the extra record hides the known hold after a replaced key |
| CI gives the fault tests four cores | The assertions are the same, but the hold test's rounds last 200 instead of 150 ms, and its partitions are only just long enough |
| The new tests of slow servers do not count a demotion for two damaged tables | A third reading found the reason sound and the exemption too broad. It now applies once per group, and only if one aggregator had both tables. An ejection between them is still not considered |
| A planted extra recipient is expected to fail the check of copies, which now precedes the inbox's | As strict |
