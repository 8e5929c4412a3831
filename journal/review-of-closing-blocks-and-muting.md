# Review of closing blocks, the muted mark, the link meter and shares

A language model that wrote none of this code read the product changes from commit 96963fdf to d1498e64 for leaks, lost data, wrong answers and forks. It is no human audit.
Each finding has a deterministic test, and the open ones are in the [known issues](../docs/known-issues.md). "Argued" means that nothing was run.

## Findings

### 1. Three stripes feign a full link

The [meter](full-links.md) opened a new transfer for any stripe that followed a content's fan-out, and three samples gave a result for the whole link. One member gets three copies of a content from any worker, and delays its
acknowledgments by not reading. On the idle mock link, two delays of 600 ms gave a load of 114, and the next fan-out took 4.2 s instead of 0.35 s. Three honest members that get a resend on slow paths do the same.
That this sets the header's gap, once it is repeated at most workers of two groups, is argued. The existing test had a third of the receivers silent within one full fan-out, and no other stripes.

It now measures only the first fan-out of a content, and no surplus.

**A third of the receivers is less than a third of the members** (argued). An honest near member takes its content from one worker, and a request for spread stripes is regular at six. The meter tolerates a third of late
receivers, so about one member in 13 suffices if it is served last. The alarm `stride` shows the result. Counting only members for which this worker is the usual source would restore the bound.

### 2. A requested closing block blames honest workers

An aggregator endorses a [closing block](closing-blocks.md) as soon as another one has, and only its debug log says so. The sessions of that round go on. In a lockstep cluster whose lists take 30% of a round, one dishonest
aggregator closed two consecutive rounds, and still got both honest sums of each. No alarm was raised. Every group counted `missing_lists` against its own workers, and replaced its aggregator, which ended the attack of that single replica.

Withholding an endorsement already gave a group the table of a void round, under the reason `not_ordered`. New are the false blame, and that authors repeat their entries in the next round, which gives colluders that
[compare repeated tables](../docs/count-leak.md) a comparison sooner. We did not measure that gain. The fix is a void reason that names the requester, and to end a session at its round's closing block.

### 3. Private load can cause a failover

