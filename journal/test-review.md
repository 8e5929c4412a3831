# Review of changed fault tests and of security fixes

A language model that wrote none of these changes checked them. This is not a human or external audit, and nobody has reviewed its own changes.

## Fault tests that were changed after they failed

| Test | As strict? | Action |
| --- | --- | --- |
| Outbox, full disk (b6ca1b4) | No. It tries every capacity, but within one page only the second copy needs space | Added a transaction that crosses a page. The product passes |
| Outbox, torn tail | No. Truncation now left the first copy whole | It tears each copy at every byte, also across a page, and appends afterwards. The product passes |
| Outbox, loss of both copies; damaged backup | Yes. The damage moved with the copies | None |
| `TestCheckpointAndRetention` | Yes: nothing was pruned before the change. It fails without the inbox's limit, but passed its one run without the outbox's limit | Added `TestCatchUpPrunesOnlyWhatTheOutboxHasScanned`, which fails without it |
| Simulator, wrong clocks | No. It exempted a real leak. It also restarted all nodes after 30 s whether or not time had stepped back, which could hide a stall in 176 of 1,500 seeds | [The leak is closed](restart-barrier.md) and the exemption removed. The restart needs a backward step of over 1 s, and happened in 3 seeds |
| Simulator, round order at a change of duration | Nearly. It let a member return to an older configuration | Added that check |
| Simulator, retry across a superseded configuration | No. Shares name the configuration, but ciphertexts do not, so a dishonest group can replay one after a change | Removed the exemption. Added checks of the attempt window and of the barrier itself, whose removal first showed only in seed 1396 |
| Simulator, chain after a failed fsync | Yes. The block from the disk copy is fully verified and compared with the process's tip | None |

## Security fixes

| Commit | Finding |
| --- | --- |
| d8a8e96 | The highest-time barrier was incomplete, as its author said, and is replaced. Catch-up rotation is sound. Refusing undefined outcomes added a fault: workers relayed them unchecked, so one aggregator could make members disconnect from honest workers and name them in an alarm. Workers now refuse that verdict. `TestUndefinedVerdictBlamesNoHonestWorker` failed before |
| 470b912 | No fault found. Decoys are bounded by the usable writes that entries leave |
| 7236daf | No fault found. Late outcomes and the choice of worker read nothing private. A member that is excluded twice also blames the honest workers that report it, so its alarm can name one |
| 102730f | A falling round number repeats nothing, for the reasons below |

- **Attempts.** An attempt stays in flight until a block reaches its round, under any configuration, and block rounds never fall.
- **IVs.** The zero IV has a key from the ephemeral key, which hashes a fresh seed, the round and the body.
- **Nonces.** A proof's nonce is a function of its secret and transcript. Share seeds are fresh for each submission, and its context names the configuration.
- **Sums.** A worker erases a round's shares before it reopens the round, and a member never sends a share twice.

## Review of the start-up barrier (c792fb2, 95f8fcc)

A language model that wrote neither commit checked them.

