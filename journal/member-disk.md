# A member's traffic and its disk

## Why a configuration change voided rounds

**Problem.** In [the third promise check](promise-check.md#the-third-run) a change voided 3 rounds, with 498 members to a 4-core machine.
The guess was that members waited for the fsync of its block. That was wrong as stated: a member adopts a change in memory, before the write.

**Method.** `meridian dev --members 2 --swarm-members 5998` on one 32-core machine that other work kept 80 to 100% busy. Each run submitted up to
four changes, 9 s apart, which alternately resized the frames and admitted a member. The table counts void rounds after the first change,
and the changes that a later block followed. The load differed between runs. The original run's logs were not available, so we infer that it had the same causes.

| Shared result of `Apply` | fsync of the change | Void rounds | Changes |
| --- | --- | --- | --- |
| No (the original code) | All at once | 43 | 3 |
| No (the original code) | None | 47 | 2 |
| No | 4 at a time per process | 37 | 1 |
| Yes | All at once | 24; 34 | 4; 3 |
| Yes | None | 0 | 4 |
| **Yes** | **4 at a time per process** | **0; 2** (at most 1 per change) | 4; 4 |

There are two causes. Either suffices, and both need many members in one process:

- `Configuration.Apply` takes 5.8 ms and allocates 1 MB at 6,000 members. For 498 members that is 2.9 core-seconds within one round, and each then keeps
  its own roster. Equal calls now share one result. A member with its own process still pays the 5.8 ms, or 72 ms at 60,000 members.
- Up to 5,875 threads were blocked on the disk at once, for about 10 s. A process now runs four ledger syncs at a time. Dropping the fsync works
  too, but it is there to shorten the recovery from a power loss of most members.

The block after a change still had as few as 3,720 participants on this busy machine. The run on separate machines was not repeated here.

## Where traffic did wait for the disk

The outbox determines the disk's latency and free space, so each of these could show its activity:

| Before | Now |
| --- | --- |
| A hanging write stopped the chain after 64 blocks, and catch-up, which large changes need, at once | Blocks wait in a queue of 32 MiB. Beyond that they are verified, dropped and fetched again later |
| A hanging ledger fsync stopped attempts after 3 rounds | The writer reads the queue's summaries on its own goroutine |
| A repair synced on the catch-up connection | The ledger loop does it |
| The send loop wrote alarms to the log, which may be on that disk | The writer's loop logs them |
| A failed write ended the process, and a failed fsync truncated the ledger copy | The write is retried, and nothing is truncated. Checksums and the scan find what the kernel loses |
| An outbox or inbox that could not be opened ended the process | Cover traffic continues, the API answers 503, and the node retries |

`TestTrafficIsIndependentOfTheDisk` compares every dial and frame of a healthy member with those under four disk faults, over 125 blocks and two changes.

Two options were rejected without being built. An unbounded queue ends in an exit for lack of memory. Back pressure on catch-up makes its requests
follow the disk. The cost of the choice is that a disk slower than bulk catch-up makes the member download blocks twice.

On the saturated machine, a day of catch-up took 59.7 and 58.6 s with 33 MB of memory. The original code, run between those two, took 55.4 s with 31 MB.

## Review

A model that had written none of this code reviewed it at d2b1593, together with the fixes of [pacing-state.md](pacing-state.md#review) and the decoy
parameter. It found no lost or repeated entry, no deadlock and no data race. Besides the packages' tests, the race detector ran both loops, concurrent
submissions, a queue of a few blocks and a disk that failed 90% of its calls. Each finding was reproduced in a test. [The fourth promise check](promise-check.md) reviewed the fixes.

| Finding | Fix | Test |
| --- | --- | --- |
| While a verified change waited for the disk, records were sealed with the previous roster, for up to 10 minutes | Sealing uses the verified configuration | `TestRecordIsSealedWithAVerifiedRosterThatIsNotStoredYet` |
| A process that resumed after an hour took its old reports as proof of a pause, and could seal with the old roster | A report counts for 6 rounds from its send time | `TestResumedProcessMayLackBlocks` |
| An error in a derived file skipped the fsync of a change, and ended the flush | Both continue once the block is written | `TestFailedOffsetPageDelaysNeitherBlocksNorTheSyncOfAChange` |
| `Apply` returned its cached result for an invalid change whose count differed by 2^32, which the hash omits. Only JSON can express one | The parameters are compared too | `TestOnlyEqualCallsOfApplyShareTheirResult` |
| With one pending entry the outbox had 8 MB after 50,000 blocks | It is compacted once per MiB of progress, which now includes that of earlier processes. A failed rewrite waits for as much again | `TestPendingEntryLogsPresenceInBoundedSpace` |

The tests that these changes touched:

| Test | As strict as before? |
| --- | --- |
| The simulator, the lockstep clusters, `FuzzFrame` and two member tests | No: `Process` had lost its error, so a failure to store or scan on a healthy disk went unreported. They check it again |
| `TestOnlyBacklogsOfLongOutagesArePaced` | Violations still fail it. Since 4eb7ba9 a run without a case for a pacing rule is skipped, even if no block was late. That commit was later reverted. The test then passed on 32 cores; of ten runs on two cores, one passed and nine were skipped for void rounds |
| `test/operations` | The same assertions. Its ledger comes from `genesis create`, so its workload now includes decoys |
| The other fault and leak tests | Yes: `DevelopmentParameters` has the former threshold. The genesis hash changed, so a simulator seed need not repeat its former trace |

`genesis create` enables decoys, and `TestEveryKindOfChange` shows that a change keeps the threshold. A roster of N has 5N/(N+5) active sources
instead of 5, and the AUC had been measured only for 1,000 members. The discriminant's worst AUC for one 10-minute cut at 0.1 entries a second,
in 2,000 trials from seed 1000, with the other traffic of a large ledger:

| Members | 4 | 12 | 50 | 200 | 1,000 |
| --- | --- | --- | --- | --- | --- |
| Decoys per round | 1.11 | 1.74 | 2.30 | 2.45 | 2.47 |
| AUC | 0.64 | 0.60 | 0.58 | 0.58 | 0.58 |

Two limits follow from reading the code, and were neither reproduced nor fixed:

- Ledger time stops while a machine is suspended. After it resumes, the node could seal with its old roster until it had reached the servers. The wall clock now adds that time.
- If only the index directory is unwritable while blocks are stored, the index keeps 40 bytes per entry in memory until it is writable. The error is logged.
