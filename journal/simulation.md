# Deterministic simulation

## Problem

The server and member logic had unit tests for its parts and had hardly run as a whole. Process clusters run in real
time and cannot replay a failure.

## Design

One event queue drives the production objects through `node.Host` and `vfs.FS`. Two faults seem to need threads, and do not:

- A hanging fsync advances that process's own clock. The rest of the step happens later, and its frames are dropped if the process dies first.
- A power loss at a disk call marks the process dead. The step runs to its end, but its disk calls fail and its frames vanish.

The checks use frames, public accessors and disks, so production code has no hook. They expand every share, and
recompute each group sum and candidate from what the members sent.

## Cost of a seed

Measured on a busy shared machine with 12 threads.

| Variant | CPU time per seed |
| --- | --- |
| First version, unmodified code | 1.3 s: 45% Ed25519 verification, 15% ristretto proofs, 10% reopening stores for the repair check |
| Memoized verification through a compiler overlay, fewer configuration changes, rarer repair checks | 0.46 s, with a flat profile |

The three changes were not timed separately. A cache in production code was rejected, since it would add shared state to a
security check for a test's benefit.

## Sensitivity

The first schedule passed 2,999 of 3,000 seeds, but planted bugs showed that it was weak: ordering takes a few
milliseconds of each round, and a fork needs several coincidences. Two additions followed. One fault hits many replicas just
after a vote, repeatedly. One check compares each recovery reply with the state that the replica's earlier messages implied.

| Planted bug | First failing seed before | After |
| --- | --- | --- |
| Replicas skip fsync | 1588 (double vote) | 5 (lost state) |
| Replicas skip start-up recovery | 351 | 81 |
| Members skip fsync | 11 | 15 |
| Members retry early | 9 | 4 |

## Bugs found

The first 3,000 seeds had 28 failures, from the first four causes. No seed has shown a fork, a lost entry or a wrong sum.

| Bug | Seeds | Fix |
| --- | --- | --- |
| A member scanned 8 blocks per 16 rounds. That is slower than the chain grows, so the scan never wrapped around, and damage behind it stayed | 19 | 64 blocks per 16 rounds |
| A longer round duration lowers the current round number. Members and workers that had counted on under the old duration waited for rounds they had already used, for longer the later they learned of the change | 2 | Numbering restarts with the duration. Shares name their configuration, so none is reusable |
| Starting servers served before their clocks agreed. Members followed, ledger time then stepped back by an hour, and members and workers stayed silent. In one seed a restarted member repeated an undecided attempt | 6 | A server first serves when a quorum agrees with its clock. Workers and aggregators erase rounds that lie in the future |
| A recovering replica that lacked one block waited out a timeout for each dead replica in its rotation, and missed the 5 s limit | 1 | It first asks replicas whose heartbeats show the block |
| A member that had missed its own admission or key rotation waited four rounds before catch-up; rounds resumed after 5.7 s | 1 | It catches up as soon as all groups refuse it |
| An audit list that crossed a configuration change failed verification, and the alarm blamed an honest server | 172 alarms | Lists carry the configuration's sequence number. Such an alarm now fails the seed |

The coverage counts also showed 15,734 void rounds diagnosed as missing lists against 3 for all later steps, because a round was
erased before its diagnosis. That was fixed separately, and the coverage check now requires each reason.

## Ledger time can step back ([fixed later](#time-without-the-remedy))

If replicas of two groups start with wrong clocks together, the median moves, in either direction. Clock agreement removes the
transient cases only. The checks were relaxed for that case when it was fixed, so the fix's gain alone is unmeasured. Of 3,000 seeds,
373 had such starts. In 8 of them the run had not ended after 30 s and the members were restarted, and 14 retries crossed both a
restart and a backward step.

Workers later began to report the highest time that they ever reached, which keeps the start-up barrier sound across a step. Four
of the next 8,000 seeds then failed, because a restarted member rightly waited an hour. The remedy, in the manual and in the
simulation, became to correct the clocks and restart all nodes. A fifth failure in that range was a bug of the checks: they read a
new block after a failed fsync had made the store remove it.

Options considered and not built: following the latest group would let one dishonest group move time without bound. Letting members
repeat rounds would give up the rule that bounds their earlier attempts. A durable time floor on replicas would cost a periodic fsync,
and would not survive old disks.

## 100,100 seeds