| Test | As strict? |
| --- | --- |
| `TestTakeYieldsZerosUnlessOfferMatches` | Yes. Its assertions are unchanged. Five planted mailbox bugs each failed it: accepting a later round, an earlier round, another configuration or a closed round, and not recording the taken count |
| `test/wire`, second welcome | Nearly. Uploads are as strict, and a download may have one extra write of exactly the welcome's size. The check starts at the first submission, so that allowance remains even if the second welcome came earlier. A member refuses a third welcome, and the worker's confirmation reads nothing private. [Tightened later](#the-wire-tests-size-check) |

Reading the code against [the argument](restart-barrier.md) found no fault. The writer enforces the window, a heartbeat's status is set after
its echo arrives, confirmation uses a time that a majority has reached, and the barrier round bounds the confirmed block's round from above.
Taking the lowest height within a group requires every worker of the honest group to be honest.

## Review of the verdict's list signature (4c5e1e4)

A language model that did not write the commit checked it. The product change is sound: it only adds a condition, and the signature
covers the configuration, round, aggregator, worker and items. No assertion, limit, workload or seed changed. By reading, the doubles
that forge lists still take effect, and "copied listing" still requires the saturated-table alarm.

**`TestHonestGroupReleasesOneSumPerRound` is weaker at this commit.** With the sender check removed from `HandleVerdict`, it passes.
With the signature check removed too, which is the same mutation of the earlier code, it fails. So the forged verdicts no longer
exercise the sender check. The likely cause is that they are sent before the round's honest bundle and carry an earlier round's signature.
They should carry the signature of the worker's current list and arrive before the true verdict. No other test ran with this mutation.

The coalition now learns each signature from the audit list itself. With the sender check removed, that test fails again, and so does
`TestWorkerIgnoresVerdictForAnotherList`.

## The wire test's size check

The check now follows each connection from its TLS handshake. It requires a welcome first, at most two in all, and no summary before the first
submission. Two more gaps appeared on reading. Connections from an earlier trial were not checked at all. And a wrong size was reported only after
four full deliveries' worth of bytes, which a connection without payloads did not reach in a short trial. Now the state carries across trials, and a
download below 16 KiB must end a frame. `TestSizeCheck` has four valid and nine invalid sequences. Connections that never submit remain unchecked,
since their headers do not distinguish a standby from catch-up.

## Review of the tests edited from 4400126 to d28158b

A language model that wrote none of these commits checked them. Each planted bug was a `go build -overlay`.

| Check | Planted bug | Verdict |
| --- | --- | --- |
| Simulator: decryption | Deciding on prevotes; recovering a lock as a decision; skipping fsync | All caught. Stricter, since it verifies every sent certificate |
| Simulator: decisions without a proposal | A view-0 value that names no replica | Caught. As strict: the candidate is still compared with its table |
| Simulator: round order | After a backward step, a member repeats exactly the rounds in which it did not write | **Was weaker: this leak passed.** The check now refuses every round in which the member could attempt, and a new scenario reaches one |
| Simulator: lost disks | Readiness ignores a lost disk; the barrier waits for a candidate | **Both passed the scenarios written for them.** The limit on faults trusted the product's readiness. A ready replica may now report no lost disk, and both fail |
| Simulator: convergence | None | The limit is still 120 s, and no restart helps any more |
| `TestEachDeadProposerCostsOneMessageDelay` | Waiting for a dead proposer | Caught. Its case without a dead proposer moved to a test with exact counts: 2 delays for equal candidates, and 36 for different ones, which took 3 |
| `TestReplicaVotesAfterItsOwnTimeoutVote` | No vote after a timeout vote | Caught |
| `becomeProposer` | Locking without a quorum | Caught. `newValue` asserts that the proposer has changed |
| `withholdFrames` | A member never changes its payload group | Passed, at 4400126 too. A unit test now catches it. The batch test has a case with withheld keys |
| `test/wire`, sizes | Two batch frames per round, as a size sequence | **Was weaker: batches were unlimited.** At most two may now lack a summary |
| `test/wire`, planted delay | Its own | Still detected. The new anchor follows `Take`; the old one no longer does |
| Serving during recovery | A recovering replica reports a decided height of 0, and so confirms heights | **Passed the server's tests and the scenarios.** A unit test now catches it |

With the tighter checks, 1,000 seeds and the wire test pass. One narrowing remains: the simulator no longer adds an uninitialized replica
while both other groups have a lost disk. Progress is not promised there, but agreement is, which is left to `TestRandomFaults`.

## The decryption check after seed 973916 (a model's review, not a human audit)

The product was right. When server-2-1 sent its shares for height 3, its synced state held valid precommits of view 0 from a majority of every group.
Only its own had not been sent.

The changed check was weaker than the rule, as was the one before it: it read the sender's disk only while no precommit quorum had been sent.
It now reads the synced bytes at every process's first release of a height, instead of sampling 16 power losses. Seeds that expose each planted bug:

| Planted bug | Check at 8f74185 | New check |
| --- | --- | --- |
| Decides on prevotes | 20 of 20 | 20 of 20 |
| Releases shares on a lock | 20 of 20 | 20 of 20 |
| Skips the fsync of a decision | 1 of 20 | 20 of 20 |
| Releases shares before it saves the decision | 0 of 250 | 20 of 20 |

The last three are new mutations. Without a planted bug, seeds 0 to 249 and 973000 to 973999 pass the new check. The ranges of 100,000 seeds predate it.

## The resumption check after seed 937841 (a model's review)

**The old check was wrong, and the product should stay as it is.** The seed fails again at f98893d. At its end each group has one intact replica, one stopped
and one without its consensus state. The last two are a quorum, and no running replica can exclude that they certified a block. A new key without `store init`
looks like an erased disk. This one seed could be passed by a protocol that used the replies sent just before the stop, but the general case cannot, and
`TestResumptionWithoutIntactDisksForks` shows the fork. So "rounds resume within 5 s of a quorum's return" holds only if half of some group returns with its disks.

**The replacement, d57e6f1, permitted more than that.** It counted every old disk and every flipped bit in the state file as lost votes until the product
reported otherwise. It now reads the disk (`TestReadableStatePermitsNoWait`). It also started all stopped replicas together, although one intact replica must suffice.
It now starts one at a time.

| Planted bug, at f98893d | Check of d57e6f1 | Now |
| --- | --- | --- |
| After 350 queries, recovery needs every replica | Passed the seed and the three lost-disk scenarios | Fails `TestQuorumWaitsForHiddenBlocks` |
| Recovery needs intact disks in two groups | Passed the seed and that scenario; failed `TestInitializedNewReplicaIsAWitness` | Fails all three |
| The end of a lost disk's barrier is not saved | Passed those scenarios, 150 seeds and the consensus and replica tests | Fails `TestReadyReplicaHasMadeUpForItsLostDisk` |
| A replica with a lost disk needs every reply | Failed 6 of 150 seeds | Not repeated |
| `HasLostDisk` survives later heights | Failed 37 of 150 seeds | Not repeated |
| The barrier waits for a candidate | Failed only its scenario | The same |

None of those 600 runs used the permitted wait, so the old check would have failed no more of them. Without a planted bug, seed 937841 resumes 2.16 s after one replica starts.
To look for false alarms, 150 seeds ran with a majority of every group stopped or erased at the end, where the configuration had settled. That gave 90 such seeds,
107 waits and no violation.

**One loss of strictness remains.** A bug that only prolongs the recovery of a lost disk makes the permitted wait more frequent and fails no seed. The old check found the last
row's bug that way, among four stalls in 100,000 seeds. `TestSeeds` now prints each seed that waits, so that it can be read.

## Transport, kernel and runtime fixes, 4397028 to a172f5b (a model's review)

The tests of `transport`, `daemon`, `vfs` and `dpf` pass with the race detector. With the fixes reverted in an overlay, the six tests for the receive buffer, key update reply,
key limit, `ReplaceFile`, memory limit and core dump filter fail. The kernel test plants its own incorrect kernels.

| Fault | Evidence | Fix |
| --- | --- | --- |
| a172f5b made `Flush` read `crypto/rand` between its writes. Without the vDSO of Linux 6.11 that is `syscall.Syscall`, which lets the scheduler give the processor to other work; every other call of a flush avoids this | Go's `GetRandom`; 8 bytes read per write. The effect on timing was not measured, since this kernel has the vDSO | ChaCha8, seeded once from `crypto/rand` (`TestFlushDoesNotReadSystemRandomness`) |
| The kernel comparison used zeros for the counter, corrections, hashes and cells | Four kernels that each ignore one of them were accepted | All inputs are pseudorandom |

With the key limit lowered to 1 MiB, 12 members saved 200 of 200 entries in 40 s with no void round. p99 was 1,280 ms, against 1,274 ms with the real limit (one run each).

Found by reading, and left:

- A dishonest worker still learns whether its key update was read before a batch was encrypted, because that batch then fails. It costs the connection, and `docs/leakcheck.md` lists such probes.
- A member's close at the key limit follows a plain timer, so its time is not shaped. That is one packet per connection in three months or more.
- The larger receive buffer reserves no memory. Its bound, the maximum of `tcp_rmem`, is the one that autotuning had.
- A read-only `/proc` prevents the start, with an error that names the file. A refused write to `coredump_filter` is ignored, and piped dumps still contain registers.

## Every test change since edd0bbd

Commit 1436264 had loosened fault tests. A model that wrote none of those changes restored them and traced their causes.

**Method.** It read the diffs of the process, wire and exclusion tests, and the history checker's rules. For all other tests a script compared
each declaration, and listed those that lost a number, lost an assertion, gained a skip or disappeared. Those were read as excerpts. A change that
keeps every number and assertion can escape that script. Of 539 such tests at edd0bbd, 305 were unchanged at 1436264 and 85 had lost their name.
The same comparison from 1436264 to ab6bd42 found 786 of 893 unchanged, and 9 names lost. [Later changes](#changes-after-ab6bd42) have their own table.

### Restored

| Loosening | Cause | Fix |
| --- | --- | --- |
| Withholding groups may cost a round | Attempts needed whole blocks | Any group's header opens the attempt window |
| One late omission raises no alarm | The alarm needed two misses at one worker | Two recent misses at any workers raise it |
| A restart may take 6 rounds, not 5 | The attempt window reached the next multiple of 4 | It is 3 rounds again. The barrier keeps the longer one only at a worker's first confirmed height, which a member of the previous release may have had |
| The always-late ledger excuses another round | A member's health showed a late acceptance only after its next submission | It shows it at once |
| p99 under jamming 60 s, not 10 s | [Five overflows at the onset, and no retries in disjoint cells](jamming.md) | At most 8 s in ten scenarios |
| Change commands retry | The review took one late round for absent members | An absence of up to four rounds does not count |
| The traffic rule accepts repeated early parts | A member did not report its failovers | It does, and the rule computes each upload to the byte. Each failover needs [a cause that the proxies saw](#exact-traffic-under-faults) |
| The full-speed rule exempts batches above 750 members | It had no model of the roster's drain | It has one |
| The planted delay runs without the send lead | The lead compensated for the test's own phases | The phase moves the send window. This showed that `meridian leakcheck` put a distant node's late parts into the wrong round, which is fixed |
| The wire test merges 6 rounds, not 4, excuses 503, and has fewer batches and restarts | None remains | Restored. Its dropped bound on other uploads is now one per connection |
| Most malformed cases have 32 cells, not 260 | Test duration | Restored |
| The hold test lacks a power loss without an outage, and a kill under load | None | Restored |
| The main fault test has the table of 50 members | Its roster's table has 32 attempts for 40 entries a second | Restored. The test now overloads the ledger, and passes with 5 overflows |
| The writer's property test has 12 histories, where pacing's had 60 | Test duration | Restored, for 36 s of processor time instead of 7 s |
| The simulator's resumption takes up to 20 s, not 5 s | Workers' stride requests | They are deleted |

### Missed, and replaced

These old expectations do not hold with padding, and their replacements are looser. Another model (overload-review.md) has checked the restored tests
and these rows by reading. The first two follow from the protocol. The others follow from the present rules and table,
so a different design might meet them. K was 128 when the bounds were derived.

| At edd0bbd | Why it fails | Now |
| --- | --- | --- |
| An off-peak or falling load drains a 60 s pause in 15 or 20 s | [Members cannot know the load](off-peak-drain.md) | 105 s at every load, without an overflow |
| Under overload, any 5 s carry 60 entries a second | An overflow is the only signal, saves nothing, and repeats for the lag of 3 rounds. Two tables in 5 s carry at most 0.4 K a second | A mean of 60 from 10 s on |
| 60 jammers leave 35 entries a second | At one write each, the authors offer 35.0, and some collide | 34 |
| 130 jammers leave 20 a second | They destroy about 60% of the attempts, at which [retries leak](jamming.md) | 17 |
| A pause with 60 jammers drains in 60 s | A damaged table repays a fifth of a round | 320 s |
| After 5 spoiled rounds, under 40 entries wait within 20 s | The rate needs 27 rounds to exceed the busiest member's again | 20 s for members under 2 a second, and 60 s for all |
| Jammers on 2 x 36 cells delay p99 by 10 rounds | The first round's 8 entries owe two rounds. A damaged table repays a fifth, so the hold alone takes up to 10 rounds. In 20 runs p99 was 7 to 12; those entries took up to 14 rounds, and the other 192 at most 8 | Those 8 entries get 5 more rounds, and all others the old limit. The case with 2 x 51 cells has no allowance |
| The hold test has 125 ms rounds | Two cores give such a round 250 ms. On a busy machine it took 488: 238 for the servers, 170 for the members and 79 for the harness. It took 200 without padding. On two cores, queues made no progress for two minutes | 125 ms from 6 processors on, and 400 ms on two |
| A table of 32,000 cells; goodput on tables with capacities up to 800 | [The limits](configuration-limits.md) refuse the largest. The six smaller geometries' goodput test was not ported | The largest permitted table runs |

### Other changes

| Change | Verdict |
| --- | --- |
| Tests of pacing, drains, presence logging and density estimates are deleted | So is their code. Those of the hold rule and `test/countleak` replace them. |
| Other lost names | By their names, the fault tests among them have successors in the moved packages. `TestSumBeforeLastBundle` has none, since no sum now leaves before all commitments |
| Numbers in format, vector, size and geometry tests | They follow new versions and sizes |
| The retention test has 8 attempts a table | As strict: it searches for every one of them |
| The simulator's tables have 16 to 20 cells, not 4 to 12 | They are nearly the smallest valid ones, and always full |
| Two more control rounds between deviations from the padded round | As strict. They are checked too, and keep the ledger out of a stride |
| Suppliers' test withholds headers too; a forced stride comes from void rounds | As strict: the assertions are unchanged |
| "Stride for the target" reports a stalled height | As strict: that is now a worker's only means |
| Tests of the link estimate and of stride requests are deleted | So is their code |
| `TestReadBarrierWaitsForTheLatestRound` no longer freezes its member | A freeze of two rounds now makes it not caught up, which a new case requires |
| A packed record's proof of authorship | The proposed rule accepted any entry if the pack's were unknown. It now requires the entry that completed the pack |

### Exact traffic under faults

At edd0bbd every accepted submission had one size. A share now has two parts, and a member whose worker fails between them sends the early part
again. Without that it would lose the round, so one size cannot be restored. The question is which repetitions the rule may accept.

| Rule | A planted failover at every write | Without it |
| --- | --- | --- |
| Any failover that the member reports, unless writing and idle members differ fourfold | Passed the main test, which has few idle rounds | Passes |
| None while no fault is injected | Not built | Faults overlap during nearly all the load, and a busy machine causes real failovers |
| **None unless a proxy saw a disturbance of that member, or it has just missed a round** | 440 violations in the main test | No violation in 190 faults at a load average of 230 to 400, with 26 failovers and 2,598 exact rounds |

The first rule still applies to the other rounds, and to the hold test. With its 125 ms rounds, only 19 ms separate a report's deadline from the next round,
and at a load average of 400 the proxies missed the cause of 3 of 119 failovers. These figures are for a miss within two rounds. A later run showed a member that judged
its miss after three, during a stall of consensus, so the rule now looks back eight. Sizes and acceptances are the member's reports, as at edd0bbd. The model that wrote this rule
also ran the planted bug; no second one has checked it.

### Changes after ab6bd42

A model that wrote none of them ran the script up to 9b9e023. Of 1,024 tests 986 were unchanged, 5 lost their name, and 5 declarations were listed. It read those,
and the diffs of the simulator and of the operations tests.

| Change | Verdict |
| --- | --- |
| Four names with "late" | Renamed to "overdue", with the same assertions |
| `TestPackEndsWhereIDKeyChanges`; the ID key's test | Each packed record now has its own key. The successors open the pack, and compare two batches |
| A pause drains in 105 s, not 120; goodput after a burst is 60, not 55, and under 130 jammers 17, not 15 | Stricter. The table above had stated these limits while the tests still had the looser ones |
| An early part is expected 280 ms ahead, not 360 | It follows a new send time, and is still exact |
| Silent cuts at ten phases, jammers with partial attempts, a stride in the coverage; change commands do not retry | Stricter |
| The simulated TCP has slow start until its first loss | **Easier for the product**, although closer to real TCP. No limit changed |
| `make test` leaves the hold test, the planted delay, most operator procedures and other long runs to `make test-full` | No test changed, and CI runs them all. A developer's `make test` checks less |

### Restored after 359ac9d

A model's review listed these. No product rule changed.

| Loosening | Now |
| --- | --- |
| Temporary omissions excused missing records for ever | A closed archive needs a fault of its node, and each member's last list must have no temporary omission |
| The planted bug "replica repeats values that are in transit" was deleted | It is back. Load scenarios forbid a second copy of a value in a send queue, which exposes it at seed 0 |
| The hold test skipped itself after void rounds | It adds a cluster with longer rounds, and checks every history. Its bound is binomial, a case needs the real allowance, and two outages start later so that no overflow conceals their release |
| A pause of 60 s could drain in 120 s in one test | 105 s in both |
| Any round without an accepted submission excused failovers for eight rounds | Unchanged. A rule that ended the excuse at the next block was wrong, and failed 4 of 15 runs: a member avoids a blamed worker for many rounds, and can leave it in any of them. All 14 recorded histories meet the released rule |
| The large table at ten times the peak load was not ported | Restored |

These limits are expected failures. Meeting them needs other admission and hold rules, and [faster drains leaked](off-peak-drain.md). The ranges are over three seeds.

| Limit | Measured | Test |
| --- | --- | --- |
| A pause drains in 15 s off peak, 20 s with a falling load, 60 s with 60 jammers | 104 s, 104 s, 319 s | `TestKnownIssueFirstReleaseServiceLimits` |
| 35 entries a second with 60 jammers, 20 with 130 | 34; 17 to 20 | The same |
| 60 entries a second in any 5 s of a tenfold load or a burst | 5 to 34 | The same |
| Recovery from 5 spoiled rounds in 20 s | 45 to 54 s | The same |
| Five tables carry 75% of their capacity from 10 s after a burst of 48,000 entries | 10 to 38% of it | `TestKnownIssueFirstReleaseOverloadGoodput` |
| p99 of 10 rounds with jammers, 36 cells and a capacity of 16 | 10 of 11 seeds missed it, or still had entries queued after 30 rounds | `TestKnownIssueJammersDelayEntriesOfASmallTable` |
| A block every 8 s on slow links; at most 4 changes of worker on slow processors | Missed by some seeds | `TestKnownIssueOverloadExceedsRecoveryTargets` |

With a capacity of 32 and no extra rounds for the first entries, 3 of 11 seeds missed the p99, so that case keeps its five extra rounds.

The barrier after an absence failed the rule `overheld`, whose model of the debts lacked it. The model now has it. An independent check found that this alone
was looser by one attempt window, so `unheld` now also forbids any entry in the barrier. A second check found gaps in that rule, which are closed: it takes the
barrier's exact rounds from the member's traffic, also after a freeze; debts must rise in them; the process test requires a case; and an exclusion by one group excuses nothing.
That check also measured `overheld` one round looser. The two models had different random draws. `TestBarrierExcusesNoLaterRound` compares equal blocks and finds no difference.

Other tests that the barrier had loosened have their limits again. The writer's two hold tests run their original rounds as an exclusion, which has no barrier. The second node's
test counts its standby probes exactly, and the console's notice must show exactly the stored time.

On a starved machine, `TestMetricsDescribeFailures` saw `/readyz` succeed just after `meridian_ready` was 0. The code permits that for 750 ms after a quorum is lost,
so the test now reads both after that period, for which it already had to wait. This cause comes from reading the code, and was not reproduced.
