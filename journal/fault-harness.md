# The fault harness and its checker

## Problem

The simulator shares its authors' assumptions and replaces sockets, processes and the HTTP API. We needed a
check of what clients of real processes see. A model that wrote no product code wrote the checker from the
documents, and committed it before reading the server, member or writer source.

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| Checker | A general linearizability search, or direct rules | Rules. The ledger is the total order, so there is nothing to search for, and only times of one node are compared |
| Network faults | Namespaces with netem, or TCP proxies | Proxies. The test kernel lacks netem, and namespaces need privileges. Loss is modelled as retransmission delay and resets, so the kernel's own timeouts are not exercised |
| Disk and clock faults | Mounts, or an overlay build | Overlay: five patched lines and no privileges. It does not drop unsynced pages; that needs real power loss |
| Lost outbox | Exempt the member, or declare each loss | Each loss is an event, and exempts only the requests that overlap it. A client repeats an unknown request, which would mask a loss, so `unknown` without such an event is itself a violation |
| Authors | Zipf 1.0, or weights 1/(rank + 3) | The latter. With 12 members Zipf gives the busiest 12.9 entries a second, above the allowance of 8 |

A block from the API omits header fields, so a client cannot recompute its hash. The checker binds contents
to the signed hash through sampled receipts and checkpoints, and compares all copies of every block.

## Results

Each cluster had 12 API members, 4 cover members, a stand-alone worker per group, production parameters
and 40 entries a second. The machine had 32 cores and a load average of 13 to 142. Four clusters used 6.5 cores.

| Seed | Replicas per group | Faults | Simultaneous, at most | Entries | Blocks | Void rounds | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 101 | 3 | 255 | 4 | 12,301 | 298 | 132 | 0 |
| 102 | 3 | 255 | 4 | 12,246 | 314 | 118 | **2 retracted** |
| 103 | 3 | 255 | 4 | 12,240 | 319 | 84 | 0 |
| 104 | 3 | 255 | 4 | 11,315 | 400 | 93 | 0 |
| 102, after the fix | 3 | 255 | 4 | 12,135 | 316 | 127 | 0 |
| 105, after the fix | 5 | 200 | 6 | 8,645 | 218 | 135 | 0 |

**The defect.** A member whose fsync was failing reported two entries `saved`, restarted, and reported them
`submitted` for one poll. Their progress was not in the outbox log, and the API answered before the first
lookup of pending entries in the ledger copy. `Writer.GetStatus` now does that lookup first. The window is too
short for a repeated seed to prove the fix; `TestSavedIsNotRetractedBeforeFirstAdvance` fails without it.

**A wrong guess.** Three gaps of 14 to 17 s between blocks each included a kill of all replicas, which suggested slow
start-up recovery. In two, the logs show the replicas down until at most 3 s before the next block. The third began
with a one-way partition of a group that lasted 12.8 s. Fault events now carry their duration.

**Backlog.** The busiest member offers 6.7 entries a second, so a quarter of void rounds leaves it about 800 behind.
They drained at the full allowance of 8 a round, within 99 to 128 s of the last fault. One member with an old disk
took 212 s, which is consistent with the documented pacing after 30 missed blocks.

## Causes of a failover

The proxies declare the intervals in which a member was undisturbed: it was not paused, and none of its connections opened, closed, was
impaired, or left an upload unanswered for 85% of a round. In such an interval a failover is a violation, unless one of the member's eight
previous submissions was not accepted, or a server has changed its ejections in the last two rounds. `undisturbed_round_count` counts the rounds that had to be exact. Rounds under 1 s are too short for this observation. `test/wire` checks the packets themselves.

## Exemptions and vacuous passes

A list may lack only what a lost outbox alone identified. An outbox may also lack saved records while its archive is closed, or while it is cut off after a lost disk.
A closed archive needs a fault of that node, and the last list may have neither omission.

A disk fault exempts a member from `failure` only if it starts during the fault. An exemption lasts until the node's first start after the fault.

A case of `unheld` is a backlog whose release at full speed would violate it. If void rounds leave the release rule's test without cases, it adds a cluster with rounds
twice as long, up to 1 s, and then fails. A violation in any of its clusters fails it.
Its rounds last 125 ms, or longer if fewer than six processors are available beside other load.
