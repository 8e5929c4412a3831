# The pacing state across restarts

Padding and [the hold rule](hold-rule.md) have replaced pacing. The code and tests below are in commit edd0bbd.

## Problem

Three reviews each found a restart that forgot the pacing or paced wrongly ([promise-check.md](promise-check.md)), and each
got a special case. The cause was that only the recovery interval was stored. A new process guessed the rest, above all that
the member had been present up to the tip of its ledger copy. Catch-up moves that tip whether or not the writer has seen the outage.

`TestRestartPreservesPacing` in `internal/member/private/writer` runs a random history of cuts, pauses, spoiled tables, bursts and restarts twice on
the real writer, outbox and store. The reference run misses the same blocks, but skips the last restart. Both use the same random draws.

- The restarted member may never be more than 7 entries ahead.
- If no outbox write and no confirmation was lost, both must end with the same recovery interval and number of saved entries.
- Otherwise pacing may be longer only if the history has a pause or spoiled tables, or 16 blocks since the last fsync. This part is coarse.

| Code | Histories (`-history-count`) | Released faster | Any violation |
| --- | --- | --- | --- |
| f98893d | 1,000 | 101 | 180 |
| State in the cursor, queue observed once per catch-up response | 3,000 | 1 | 1 |
| **State in the cursor, one block at a time** | 4,000 | 0 | 0 |

## Options

| Option | Result |
| --- | --- |
| Derive everything from the chain | Impossible: a header does not say who took part. |
| Sync more fields when they change, and keep trusting the tip | Not built. A kill between catch-up and that fsync still hides the outage, and catch-up must not wait for the outbox. |
| A separate file, overwritten in place | Not built. It is not atomic with the entries' locations, and needs a fallback for a torn write. |
| **Log the whole state with the cursor after every block that the member took part in** | Chosen. |

A restart resumes from `outbox.Cursor` and counts every later block as missed. A lost write makes the outage longer, so pacing needs no
fsync. This removed `lostTipHeight`, `correctOutageStart`, `loadDrain`, `findDrainDepth` and `ForgetReleased`. The product code did not
get shorter: it grew by 28 lines. `assumedOutageBlocks` stays, as the policy for the zero state.

Costs:

- An idle member appends 173 bytes per block, twice, and holds one more descriptor. The median `Advance` of an idle writer on a real
  file system went from 0.3 to 5 µs (three runs of 5,000 blocks each). It rewrites the log once per start and once per MiB.
- A restored backup of the outbox, and a new member with a checkpoint or a copied ledger, are now paced. Neither knows when it was last present.

## Wrong guesses

- Storing the state was expected to be enough. The state also depended on how many blocks arrived together, with or without a restart.
  All blocks of a response had the weight of the last one. And a response with 30 missed blocks started the recovery at the cut instead
  of at the stall before it, which by calculation releases the backlog of a 600 s pause and a 60 s cut 11 times too fast. The leak
  simulation of pauses feeds single blocks, so it never saw either.
- Counting the entries of the previous process as released looks right. But after a power loss they can be a batch from before the outage,
  which would raise the rate.
- Two kinds of failure came from the test: gaps that a power loss left in the ledger copy, which it did not repair, and own entries that gave
  the two runs different drains.

## Leak figures

A stall's outage now lasts until the member takes part again, so the simulations of [count-leak.md](count-leak.md) were repeated with
`-leak-trials 2000 -leak-seed 1000`. These are the discriminant's worst AUCs at 0.1 entries a second, good to about 0.01.

| Case | Before | After |
| --- | --- | --- |
| One 10-minute outage | 0.58 | 0.58 |
| Ten of them | 0.72 | 0.72 |
| 60 s cut | 0.60 | 0.61 |
| 20 s cut | 0.72 | 0.72 |
| Pause of 60 s, of 600 s | 0.60, 0.63 | 0.60, 0.63 |
| Spoiled tables for 60 s, for 600 s | 0.90, 0.94 | 0.90, 0.94 |

## The outbox's disk and the traffic

