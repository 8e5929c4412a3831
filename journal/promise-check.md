# Checking each promise against a recorded run

A model that had written no product code listed the promises of the initial design, the README and docs/, extended the
[checker](../docs/fault-testing.md), and recorded clients on separate machines at commit da44937. It then wrote the fix below.

**Result.** The [latest run on separate machines](#the-fourth-run), at ad6056a, violated no rule. Every rule had a case, and every queue drained.
The [one-machine run after the last fixes](#the-run-after-the-last-fixes), at 749990e, violated none either.
Some promises have [no rule](#promises-without-a-rule), and rest on other tests.

No run found a wrong answer or lost data. The first broke one pacing promise, and ended before six members had drained their queues.
The [second](#the-second-run) and [third](#the-third-run) had no violation, but [their reviews](#review-of-the-fixes) found three leaks and a regressing height.
Those are fixed, and the checker then gained [rules for pacing](#rules-for-pacing), batches, collisions and configuration changes.

## The run

Nine replicas had a 4-core machine each, in three sites. 5,976 cover members ran on twelve machines, and 24 recording members on four.
They posted 40 entries a second for 310 s, from 4.9 down to 0.7 a second each. Six of them had no exemption in the checker, twelve
could lose unsynced blocks, and six their whole disks. A power loss dropped unsynced writes.

| Second | Fault |
| --- | --- |
| 8, 160 | Power loss of one replica |
| 18, 40 | Power loss of six recording members, the second time during a pause of the ledger |
| 24, 196; 26 | One replica paused for 6 and 7 s; six recording members paused for 6 s |
| 36 | Two replicas of one group partitioned for 16 s |
| 64 | Power loss of all replicas |
| 82; 95 | One-way partitions: one replica per group cannot send for 8 s; one group cannot receive for 6 s |
| 110 | One replica per group restarts from a 100 s old disk, consensus state included |
| 126; 212 | Six recording members restart from a 54 s old backup; then from empty disks |
| 134 to 246 | 80 ms round trips between the three sites and the members |
| 150 | A configuration change that resizes every frame |
| 172 | All replicas of one group restart with empty disks |
| 192 | 1,002 members, six of them recording, partitioned for 15 s |
| 222 | Power loss of all replicas and twelve recording members |
| 260 | The same, and of all cover members |

The history has 10,957 requests, 548 blocks, 114 void rounds and 13,029 entries, with 1,154 sealed records and 1,090 presumed decoys.

## Promises

| Promise | Check | Result |
| --- | --- | --- |
| P1: a saved entry is never lost or altered | `lost`, `altered`, `retracted`, `misreported`, on 171,178 statuses | Held |
| P1: one chain, signed by a majority of every group | `fork`, `certificate`, on 25,332 block copies and the tips of members and replicas | Held |
| P2: at most once; a repeated request keeps its IDs after a lost disk | `duplicated`, `idempotency` | Held |
| P2: an acknowledged request survives power loss and is saved | `lost`, `progress`, `incomplete` | 10,751 saved; **206 still queued at the end** |
| P2: the author learns of a collision | `TestForcedCollisionIsReportedAndSavedOnceOnRetry` | Not in this run |
| P3: constant size | `traffic`, on 3,940 writing and 2,824 idle member-rounds. The upload sizes are the members' own reports | Held |
| P3: constant timing, and sizes on the wire | `test/wire`, on loopback only | Not in this run |
| P4: rounds pause without a quorum, and resume by themselves | `quorum`, on six declared intervals | Held; once slowly |
| P4: never misordered, also within a batch | `misordered`, on 15,960 overlapping pairs | Held |
| P4: no partial table leaves a group | `TestHonestGroupReleasesOneSumPerRound`, `TestHonestGroupReleasesNoSumOfTooFewMembers` | Clients cannot observe it |
| P5: over half the roster takes part; keys and plain receipts identify nobody | `participants`, `linkable` | Held; the minimum was 3,016 |
| P5: two groups cannot tell the author | `TestViewOfTwoGroupsIsIndependentOfAuthors`, `test/collusion`; no test proves it | Clients cannot observe it |
| P6: malformed writes corrupt nothing | `TestInvalidSubmissionsAffectNoHonestEntry`, `test/adversary` | Not in this run |
| Entry limits per author and block | `allowance` | Held |
| A sealed record reaches exactly its recipients: whole, once, in order; cursors survive a lost disk | `inbox`, `disclosed`, on 6,000 pages | Held |
| Nobody can alter or readdress a record | The tests of `internal/crypto/seal` | Not in this run |
| Receipts, proofs of authorship and checkpoints verify offline, across a change | `receipt`, `certificate`, on 10,814 receipts | Held |
| Event streams resume without a gap | `stream` | Held |
| A batch is queued whole or not at all | `TestBatchIsAllOrNothing`, `TestRefusedBatchLeavesNothing` | Not in this run |
| A replica with an old or empty disk catches up before it is ready | `stale`, on 10,654 tips | Held |
| Power loss needs no operator | `failure`; `meridian store check` on each replica | No exit, panic or damage |
| A stalled member raises an alarm | `alarm`, on 420 samples | Held |
| Rounds continue through a change | Read from the chain | One void round, as documented |
| A backlog is sent at full speed after fewer than 30 missed blocks | Read from queue lengths; there is no rule | **Broken, and fixed** |
| Key rotation, revocation, server changes, retention, API access | `test/operations`, the tests of `internal/member/api` | Not in this run |
| Full disks, failing fsync, flipped bits, wrong clocks | The one-machine runs below | Held |
| Latency, and the entry count figures | [Performance](../docs/performance.md), [count-leak.md](count-leak.md) | Unchecked here |

At this size `foreign` cannot tell an invented entry of 1,024 bytes from a decoy. The one-machine runs have no decoys.

## Findings

**A short power loss was paced like a long outage.** Six members were off for 4 s and missed 6 blocks, yet the busiest one's queue then grew from
8 to over 300. They had lost their unsynced ledger copies. The writer took the cursor's height, about 97, as its round, which was 162,
and the difference looked like a long stall. If only part of the copy was lost, the lost blocks counted as missed instead. The writer now starts the outage
at the cursor's block and reads its round once it is refetched. `TestLostBlocksDoNotLengthenOutage` fails in both cases without that.

**The checker printed `lost` 206 times and `incomplete` 6 times.** Our time on the machines ended 270 s after the load, while six members were
still paced after the last fault, as documented for blocks missed after a long pause. Their nodes reported all 206 requests as queued or submitted. Each
node's final queue length (151, 22, 3, 24, 8 and 7 entries) equalled the number of its entries that the ledger lacked, and each had saved an entry in the last 13 rounds.
That these requests were saved in the end was not observed. Allow three rounds of drain per round of stall next time.

**Recovery was slow after nearly all machines lost power.** There was no block for 46 rounds, about 10 of them without power, and participation
needed 75 more to go from 3,016 to 5,997. The recording members that we inspected had lost the unsynced block of the configuration change, and sent shares of the old size until they had
fetched it again. We infer that the cover members did too, and that the replicas' catch-up limit set the pace. No page promises a time for this.
Syncing a member's ledger after a change should avoid it. That is untried, and needs a check that the fsync's duration does not show outbox activity.

**The recorder could have concealed a lost request.** After its own restart it repeated every earlier request, so an outbox that had dropped one in a
power loss would have accepted it again unnoticed. The earlier run on 1,000 machines used that version. The recorder now polls acknowledged requests.

## One machine, with the extended checker

| Run | Commit | Entries | Violations |
| --- | --- | --- | --- |
| The schedule above with 36 members, kills for power losses, and no network faults | fe47b66 | 12,106 | 0; 1,193 of `quorum` when we declared a pause 10 s too long |
| Seeds 201 and 202, 200 faults of every class each, with replica tips recorded | a4eb364 | 20,633 | 0 |
| Seeds 203 and 204, 100 faults each, after the fix | f3a3636 | 9,150 | 0 |
| Seeds 101 to 104, 255 faults each | adae07b | 46,856 | 0 |

Before the extension, 1,475 faults on groups of 3 and 5, with 68,882 entries, found one status that regressed after a failed fsync. That was fixed.

## The second run

A second model, which had written none of the code either, repeated the run at adae07b with the same checker, rate and distribution over 25 machines.
It kept every fault and its duration, fitted them into 240 s of load, and moved the largest power loss to 14 s after the change. It ran once.

| Second | Fault | Longest run of void rounds |
| --- | --- | --- |
| 6, 176 | Power loss of one replica for 6 s | 0 |
| 16, 36 | Power loss of six recording members, the second time during the partition below | 0 |
| 21, 206; 23 | One replica paused for 6 and 7 s; six recording members paused for 6 s | 1 |
| 32 | Two replicas of one group partitioned for 16 s | 17 |
| 56 | Power loss of all replicas for 5 s | 8 |
| 72; 84 | One replica per group cannot send for 8 s; one group cannot receive for 6 s | 1; 8 |
| 104 | One replica per group restarts from a 90 s old disk | 2 |
| 114; 222 | Six recording members restart from a 48 s old backup; then from empty disks | 0 |
| 120 | A configuration change that resizes every frame | 1 |
| 134 | Power loss of 23 machines for 9 s: all replicas, all cover members and twelve recording members | 14 |
| 169 to 251 | 80 ms round trips between the three sites and the members | 0 |
| 190 | All replicas of one group restart with empty disks after 4 s | 8 |
| 202 | 1,002 members, six of them recording, partitioned for 15 s | 0 |
| 229 | Power loss of all replicas and twelve recording members for 5 s | 9 |

**No rule was violated, and all 8,318 requests were saved**, the last one 37 rounds after the load. The history has 227 blocks, 69 void rounds and
9,249 entries, with 832 sealed records and 104 presumed decoys. What the first run could not check, this one did not check either.

| Rules | Evidence |
| --- | --- |
| `lost`, `altered`, `retracted`, `misreported`, `duplicated`, `idempotency` | 13,733 responses and 106,565 statuses |
| `progress`, `incomplete` | All 24 members and 9 replicas completed their histories, and every queue was empty |
| `fork`, `certificate`, `stream`, `allowance`, `linkable`, `participants` | 15,109 block copies and 26,737 tips; at least 3,593 participants |
| `traffic` | 2,852 writing and 1,200 idle member-rounds |
| `misordered` | 9,049 overlapping pairs |
| `inbox`, `disclosed`; `receipt` | 3,740 pages; 6,580 receipts |
| `quorum`; `stale`; `alarm` | Six intervals; 7,912 replica tips; 143 samples |
| `failure` | No exit or panic, and `meridian store check` passed on each replica |

- **The ledger paused for 14 rounds after nearly all machines lost power**, 9 of them without power, against 46 in the first run. The next two blocks
  had 5,650 and 5,992 participants. The runs differ in more than 81549d6: the ledger was shorter here, and the change more recent.
  Whether the duration of that commit's fsync shows outbox activity is still unmeasured.
- **The 4 s power loss caused no pacing.** The busiest of those members missed 6 blocks again, and had 5 queued entries 8 rounds later.
- The six members with the old backup were about 38 blocks behind, and their queues stayed long, as documented. Their empty disks ended that pacing at height 178,
  so no member was observed to the end of a paced interval.
- **The pacing of adae07b was not exercised**, here or on one machine. It needs 600 blocks, and the longest of these histories has 390.

## Review of the fixes

The second model also reviewed f3a3636, 3bfebd1, 81549d6 and adae07b. It reproduced each case at adae07b in a unit test.

| Commit | Finding | Measured |
| --- | --- | --- |
| adae07b | **Leak.** An outbox without pending entries does not log its cursor (`hasUnloggedProgress`), so a restart between catch-up and the first request forgets the recovery | Of 80 entries, 78 are queued after 15 rounds without the restart, and 0 with it |
| 3bfebd1 | **Leak.** `ForgetReleased` applies at the stored tip. After a power loss in a drain, refetched blocks release their share a second time | Of 100 held entries, 0 are released at once with no lost block, 49 with 30 lost, and 74 with all lost |
| 81549d6 | **Regressing height.** A failed fsync truncates the segment to `rollbackSize`. On a member that drops blocks which it has already served, without a power loss | Height 200 before the failure, 0 after the restart |
| adae07b | **Cost.** A new member without a backlog is paced for 1,800 rounds too | At one entry a round, the median delay is 350 rounds; at one in 10 rounds, 80; at one in 60, 1 |

It found no fault in f3a3636. The changed row of `TestPacerDetectsOnlyOwnLongOutage` keeps its input, requires an exact interval, and has a new neighbour
for a ledger of 599 blocks, so the test is as strict as before. `TestConfigurationChangeSurvivesPowerLoss` fails without its fix.

Both leaks are fixed, each with a regression test: an idle outbox logs a changed recovery interval, and a backlog's share counts from the member's first
round in the drain. The lower height after a failed fsync is that of a power loss, and the blocks are fetched again. It and the cost for new members are documented.

## The third run

A third model, which had written none of the code, repeated the second run once at 0836748, with the same scripts and checker. It rebuilt the schedule from
the table above and that run's logs. Every machine had 4 cores. Faults began up to 7 s later, and the power loss of 23 machines lasted 11 s instead of 9.

**No rule was violated, and all 8,177 requests were saved**, the last one about 40 rounds after the load. The history has 214 blocks, 80 void rounds and
9,291 entries, with 781 sealed records and 278 presumed decoys. The checker read 107,367 statuses, 6,608 receipts, 3,661 inbox pages and six quorum losses.
All 24 members and 9 replicas completed their histories, no process exited or panicked, and `meridian store check` passed on each replica.
Every block had at least 3,291 participants.

- **The configuration change voided 3 rounds**, against 1 before, for too few participants. Eight rounds later only 5,586 took part.
  We guessed at the fsync of that block by 498 members on one disk. [member-disk.md](member-disk.md) has the two causes that we later found, and their fixes.
- The ledger paused for 17 rounds after the largest power loss, against 14. Participation then needed 9 rounds to go from 3,854 to over 5,900.
- No rule checks pacing, so the run does not show that b47d0ce and 0836748 close their leaks.

The same model reviewed those two commits, and found no fault in b47d0ce. It found two in 0836748:

| Finding | Evidence |
| --- | --- |
| **Leak.** `FlushProgress` syncs the recovery interval only when it creates the log. A power loss before the next sync or writeback forgets the pacing, if the ledger copy keeps its blocks | In a unit test, 0 of 80 entries are queued after 15 rounds instead of over 70. This happens on 4 of 10 disk seeds for an idle member that missed 200 blocks, and on 3 of 10 for a new member that fetched 2,600. It never happens after a kill |
| `Advance` waits for the fsync that creates the log, although its comment and docs/outbox.md say that it never waits for one | Read from the code |

The outbox now syncs a changed recovery interval, which closes that leak. `Advance` waits for that fsync, during and just after an outage only.
A day of catch-up with that fsync took 38 s, in one run.

## Rules for pacing

Every review above found a pacing bug that its recorded run had missed. A fourth model, which had written no product code, wrote the rules
`unpaced` and `overpaced` from docs/outbox.md and docs/table.md. It read the pacer afterwards, to plant bugs, and took one term from it that the page lacked:
the rate is at least the backlog divided by the remaining paced rounds.

- A block counts as missed if the member reported no acceptance for its round. A crash loses the last reports, so outages of 25 to 34 blocks are not judged.
- `unpaced` applies the Chernoff bound at 10⁻⁹ to every window of up to 32 blocks. The paced rate is 1.5 times the arrival rate and the allowance is 8, so
  it needs a backlog of about 50 entries after 45 missed blocks, and cannot judge the busiest members or a few entries.
- `overpaced` exempts everything that the docs permit: the drain after a pause, a stall followed by missed blocks, an old outbox, a full block and late blocks.

| Planted bug, on real processes with 500 ms rounds | Violations |
| --- | --- |
| None, three runs | 0 |
| No pacing | 1 of `unpaced` |
| Four times the release rate | 1 of `unpaced` |
| A restart forgets the paced interval | 3 of `unpaced` |
| Stored blocks count as attended after a power loss drops the outbox's unsynced state, as before bfac8c3 | 1 of `unpaced`, in each of two runs |
| No pacing after an empty disk | 4 of `unpaced` |
| Pacing from 10 missed blocks | 2 of `overpaced` |
| Lost blocks count as missed, as in the first run | 6 of `overpaced` |

| Existing workload | Cases of `unpaced`; of `overpaced` | Violations of either |
| --- | --- | --- |
| The first run's history | 2; 430 | **28 of `overpaced`**, the bug that was then read from queue lengths |
| The second run's | 0; 129 | 0 |
| The third run's | 0; 93 | 0 |
| Seeds 101 and 102, 120 faults each, 13,026 entries | 0; 70 | 0 |

The three histories were checked with an earlier revision of the rules and a substitute genesis, since theirs were not kept. So the second and third runs could not have shown a missing pacer.

What went wrong on the way:

- **The workload concealed the power loss bug.** It repeats saved requests, and a repetition syncs the outbox. An idle member now repeats none.
- **Void rounds concealed a missing pacer, while the report claimed 19 cases.** On a saturated machine half of the 125 ms rounds were void, and a member then
  declares one write. A case now needs consecutive blocks that arrive in time, and the test is skipped if it has none. With 53 void rounds, the fourfold rate still passed.
- A recorder that started at height 80 declared a possible ledger loss, which exempted its members for 240 rounds and hid the first run's bug. A loss now counts from the start of the member's process.
- A resumed recorder submitted the valid items of refused batches, which caused 83 false violations of `batch`.

### Promises that the runs above did not check

| Promise | Now |
| --- | --- |
| A backlog is paced after 30 missed blocks, across kills and power losses, and after an empty disk | `unpaced` |
| It is sent at full speed after fewer | `overpaced` |
| P2: the author learns of a collision | `collision`; the three histories have 22, 34 and 15 cases, and no violation |
| A batch is queued whole or not at all | `batch`, with batches that are refused or submitted only once. A crash rarely hits one |
| A configuration change voids at most one round | `change`; the third run's 3 void rounds would violate it |
| Pacing after a stall and 4 missed blocks; equal shares in a drain; the delay of a few entries; the decoy rate | No rule requires them. Unit tests and [simulations](count-leak.md) only |
| P3 on the wire, P5, P6, partial tables, altered records | Honest clients cannot observe them; the tests in the first table |
| Key rotation, revocation, server changes, retention, API access and limits | No rule; `test/operations` and the tests of `internal/member/api` |

## A gap in the recorded traffic

`TestOnlyBacklogsOfLongOutagesArePaced` reported `overpaced` in CI at 8dcd3cd, and in 1 of 8 further runs. In that run the member had missed rounds 21 to 66, and
rightly paced its backlog. A recorded health kept only four rounds, two polls were five rounds apart, and the checker presumed that the missing round 42 was accepted.
That made two short outages of one long one. The recorder now keeps every round since its previous sample. The limits and workload are unchanged.

A fifth model, which had written none of the code, confirmed that the test was wrong. The failing history has 5 violations, and none once
round 42, which lies inside the member's partition, is added as missed.

But the change had weakened `alarm`, which took any accepted round of a sample as progress. Samples now hold five rounds or more, so an alarm could
come at least one round later. The rule again reads only the last four, and its new test case fails without that. `traffic` now compares more rounds.
The pacing and collision rules use a reported outcome where they presumed one.

## The fourth run

The fifth model ran it once, at ad6056a, and checked it with the corrected `alarm` rule. A 26th machine, with 2 cores, had four more recording members:
two at 1.5 entries a second, and two idle. The load lasted 339 s. These faults came first, and the second run's followed from second 100.

| Second | Fault |
| --- | --- |
| 8 | The four members are partitioned for 55 s |
| 15; 45 | Six recording members are paused for 15 s; six others lose power for 4 s |
| 72 | Power loss of the four, while they are paced. The idle two then submit 90 requests each |
| 91 | The four are killed |

**No rule was violated, and all 13,102 valid requests were saved**, the last one about 60 rounds after the load. The other 375 were in invalid batches, and were refused.
The history has 325 blocks, 86 void rounds and 15,077 entries, with 1,235 sealed records and 676 presumed decoys.

| Rules | Cases |
| --- | --- |
| `lost`; `altered`, `duplicated`, `foreign`, `linkable` | 13,102 requests; 15,077 entries |
| `misreported`; `retracted`; `idempotency` | 167,656; 137,345; 8,128 |
| `fork`, `stream`; `certificate`; `participants` | 26,311 block copies; 11,361; at least 3,038 participants |
| `misordered`; `batch`; `collision` | 13,372 overlapping pairs; 201; 41 |
| `inbox`; `disclosed`; `receipt` | 6,583 pages; 2,534; 11,155 |
| `traffic`; `allowance` | 4,908 writing and 2,184 idle member-rounds; 5,263 |
| `quorum`; `stale`; `alarm` | Six intervals; 12,239 replica tips; 385 samples |
| `unpaced`; `overpaced` | 15 returns, 14 of them within a paced interval; 110 blocks, with 4 short outages |
| `change` | One change, with **no void round**. The next 11 blocks had at least 5,944 participants |
| `progress`, `incomplete`, `failure` | 28 members and 9 replicas. No exit or panic, and `meridian store check` passed on each replica |

No rule bounds the time to resume. It exceeded the target of 5 s twice, counted from the end of the fault until member 0 served a new block:

| Fault | Void rounds | Time |
| --- | --- | --- |
| Two replicas of one group partitioned for 16 s | 17 | 2.3 s |
| Power loss of all replicas for 6 s | 9 | 3.5 s |
| One group cannot receive for 6 s | 9 | 3.7 s |
| Power loss of 23 machines for 11 s | 17, and 4 of the next 8 | **7.1 s**, in which 5,984 members restarted too |
| One group restarts with empty disks after 5 s, with 80 ms round trips | 12 | **8.2 s**. Its majority had refetched 235 blocks and was ready after 6.5 s |
| Power loss of all replicas and twelve members for 6 s, with 80 ms round trips | 9 | 4.4 s |

What the run did not exercise:

- Pacing after an empty disk, which needs 600 blocks.
- Full, failing or hanging disks, flipped bits and wrong clocks. So it does not test the error paths of [member-disk.md](member-disk.md).
- Dishonest servers or members, packet timing, stand-alone workers, groups of five, and any change of keys, members or servers.
- `overpaced` during most of the run, since it exempts the drain after each of the six pauses.

### Promises without a rule

The fifth model compared the lists above with the initial design, the README, and the pages on use, operation, the protocol and consensus.
These promises were missing. It matched them to tests by name, and did not run those tests.

| Promise | Tests |
| --- | --- |
| A member's traffic never waits for its disk, and continues if its outbox or inbox cannot be opened | `TestTrafficIsIndependentOfTheDisk`, `TestUnopenableFilesKeepCoverTraffic` |
| Ledgers of every size have decoys by default | `TestSmallLedgerHasDecoysByDefault` |
| Records are sealed with the latest verified roster, and refused if it may be 10 minutes old | `TestOutdatedRosterSealsNoRecord`, `TestRecordIsSealedWithAVerifiedRosterThatIsNotStoredYet` |
| Records survive a key rotation, and arrive once if they are sealed again | `TestRecordsSurviveRotationAndRevocation`, `TestResealedRequestArrivesOnce` |
| A restarted member does not attempt a saved entry again, whatever the clocks say. `duplicated` sees only what is saved twice | `TestSavedEntryIsNeverResentAfterDiskLoss`, `TestFalsePastCannotMakeRestoredMemberResendSavedEntry` |
| An undecided attempt stays encrypted, and servers retain no share | `TestCorruptedSumAndExcludedSuspectRevealNoAttempt`, `TestServersRetainNoShareOrUnsavedAttempt` |
| Dishonest servers cannot fork the chain while one group is honest | `TestEquivocatingProposerCannotForkChain`, `model/` |
| A lasting exclusion raises an alarm; jammers only delay entries | `TestDishonestServersCannotExcludeMemberUndetected`, `TestJammersOnlyDelayHonestEntries` |
| A damaged block is never served, and a member's read causes no repair traffic | `TestBitFlipInEveryByte`, `TestPrivateReadDoesNotReportDamage` |
| The outbox survives a flipped bit, a lost sector and a full disk | `TestFlippedBitInEveryByte`, `TestLossOfEverySector`, `TestFullDiskRefusesAndRecovers` |
| Strangers are refused, and connections and queues are bounded | `TestInvalidClientsNeverReachAccept`, `TestPeerThatNeverReadsIsClosed`, `TestFullOutboxHasBoundedMemory` |
| A repeated `submit` posts nothing twice, invalid input posts nothing, and output is escaped | `TestSubmittedFilesReachTheInboxOnce`, `TestInvalidInputPostsNothing`, `TestLedgerTextIsEscaped` |
| Backup and restore; key commands overwrite nothing; the genesis is reproducible | `TestStoreCommands`, `TestKeyCommandsKeepExistingFiles`, `TestGenesisCeremony`. Six members of the run restarted from a live backup |
| Rolling restarts, starts from a checkpoint, and metrics that name a failure's cause | `TestRollingRestart`, `TestCheckpointAndRetention`, `TestMetricsDescribeFailures` |

### Review of the last five fixes

The fifth model read the fixes in [member-disk.md](member-disk.md#review), and ran their regression tests, which pass. It found no lost data, wrong answer or leak.
The new compaction holds no lock that the send path takes. Two minor faults remain:

| Finding | Evidence |
| --- | --- |
| A failed fsync of a change's block is not repeated, as before the fix. A power loss before writeback can then cost that member a catch-up | In a unit test, the next two flushes make no fsync and return no error |
| While a change waits for the disk, `GET /v1/members` lists the stored roster, but records are checked against the verified one | Read from the code |

## The run after the last fixes

A sixth model, which had written none of the code, ran seeds 101 to 104 once at 749990e, with the [documented arguments](../docs/fault-testing.md).
It took 10 minutes on 12 cores of a shared machine. An earlier invocation started no cluster, because its output directory did not exist.

**No rule was violated, and every queue drained.** The 1,020 faults included 42 full disks, 41 failing and 40 hanging fsyncs, of which 24, 25 and 15
were on members. The histories have 1,628 blocks, 417 void rounds and 47,530 entries, with 4,325 sealed records.

| Rules | Cases |
| --- | --- |
| `lost`; `altered`, `duplicated`, `foreign`, `linkable` | 43,044 requests; 47,530 entries |
| `misreported`; `retracted`; `idempotency` | 325,780; 248,433; 29,751 |
| `fork`, `stream`; `certificate`; `participants` | 23,188 block copies; 10,542; 1,628 |
| `misordered`; `collision` | 100,297 overlapping pairs; 11 |
| `inbox`; `disclosed`; `receipt` | 12,977 pages; 8,811; 18,030 |
| `traffic`; `allowance` | 8,850 writing and 1,905 idle member-rounds; 10,662 |
| `alarm`; `overpaced` | 71 samples; 259 blocks, with 6 short outages |
| `progress`, `incomplete`, `failure` | 96 nodes |
| `unpaced`; `batch` | None. The pacing test of the same invocation had 8 and 10, and passed |
| `quorum`, `change`, `stale` | None, so the fourth run is their latest check |

### Review of the last three changes

| Claim | Evidence | Result |
| --- | --- | --- |
| d83b06f changes no frame of a member, and no send time | Only `GetHealth` and the alarms read its new state. Simulator seeds 0 to 249, with 32 clock jumps and 71 full, failing or hanging disks on members, have the same trace hash before and after it | Confirmed |
| Its tests fail without it | All three fail with the old logic. The suspension test also fails if the report age omits the suspension, or if an earlier acceptance ends it | Confirmed |
| 2746194 weakens no rule | It permits an exit in a subset of the earlier cases, and a seed draws the same values | Confirmed |
| b701984 weakens no rule | Fewer acceptances count as progress. Its case `old acceptance` fails without it | Confirmed |

It found no lost data, wrong answer or leak. Three minor findings remain:

- A forward step of the wall clock by an hour now makes a connected member refuse records with status 503, so they are queued later. The run has 168 such
  responses, all during a clock fault of that member or within 5 s of its end. The step counts for two accepted rounds, where docs/records.md says one.
- `TestSuspensionCountsUntilALaterSubmissionIsAccepted` still passes if a later submission that was not accepted ends the suspension.
- A member that starts during a disk fault, or has a descriptor fault, may exit until its next start. The harness misses an exit in that interval, as it did before.

## The padded round

A model that had written none of the new code ported the checker, and added rules for padding, packs, listings, disclosures, cancellation,
rotation, revocation and stale answers. It then wrote the first three fixes below, so they have had no independent review.

| Finding | Seen in | Outcome |
| --- | --- | --- |
| An outbox search repeated a submission that was saved between two pages. In descending order it omitted it | 45 times in 327 faults | The cursor now fixes the height at which the archive's order takes over |
| After an empty disk and a failing fsync, the outbox recovered before the sent archive, and a repeated record was saved twice | Once in the same run | The writer waits until the archive answers. A timeout of 30 blocks was tried first, but only postponed the second copy |
| A record of the previous release was saved twice after a lost disk | 8 times in a run of 60 members across the upgrade | The writer looks for the entries that the previous release would have made |
| Replicas that could only receive certified a block, and released it to two members. The others had signed it, but confirmed the previous height, so a member served an inbox that was one block short | Once in the next 327 faults, as their only violation | A group states no height below a block that it may have signed |
| All nine replicas, rolled back with their consensus state, were briefly ready before their members had reconnected. After a documented restore, one was ready two blocks short | 6 samples, and 1, in runs of 60 members | Nothing was lost. A server now waits for its witnesses before it is ready. A third run, with the documented restore, had no violation |

Changes to the tests themselves:

- The default table of 16 members has 32 attempts, so the fault test uses that of 50 members and keeps its 40 entries a second.
- The hold rule's test has rounds of 400 ms. At 125 ms it passed on a quiet machine, but needed over four cores.
- `unheld` first had no case: it counted the rounds of a restart as released. `overheld` first accused a member wrongly, because an entry inherits the debt of its predecessor.
- `traffic` now computes each upload, but allows a repeated early part outside intervals without faults. `foreign` cannot tell an invented random entry from a decoy.
- The last run of 327 faults had 15 violations of `traffic` and no other. Members had begun to send standbys a header on long paths, which the rule now allows. Its histories then had none.
- One run of 4 x 136 faults and two of the hold rule's test failed `progress`. The machine's load average was about 400 or more, and separate clusters had the same 90 void rounds.

| Measurement, with 5 or 6 members and 1 s rounds on a busy machine | From the process's start until 20 records with their own ordering keys are saved |
| --- | --- |
| After an outage of 10 minutes; of 5 s | 6.0 s; 7.9 s |
| A newly admitted member, two runs | 8.7 s; 8.4 s |

## The padded round on separate machines

**1,113 faults on 12 machines, twice.** At 9626fb5 a search listed one record as both saved and submitted, because the archive was ahead of a restored
outbox. That is fixed. At 60ad8b9 one member stopped, with an alarm: the torn-tail fault still exempted the outbox's old file name, and so cut both copies of a synced frame.

**6,000 members, at f4341ca: not passed.** The run had 29 machines and 24 recording members. It went through an upgrade from edd0bbd, a change, power losses, rollbacks,
a lost quorum, 160 ms with 0.5% loss, a restore of all replicas, and a group with empty disks. We stopped it nine minutes after the last fault, with 349 blocks.
No rule on forks, duplicates, alterations, order, retractions or receipts was violated.

| Violations | Finding |
| --- | --- |
| 19 `progress`, 5 `incomplete` | Members needed 142 s to upload 103 blocks, through two further faults. Rounds then stayed at stride 2 or 4, where debts fall by 0.2 a used round. Some workers estimated 314 to 684 Mbit/s on links without a cap, with no late member. We suspect that stripes which are overdue at any rate keep lowering it |
| 3,027 `lost`, 118 `inbox`, 431 `time` | Recorders gave up while entries were queued; three members that we asked still had 656. We did not show that all of them were |
| 3 `stale` | Replicas were ready at a change's block, since they cannot verify later proofs before it. They now wait five rounds there, unless they got the block from a peer without restoring |
| 15 `unheld` | Faults of the checker, not yet fixed. Thirteen follow their member's last sample, after which it counts as absent. Two vanish once unsaved entries are counted, whose readiness an ordering key spends on its oldest |
| 42 `traffic` | The five that we read are multiples of one part's size, in the first round after the restore. Not traced |

**Simulator.** 83,350 seeds at 9626fb5 found a false `duplicate_key` alarm, a catch-up that dialed only 2 of 20 addresses, two slow resumptions, and a check that rejected
requests to standbys. After the fixes, one of 100,000 seeds resumes too slowly.

### What became of those violations

| Violations | Outcome |
| --- | --- |
| `traffic` | A fault of the product fits them. At a stride a member sent its early part again in every unused round, if its connection had changed. Workers that have lost a change close each connection at that part. In lockstep, 1436264 then uploaded 15 early parts and no late part for one round: a multiple of one part's size, as recorded. The original histories no longer exist. `TestRefusedEarlyPartIsRepeatedOnlyWithTheLatePart` fails without the fix |
| `unheld` | Both errors of the checker are reproduced and fixed (`TestTruncatedHistoryViolatesNoHoldRule`) |
| `lost`, `inbox`, `time` | A recorder that gives up now polls its pending requests and still reads the ledger. The new rule `queued` reports those that the node still has |

**`TestLostQuorumPausesRoundsUntilItReturns` with 4 replicas** failed once under load, and its output was not kept. We could not reproduce that: not in 6 runs at a load
average of 300 to 560, and not with every process stopped for half of the time in random intervals of up to 1.5 s (20 runs, and 25 at 1436264).

## After the overload design

A model that had written none of the code compared the [rules](../docs/fault-testing.md#promises) with the initial design's promises, and searched the user
documentation for others. It recorded 16 clusters on one 32-core machine that other work overloaded, with a load average of 200 to 800.
It then wrote the fixes below, so they have had no independent review.

| Seeds | Code | Faults | Blocks; void rounds | Violations |
| --- | --- | --- | --- | --- |
| 7101 to 7104 | 2aeb1db | 652 | 1,476; 1,367 | **2 `listing`**, 48 `progress`, 19,899 `queued`, 299 `inbox`, 185 `time` |
| 7105 to 7107 | Before c4b213f, with its traffic rule | 190 | 614; 107 | None |
| 7111 to 7114 | c4b213f | 471 | 1,394; 1,170 | **4 `listing`**, 38 `progress`, 4,582 `queued` |
| 7121 to 7123 | 5ecb2c9, with the fixes | 201 | 1,166; 470 | None. Two members took over 10 s to exit at a load average of about 800, which failed two clusters and ended their faults early |
| 7131, 7132 | b21fdfc | 110 | 168; 64 | 1 `traffic` |

| Promise | Rules | Result |
| --- | --- | --- |
| P1, durable and one chain | `lost`, `altered`, `retracted`, `fork`, `certificate`, `stale` | Held |
| P2, exactly once | `duplicated`, `idempotency`, `cancelled`, `batch` | Held |
| P3, constant traffic | `traffic`; `test/wire` at 2aeb1db | Held |
| P4, order and pauses | `misordered`; `test/cluster`. `quorum` and `change` had no case | Held |
| P5, anonymity | `participants`, `padding`, `linkable`. `unheld` had a case only in the hold test | Held |
| P6, audited writes | `test/adversary` | Held |
| Complete answers, or a stated omission | `listing`, `omission`, `behind` | **Broken twice, and fixed** |
| Queues drain after the faults | `progress`, `queued` | **Missed in 8 of 16 clusters** |

| Finding | Outcome |
| --- | --- |
| A member with an empty disk that could not catch up listed an empty outbox, with status 200 and no omission (5 violations) | The outbox of a node that is cut off has the omission `behind` |
| A member restarted during a failing fsync, and its list lacked a saved record. The log fits a sent archive that opened between the read and the look for omissions | A list reports what was closed before its read. The checker now accepts these two omissions in an outbox list, also from an intact disk |
| Queues stood for two minutes. Nearly half of the rounds had no block, and the four members that we traced missed 18 to 31% of theirs | **Not fixed.** At stride 2 a bad round adds the debt that ten good ones repay, so a backlog barely moves while over one used round in eleven is bad. Seeds 7121 to 7123 drained once the load fell |
| `inbox` and `time` named packs for which the checker had no position | The one that we traced was saved after its client had given up, and only a status shows a pack's entries |
| A failover followed its missed round by three rounds, during a stall of consensus | The new rule looked back two. With eight, both histories have no violation |
| `TestFalseFutureCannotBlockRestartedMemberUndetected` failed 7 of 40 runs. A new process counted the rounds before its start as missed, so the hold rule delayed its first entry at random | Its outage begins with its oldest entry. 48 of 48 runs pass |

`test/wire`, `test/operations` and `test/cluster` passed at 2aeb1db, and the last two at b21fdfc. In between, at a load average of about 800, up to 97% of the rounds were void
and nine of their tests failed. Five timed out, the second node's test among them. Three found a text from standard error before the JSON that they read.
`TestLostQuorumPausesRoundsUntilItReturns` had a block in the first round of its pause. None of its entries was saved during the pause; a late detection of the loss fits that, but we did not show it.

## On one machine, with cover members

Two runs at 9b9c813 had nine replicas and 12 recording members that posted 40 entries a second. The faults were kills, pauses, a lost quorum, and old and empty disks of
replicas and members, with one configuration change and no network fault. **Neither passed.**

| Members; processors | Load | Faults | Blocks; void rounds | Violations |
| --- | --- | --- | --- | --- |
| 32; shared with other work | 330 s | 15 | 605; 62 | 1 `overheld`, [a fault of the checker](bugs/overheld-and-cancellations.md) |
| 762; 8, which they overloaded | 31 minutes | 16 | 1,402; 1,505 | 9,872 `lost`, 11 `progress`, and one each of `change`, `overheld` and `unheld` |

We ended the second run's recorders 17 minutes after the load, before the queues had drained. After a restart, the eight members that had kept their disks knew every
request that they had acknowledged, and 9,871 of those were still queued. No rule on forks, duplicates, order, retractions or receipts was violated.

Two findings are not traced. The member with `unheld` sent 42 of 49 old entries within 19 rounds after an outage, at about its rate before it. FIFO order, which that rule
does not model, would explain that. Its recorder also gave up on two requests, and the one that we read had been cancelled shortly before the member lost its disk.

Two later runs had 212 members on 6 cores, 15 entries a second for 30 minutes, and 14 such faults. **Neither had a violation** in its 33,614 requests. `collision` and `unheld` had no case.

| Commit | Blocks | Void rounds |
| --- | --- | --- |
| 70a7880 | 1,811 | 194 |
| 98cd4fc | 1,585 | 545, beside more load on the other cores. We did not trace the difference |

No recorded run with padded rounds had 6,000 members.