Seeds 100000 to 200099 ran at 913b962. None violated a safety property, and 17 violated resumption. A code change alters what a seed
does, so the experiments below ran on 913b962 with each change enabled only from the end of the faults.

### Four stalls: recovery lacks witnesses ([fixed later](#witnesses))

In each, disks were emptied, and then one replica per group stayed down. Start-up recovery needs replies from half of some group with
disks that were not lost (witnesses), which is 2 of 3. A replica with a lost disk becomes a witness only at the lock barrier or a later
height, so losses accumulate while no height is decided. A newly added replica counts as a lost disk too (182552).

| Seed | Witnesses per group | Next block after the three replicas return |
| --- | --- | --- |
| 174377 | 1, 0, 0 | 1.66 s |
| 182552 | 1, 1, 1 | 0.34 s |
| 101404 | 0, 1, 1 | 1.82 s |
| 109021 | 0, 0, 1 | 0.96 s |

The first guess for 101404 was a catch-up bug, because the log does not name the disks that "interrupted ordering" empties.

A timeout on that wait was rejected: in every group, the stopped replica and a lost disk form a majority that may have decided a value,
so continuing could fork the ledger. `docs/consensus.md` states this condition for progress, and the resumption check does not model it.
The check is unchanged, so these seeds count as failures. Two untried ideas would narrow the case, and need the Spin model first: run the
lock barrier without waiting for a candidate, and let operators declare that a new replica has never voted.

### Thirteen slow resumptions: catch-up from dead replicas (seven fixed)

A member whose catch-up request failed waited for a new height claim before it tried the next replica. A server that was not ready
waited for its next probe, even after an immediate refusal. Both now continue at once, for one pass over the replicas (1029b52).
Repair requests keep their priority. The table has seconds until resumption; the middle columns are from a prototype without that priority.

| Seed | Before | Servers only | Members only | Committed change |
| --- | --- | --- | --- | --- |
| 169372 | 6.04 | 6.04 | 3.06 | 3.06 |
| 130318 | 5.90 | 5.90 | 2.90 | 2.90 |
| 118880 | 5.70 | 5.70 | 4.48 | 4.48 |
| 121686 | 5.66 | 5.66 | 2.68 | 2.68 |
| 103910 | 5.46 | 4.48 | 5.46 | 4.48 |
| 151151 | 5.42 | 5.42 | 4.38 | 4.38 |
| 148901 | 5.12 | 5.12 | 3.12 | 3.12 |
| 103870 | 8.20 | 5.50 | 8.20 | **5.48** |
| 191950 | 7.64 | 7.64 | 5.64 | **5.64** |
| 115317 | 7.20 | 7.20 | 5.20 | **5.20** |
| 137700 | 5.98 | 5.98 | 5.98 | **5.98** |
| 112451 | 5.92 | 5.94 | 5.92 | **5.92** |
| 132122 | 5.04 | 5.04 | 5.04 | **5.06** |

In the six that remain, a member or replica that is behind dials one to three powered-off replicas in turn, at 1 s each.
Parallel dials should remove that, and are not built. Nor is a fix for the [half-open connections](restart-barrier.md) of seed 3513.

### After the change

Seeds 200100 to 204099 ran with 1029b52. None violated resumption (maximum 4.72 s), but at the earlier rate 4,000 seeds would show
less than one violation, so this measures no improvement.

Seed 202560 violated "no false alarm", which is now fixed: a verdict names the signature of its list. A partition delayed a verdict by 12.6 s, while wrong clocks set ledger time
back by 12 s. The worker had reopened the round and sent a new list, rejected the old verdict for its length, and named the honest aggregator.
A verdict did not identify its list, so one of equal length would have been applied to the new list. No seed has shown a wrong sum from that.

## Seeds 300000 to 399999 at 5f30cda

Ten seeds failed.

| Seeds | Cause |
| --- | --- |
| 323244 | A gap in the decryption check |
| 319970, 337974 | A replica reported ready while its disk still counted as lost |
| 343110 | No clock floor while the tip is a block that changes the round duration |
| 358968, 399984, 375470 | Members fell silent after ledger time stepped, and then got no time reports |
| 371517 | Reconnection, the recovery wait and the wait for a round ran one after another |
| 386848 | Catch-up dialed three dead replicas in turn |
| 327094 | Pacing, by the pattern of the attempts: after a power loss the member released about 30 entries at 0.25 a round |