One goroutine stored blocks and ran the writer. A blocked outbox call stopped the chain after 64 blocks, and the member's traffic changed:
443 recorded events against 391 in `TestBlockedOutboxDiskDoesNotChangeTraffic`. Removing the fsync would have left the
reads and writes. Blocks are now stored and scanned by a loop that only signals the writer's loop, and that starts before the outbox is open.

## Review

A model that had written none of this code reviewed it at 20a652e. It found no lost or duplicated entry, no data race and no traffic that
depends on the outbox. A new test fails each disk call of an idle outbox's rewrite and append in turn, and then cuts the power.
It found three faults in the pacing, reproduced each in a test, and wrote the fixes, which [another model](member-disk.md#review) then reviewed.

| Finding | Before | Fix |
| --- | --- | --- |
| **A short power loss was paced like a long outage again.** Only a submission syncs the log, so a member that was sending an earlier batch lost its presence | With 50 unsynced and 6 missed blocks, 61 of 80 entries were pending after 10 rounds instead of 0 | A block that holds one of the member's entries proves its presence. This needs no fsync |
| **After a failed write the state was not logged until the next submission.** Unlogged progress kept the outbox from counting as idle, so it was never rewritten | A later kill counted every block since the failure as missed | A read-only log without pending entries is rewritten |
| **Leak.** A process that is down during a pause has its backlog in its clients, and sent it unpaced | AUC 0.92, against 0.72 for the documented 20 s cut | See below |

The discriminant's worst AUC at 0.1 entries a second, from `-run ReportPause -leak-trials 2000 -leak-seed 1000`:

| Pause | Defence | 0 missed blocks | 3 | 8 | 15 | 29 | 60 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 60 s | As before | 0.60 | 0.65 | 0.70 | 0.73 | 0.75 | 0.59 |
|  | An empty queue ends no stall while the member is absent | 0.60 | 0.65 | 0.62 | 0.63 | 0.61 | 0.59 |
|  | **And entries of the 30 rounds after a restart join the drain** | 0.58 | 0.66 | 0.62 | 0.63 | 0.61 | 0.59 |
| 600 s | As before | 0.84 | 0.89 | 0.90 | 0.92 | 0.92 | 0.63 |
|  | The first change | 0.84 | 0.89 | 0.59 | 0.58 | 0.58 | 0.58 |
|  | **Both** | 0.72 | 0.78 | 0.59 | 0.58 | 0.58 | 0.58 |

The first change alone gains little, since a dishonest group chooses when the pause ends. Both apply only to ledgers with decoys.
In the tests, 40 entries of a 60-round pause leave within 120 rounds when paced, and within 70 in the drain.
`TestRestartPreservesPacing` is unchanged and passes 3,000 histories.

The tests that the redesign touched:

| Test | As strict as before? |
| --- | --- |
| The two drain restart tests | No: they stopped checking that the drain follows from the chain alone. They now also restart without an outbox. "A restart releases nothing" became "nothing more than without it", which fits a stored backlog |
| `TestRecoveryOfAnIdleOutboxSurvivesPowerLoss` | No: it lost its upper bound, and has one again. A new member's recovery is now compared exactly after ten power losses |
| `TestOnlyLargeLedgerHasDecoys` | Unchanged, but "no disk use" held only because it certifies no block. It now also requires two calls per block and one descriptor, with or without decoys |
| `TestLostBlocksDoNotLengthenOutage` | Yes: unchanged, and it fails if the pacer starts from the store's tip. It loses no outbox write, so it missed the first finding |
| `traffic_test.go` | Yes: the same traffic, seeds and limits |
| The simulator's attempt window mutation | Yes: one edit now reaches both callers, and seed 1 detects it |

## What remains

- A process that is down for a whole 10-minute pause and misses fewer than 4 blocks still gives 0.78.
- A member that saved no entry in the 30 s before a power loss can be paced after a short one. A periodic fsync on every member would avoid that, and was not built.
- The log grew for as long as an entry stayed pending. [A later review](member-disk.md#review) bounded it.
- Decoys that queued during a pause are not stored.
