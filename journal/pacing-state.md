# The pacing state across restarts

## Problem

Three reviews each found a restart that forgot the pacing or paced wrongly ([promise-check.md](promise-check.md)), and each
got a special case. The cause was that only the recovery interval was stored. A new process guessed the rest, above all that
the member had been present up to the tip of its ledger copy. Catch-up moves that tip whether or not the writer has seen the outage.

`TestRestartPreservesPacing` in `internal/writer` runs a random history of cuts, pauses, spoiled tables, bursts and restarts twice on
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

## What remains

- If the process is down during a pause, its backlog is in its clients. The pacer sees no stall, so unless 30 blocks are missed, entries that
  are posted after its first writable round leave like any batch.
- Decoys that queued during a pause are not stored.
