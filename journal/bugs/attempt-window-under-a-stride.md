# An overloaded ledger certified blocks without entries

**Found by** the emulated overload scenarios. A design review suspected the attempt window.

**Symptom.** We traced the blocks of real processes behind links or processors at 60% of their need, on a machine that other work kept busy. With slow links, the
traced members saved no entry for the whole minute, with 12 members and with 300. With 300, most even rounds had a block with nearly all members, 3 to 6 s late.

**Causes and fixes.**

| Cause | Fix | Test |
| --- | --- | --- |
| The attempt window had three rounds, which is one used round under a stride. A block later than 2 s stopped all attempts | After a block with a stride, it has three used rounds | `TestMemberAttemptsWhileBlocksOfAStrideAreLate` |
| If the window reopened before the blocks of the rounds beyond it had arrived, one round carried all their entries. Two traces had an overflow at such a point | Those entries wait for the blocks, which count as bad | `TestEntriesOfSkippedRoundsDoNotLeaveTogether` |
| In the simulator, replicas demoted each slow aggregator after three rounds, which voided the rounds in progress | While both other groups' heartbeats are queued, only a damaged table or twelve rounds without a block demote | `TestOnlyCongestionOfBothOtherGroupsPostponesADemotion` |

The barrier after a start or an absence must cover the longer window (`TestRestartedMemberWaitsForTheLongWindow`), and so must the wait for an overlapping process.
A process that has skipped blocks lacks the headers that would show a stride. An odd round without one proves that none is in force, since aggregators
now drop any other such round (`TestOneGroupVoidsARoundThatItsStrideLeavesOut`). Servers must therefore be upgraded before members, as the changelog says.

We first tried a window of eight rounds. In its last round members do not know the allowance, and the entries that they left over raised later rounds' load:
four colluders reached an AUC of 0.563 ± 0.034 under repeated pauses, against 0.512 ± 0.011 with six rounds.

With the fixes, one run of 300 members on slow links saved about 55 entries per block, which is the offered load, from 20 s into the fault. The median latency was 3.3 s, and the p99 104 s.

**Cost.** Under a stride, a start or an absence delays attempts by up to four more rounds. A congested ledger replaces a useless aggregator later.

**Still open** (`TestKnownIssueOverloadExceedsRecoveryTargets`). Blocks that are over 4 s late still stop attempts, and the p99 target of 6 s is missed.
On slow links, 2 of 12 seeds have a gap above 8 s, where 7 had. The longest fell from 11.4 to 9.6 s. These further changes did not close the rest:
a failure timeout of 4 s under congestion, overlapping even rounds in the aggregators, not resending values to replicas that have voted, and
using even rounds as soon as a header has a stride.