The first guess, that all four stalls lacked witnesses, was right for two.

### The decryption check

In 323244, five replicas sent precommits. The sixth locked, signed its own, completed the quorum and decided in one step. Its fsync failed,
so it exited without sending anything. The decision was in the page cache, and the restart synced it again before use. It then reached a
peer in a recovery reply. The certificate was valid, so the product was right, and the check had never seen the sixth precommit.

The check now verifies the certificate of every decision that is sent, with its own hashes, feeds the signatures to the single-vote and
agreement checks, and requires the decision to survive a restart. With only that change, the seed passes at 5f30cda. A new planted bug, a lock
that is recovered as a decision, is caught.

### Time without the remedy

The simulator no longer corrects clocks or restarts nodes. A member follows a backward step of over 8 rounds, and sends probes where it
may not send shares.

- Shares beyond the attempt window are publicly zeros, so a second share for such a round reveals nothing about the first. A restarted member
  always did this. Rounds that were taken from the mailbox are never used again.
- The first version never used a round twice, and kept a set of ranges. A member that had submitted through a pause of 78 s was then silent
  for as long again, and missed the convergence limit.
- A draft sent zero shares for rounds that the mailbox had closed. Two dishonest groups could have filled a round with known zeros around one
  writer. Those rounds, and the first after any step, get a probe, which does not count as a participant.

The check of round order had to change with this. After wrong clocks in two groups, a round may now fall within one process, where the remedy's
restart hid that before. It must stay above the process's attempts, which is new. The planted bug "member ignores renumbered rounds" no
longer stalls a member, and is caught by the check of probes instead. A [later review](test-review.md) tightened the check of round order.

### Witnesses

A lost disk counted as lost until the lock barrier, which waited for a candidate, while `/readyz` already told operators to go on. The barrier now
starts by itself, and readiness waits for it. By reading, a recovery reply also dropped the lost-disk flag one height early, which is fixed.

One case has no solution in the protocol: a new replica with an empty directory looks like a lost disk. The manual now prescribes `store init` for
a newly generated key. The simulator's operator follows it, and omits the step in half of the cases that the limit on lost disks allows. This narrows the workload.

### The tail of resumption

Ordinary seeds show one failure in tens of thousands, so the experiments used an uncommitted copy with biased schedules. The table has 3,000
seeds with many outages and partitions, and one replica per group down where possible.

| Variant | p99 | Maximum | Over 4 s | Over 5 s |
| --- | --- | --- | --- | --- |
| Before | 4.18 s | 5.28 s | 43 | 3 |
| Every restart runs the barrier at once, and a lost disk serves only afterwards (rejected) | 4.38 s | 6.18 s | 84 | 7 |
| Replicas collect shares during recovery | 3.52 s | 4.70 s | 4 | 0 |
| Also probes before the first time agreement, and an earlier change of catch-up source | 3.38 s | 4.18 s | 3 | 0 |

The last three rows include members' catch-up from responsive replicas. The remaining tail had a configuration change that is decided just after
recovery, so a second bias made that common:

| Variant | Seeds | p99 | Maximum |
| --- | --- | --- | --- |
| With hedged catch-up | 3,000 | 3.92 s | 5.02 s |
| Redial when a peer's new process is heard (no measurable gain) | 3,000 | 4.00 s | 4.88 s |
| No blame for the round that a change voids, catch-up at once for an oversized change, and a list from a starting worker, together | 6,000 | 3.86 s | 4.56 s |

A third bias used only long fault periods, which 3% of the seeds have. Four of 10,500 failed, each from another cause, and pacing alone failed none.
One was the silent member above. These fixes have unit tests, and their gains are unmeasured:

| Resumed after | Cause | Fix |
| --- | --- | --- |
| 6.10 s | A removed server accepted a member's old key, so not all groups refused it | A cut-off member with a newer key catches up at once |
| 5.84 s | Hedging stopped after one pass over the replicas | It continues, with at most as many connections as replicas |
| 5.12 s | Half-open standbys in three groups each cost a round | The first such failure replaces all idle connections |

The limit of 5 s is not a bound. Reconnection (2 s), the recovery wait (1.8 s), the barrier (0.4 s) and a round after a change (1.5 s) can exceed it together.

### Open: pacing against the convergence limit