A [leader](replicated-member.md#a-leader-that-the-servers-still-accept) was replaced when its private process had completed no probe for 10 s. The probe is the same on an idle member, but its duration is not: it shares a disk and a
low-priority process with the outbox. That breaks the rule that no packet depends on the outbox. It takes a stall of 10 s on a trusted host and reveals one bit, but a rival that can load the host has a threshold test.
We did not provoke it with real load; a test showed that a slow, successful probe sufficed.

No timeout can tell a hung process from a busy one. So a failover now follows only errors of the probe, and the price is that a hung private process or disk needs an operator.

### 4. Shares

| Case | Cause | Fix |
| --- | --- | --- |
| A share without a document's content makes the node drop the content of each later share, without a report | `addClaim` skips every known ID | Done: a complete copy supersedes an incomplete shared one |
| The author sends the bare record of a document that arrived complete in a share, and the content becomes unreadable | The author's copy always supersedes a shared one, and blobs are found by sender | Done: the author's copy gets that of the share |
| A sharer sends a chunk with the label under which its share's content or evidence will be stored. The record is listed as complete, and each disclosure with it fails | The first blob of a label stays, and imports share the labels of chunks | Done: imported blobs are keyed by their share, under a name that no member has |

## What held

All of this is argued from the code.

- **No entry is saved twice through a closing block.** It takes its round's height like any block, so the table's candidate can no longer be ordered. It names no new round and gives no lease, in the writer and in the public half's copy of that rule.
- **No second table opens.** A closing candidate has no keys and no ciphertexts, and the session keys are untouched.
- **No fork.** The candidate has no witnessed height, but each signer must have seen the tip decided, and the round must be a named one. All replicas would have to be rolled back within those rounds.
- **The [muted mark](muted-members.md) reads only published views, dial times and the clock.** The state `muted` follows from the marks alone. One honest group's zeros hide both the table and the count, also if a dishonest group
  gives the two others different bundles. A muted block says that its entries are decoys, and nothing about another block.
- **The closing rule and the rule for ejected workers** give no server a choice that dropping shares did not. The minimum of participants is checked after them, and an ejection needs a majority of the group.
- **Resends, first blocks and the new poll intervals** depend on heights, rounds and input only. The new hashing was reverted within the range.
- **`round_replaced`** is a decided outcome, so it reaches the followers, and a later leader does not send the entry.

## Smaller remarks

- 47 of 64 tables can be muted without an alarm, and muted rounds are not counted as void. That takes about half of the members, or delays of their frames.
- A member's status shows a muted block's accepted count as its anonymity set.
- `HandleList` records a list as timely before it verifies the signature. Another server could thus change whether an ejected worker with few members is awaited.
- `round_replaced` needs the recovery to read the succession's block. A member that skips it by a checkpoint relies on the rules for skipped blocks, which we did not follow through.

## The fixes, and what was run

The reviewer also wrote the fixes of findings 1, 3 and 4, so this review does not cover them. Finding 2 is open, and so is the argued bound of one member in 13, which has no test.

With the meter's fix, the simulator's tests passed, apart from most planted bugs, which were not run. Near members on links at 60% had a p99 of 6.0, 9.2, 13.2 and 19.8 s in the four seeds of their test, which permits exactly those two misses.
The fixes of shares passed the tests of the archive, the inbox and the API. That of the failover had only unit tests, and it removed the fault "hung private process" from the test of several machines.

## Not covered

The election by stolen time and the other changes of `server/liveness`, the datagram sessions, the replay filter of the machine link, the replication of subscriptions, the cold archive and the benchmark. Of documents and uploads we read
the API's handlers and the archive's import, and not the writer's transfers or the verifier of disclosures. No timing was measured, no real process was run, and no model was checked.

## A second review, of the fixes and of three changes for full links

Another language model, which wrote none of them, read these seven commits. It ran only one check of the archive's encoding, so all else is argued. It found no new leak, no lost record and no reason to revert one.

| Commit | What held | What remains |
| --- | --- | --- |
| a45be42d, records accepted on certified headers | Only the intake changes. A repetition after a lost outbox or a second node is still decided after the barrier, the decider still fails a revoked recipient, and a refusal that needs the current tip stays 503. Known forks and old bounds fail the check. The evidence reaches the private process in the snapshot. | No test has the two processes, or a lost outbox during such a lag. |
| e1fecf66, dropped stripes | The input is the member's verified tip, which is public, and only its own connection loses stripes. | The gain is not measured. Each late part with a new height scans the whole queue under the worker's mutex. |
| 26ee62b7, bound on ejections | Failed servers are always ejected, and one running server can always be. The link rate is a median. | Only a unit test has run it. |
| b4ea1056, first fan-out | Later stripes open no transfer. | A stall of 100 ms now ends a content's measurement, and surplus alone shows no full link. The test of links at 60% has no miss to spare, so an unrelated change can fail it. |
| d73a5d6b and 4945406c, shares | No chunk can take an imported blob's key, and adopted content survives a purge of the sharer. | An author's bare record that arrives *before* a complete share still hides the content. A superseded copy with a link appears twice in its target's `acknowledged_by` or `corrected_by`. Shared records that earlier builds stored no longer decode, so such an archive counts as damaged; no release has shares. |
| 1049cfca, failover on probe errors | No duration sets the flag any more. The manual and the known issues say that a hung leader is not replaced. | See below. |

**The tests that replace the fault "hung private process" are less strict than the remaining promises.** Its expectation of a failover was the leak, and had to go. But a hang must still lose and duplicate nothing, cause no failover,
and end when the process resumes or the operator stops that machine. No test of several machines stops only the private process now. The new unit test covers the error counter, and would pass if the timeout were put back into `NewFlagUpdater`.
The fault should return: stop the leader's private process for over 15 s, expect no takeover, then resume it or kill the machine, and check the records.
`TestOnlyErrorsOfAPrivateHalfReplaceItsLeader` has since got that fault, with the resumption.

**One cost was undocumented,** and is now a known issue. A follower whose private process or disk hangs no longer has `FlagFailed`, so it can win the next failover, and block changes although a healthy machine runs.
