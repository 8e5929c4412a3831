# Rounds that resumed late

**Found by** the simulator's seeds and fixed scenarios.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Removing all workers of a group voided two rounds | Replicas sent the change's block and closed the link at once, which discarded it. The removed workers' members learned of the change only by catch-up | The link stays open for a second | `TestRemovingAllWorkersVoidsAtMostOneRound` |
| Seed 20851 resumed after 5.18 s | A change without a table was signed at the report deadline, after the next round's early parts, and so voided that round too | It is signed at the void verdict, and only for a used round | `TestChangeWithoutATableFollowsTheVoidVerdict` |

Neither fix has a cost. `TestSeedsThatFailedEarlier` runs seeds 20851 and 21094, although later changes have altered their timing. The cause of the second stays unknown.

## Still open: long paths

In `TestKnownIssueRoundsResumeLateOnLongPaths`, all machines lose power, one group loses its disks, and a replica of each group stays down. Over its 40 phases, rounds resume after 4.4 to 5.7 s.

We first blamed the replicas' start-up recovery. In the traced phase their query ends after 2.3 s, and the members take longer:

| Seconds after the start | Event |
| --- | --- |
| 1.0 | Servers begin to welcome members |
| 2.1 | Two of three members get their first welcome. A member waits 0.5 s after its start, and then dials once a round |
| 2.8 | Their first submission, which is a probe |
| 3.8 | Their first shares |
| 4.9 | The candidate |
| 5.3 | The block |

The dial schedule hides the size of the outbox, and the probe detects a second process with the same key, so neither was shortened.

Without the lost disks, the first 20 phases take longer: 5.4 to 6.4 s. Only a lost disk starts the view changes of recovery before a candidate exists.
Starting them at every restart was [tried earlier](../simulation.md#the-tail-of-resumption), and could at best reach the first figures.

## Still open: low participation after distant members return

One emulated run stayed below full participation for five minutes. The load scenario "far members return over lossy paths" now cuts off a third of the
members for 60 s, at a round trip of 250 ms with 0.5% loss. It recovers, as do the load seeds with that fault.

One run of the emulated scenario `far-members-cut` on real processes did not. After the return, blocks became 2 to 6 s late and a stride began. Participation took 30 to 70 s to reach
300 again, and both times the end of the stride lowered it to 200 or less within a few rounds. We stopped the run 200 s after the fault. Other work had raised the machine's load average
from 50 to 200 meanwhile, so this may be a plain overload. It needs an idle machine.

[Smaller runs](returning-members.md) regained full participation, and showed a slow catch-up instead.