Of 3,000 further long seeds at 01da404, one failed, like 327094. A member missed over 30 blocks, and then had 10 of 22 requests saved after 120 s of
2 s rounds. Pacing lasts up to three rounds per missed block and releases at random, so it can outlast the limit by design. Neither was changed.

## 100,000 new seeds

Seeds 800000 to 899999 ran once, at da44937, and all passed. Of seeds 900000 to 999999 at adae07b, 973916 failed the decryption check.

It is the case of 323244 in another order. A replica completed a quorum with its own precommit, failed while it saved the decision, and after
its restart sent decryption shares before the decision. The check now reads the sender's disk in that case, and requires a valid precommit quorum that
survives a power loss, which is the rule itself. The seed passes with no change to the product.

A [review](test-review.md) then made that check apply to every release. With it, seeds 900000 to 999999 all pass at 0836748 and at bfac8c3.

4af0f87 had narrowed the workload: half or more of the new replicas ran `store init`. 42e878f restores it, and 617b8e1 changes every trace. At 2a1370c, seeds
900000 to 999999 ran again, and 945000 to 947499 on another machine after theirs timed out. **Seed 937841 does not resume.** It has an uninitialized new replica, and one replica
per group stays down.

## Seed 937841: the check required a fork

At its end, every group had one replica with an intact disk, one stopped, and one with an empty disk: two were wiped, and one was new. All six running replicas
reached view 2, and the barrier then waited for a second intact disk in some group, as `TestBarrierWithSilentReplicas` requires. It is the case of the
[four earlier stalls](#four-stalls-recovery-lacks-witnesses-fixed-later), which narrowing the workload had only hidden.

The stopped and the empty replicas are a quorum. `TestQuorumWaitsForHiddenBlocks` reaches the same state after that quorum has certified blocks. With the rule about
intact disks removed, seed 937841 passes the old check, and this scenario forks at height 3. So the old check contradicted the agreement check.

| Option | Result |
| --- | --- |
| Count the reply of a replica that is itself recovering as its lock report | Not built. One stopped replica had sent such a reply, so by reading it would pass this seed. It does nothing if that replica stops a second earlier, and the report would rest on a promise that is not on disk |
| Register a new key with a quorum before its first vote | Not built. The quorum that holds the registration can be the stopped and empty one |
| Count a new replica as a lost disk when faults are drawn | Rejected: it narrows the workload again |
| Keep the workload and limits, and correct the check | Chosen |

The check first waits its full 120 s, so a late block still fails, and every seed that passed before has the same trace. It then asks whether the stopped replicas and those whose
votes the simulation removed are a quorum. A replica leaves that set as soon as it votes or reports an intact disk. Only in that case are the stopped replicas started, with the limit of 5 s again.
Seed 937841 resumes 1.98 s later at 2a1370c.

Seeds 1100000 to 1199999 ran once, at 8dcd3cd, and all passed. 1155548, 1171454 and 1198814 waited for a stopped replica, so the old check would have failed them.

## Seeds 700000 to 704499 at 9b9c813

None violated a safety property or failed to resume. Two resumed late, and neither cause is fixed.

| Seed | Resumed after | Trace |
| --- | --- | --- |
| 701379 | 5.44 s | Both members were needed, under a stride. One changed from a running worker to its preferred one, which had lost power, and so voided another round |
| 701858 | 5.10 s | After an outage of all replicas and a group's empty disks, two replicas of another group took no part in consensus for 4.5 s after their recovery. By reading, they waited for witnesses |

701379 now passes, although no fix was aimed at it, and is a case of `TestSeedsThatFailedEarlier`.
An unrelated fix moved the random draws of 701858, which then passed. With its schedule and 320 other draws, 10 runs resume late, after up to 6.06 s.
`TestKnownIssueRoundsResumeLateAfterAnOutageWithEmptyDisks` therefore searches those variants. We did not trace whether they share the cause above.

Seeds 710000 to 710749 passed after the fix of the [moving partition](bugs/moving-partition.md).

## Other ranges

Longer runs at 2aeb1db found no safety violation, and `TestSeedsThatFailedEarlier` keeps the seeds that missed a limit in them.
Seeds 720000 to 720699 at decb220 found none either. Together with the range above, three seeds resumed late, after 5.1 to 5.4 s.

With [sealed records](record-checks.md), the odd seeds 3001 to 3399 found no violation at 9777c90, apart from a false alarm. One was stopped after 60 s.
