# Members as witnesses

## Problem

With three replicas a group, one rolled-back and one silent replica in every group forked the ledger: two blocks at 7 to 9
heights, both receipts valid, and no alarm. The running replicas see what they see after an ordinary restart, so no rule among
them can help. Members held the missing certificates all along, and even supplied 5 of the fork's 7 participants.

Two related stops were permanent: a restore of all replicas from backups, and a revocation with half of the members offline.

## Options

Only the chosen options were built. The sizes are calculated.

| Question | Option | Verdict |
| --- | --- | --- |
| When does a member present its certificate? | When the worker asks | The first round after a rollback ends before the answer. `witness-bug-late-proof` forks |
| | With every submission | Constant, but about 0.8 KB on an 11 KB late part, on the critical path |
| | Before a submission, if the worker has not reported that height | **Chosen.** No frame in steady state, and the condition is public |
| Which keys count? | Those of the header's configuration | Any six retired keys stop the ledger for good |
| | Those of the node's latest configuration | **Chosen.** A stopped node must then go on following its chain, since it may be behind the rotation. The same rule gives operators a way out of a real fork |
| How are old forks found? | Read the own block for every presented header | A 135 KB read that any member can cause |
| | Compare with 8 recent headers, and with `previous_hash` | **Chosen.** The node on the shorter branch cannot extend its tip, and tells the others |
| What may a member upload? | Whatever is on its disk | Pruning waits for the outbox and inbox, and read latency depends on both |
| | A window in memory | About 64 blocks within the member's budget, useless after a restore |
| | 100,000 blocks, one round after selection, only while all three groups ask | **Chosen.** It covers daily backups, and one group cannot use it to probe a disk |
| How do restored replicas start? | A command that marks disks as intact | One more way to claim votes falsely |
| | By themselves, once every replica has replied for 5 s and some block exists | **Chosen.** No longer wait can find another vote |

## Wrong guesses

The model passed at once. Every fault below was found by the simulator or by another model's run on processes, except the first.

| Guess | What happened | Fix |
| --- | --- | --- |
| Eight recent headers suffice | Reading the new tip-first catch-up: a member on an abandoned branch skips over the conflict | Keep the headers on both sides of each skip |
| A suspended server confirms no height, so the start-up barrier is safe | It confirms its old height before the first proof, and the barrier fell. 1 of 600 seeds | A confirmation counts as at least the member's tip at the dial |
| A proof before the late part is early enough | After a lost change to a larger table, the early part closed every connection first, for ever. 2 of 3,500 seeds | The first frame of a connection is the proof |
| An unreadable evidence file should stop the start | A flipped bit in evidence by retired keys stopped a member. 1 of 3,500 seeds | Skip it; stopped peers send theirs every round |
| Readiness can rely on known heights | All replicas were ready at height 45 of 92 until members reconnected | Wait for a recent tip, a peer that has waited, or 5 rounds |
| A worker with a quorum knows the tip | In a one-way partition, three replicas certified and released a block that the others had only signed. A member answered from the older height (1 of 327 faults) | Heartbeats carry the signed height, and reports below it state no bound |

The same runs found three faults of the padded round:

- A restarted replica took the schedule's initial rate from its current parameters, and signed another block than its peers (1 of 1,100 seeds).
- A dead worker's announcement hid the next worker's, so rounds resumed after 5.4 s (1 of 3,500).
- A delayed part of a dead process made its successor a duplicate (4 of 3,500).

## What remains

A block that is certified but has reached no member, 150 ms or so of each round, has no witness. If its signers are then rolled back or
silent, it becomes a fork, now with an alarm.

## Across a change

A server cannot verify a certificate above a change that it lacks. The first fix waited after a change that members had uploaded, and missed one that came from a peer.
Every change now resets the same wait that follows a start.

Replicas that are rolled back across the rotation of their keys present keys that members refuse, or serve nobody, so no proof reached them. Catch-up connections accept any
key, and now carry the proof. Automatic uploads were rejected: such a replica has no quorum to show that the keys of its configuration are not retired. The documented copy
of a member's `ledger/` failed on its owner marker, and would have replaced a replica's whole history by a member's window. `store import` appends instead.

