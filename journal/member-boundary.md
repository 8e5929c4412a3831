# The boundary between a member's halves

## Problem

The privacy argument is that nothing observable depends on the outbox. Only comments enforced it, and two were false: health and
the writer's loop took the mutex of the send path. Private code also had 33 hand-placed pauses, and each new loop could omit one.

## Packages and locks

`public`, `private` and `mailbox` are packages, and a test checks their transitive imports. Every event of the public half ends by
publishing an immutable snapshot. Another test reads health, freshness and the view while it holds all public mutexes.

## Keeping private work out of the send window

| Option | Result |
| --- | --- |
| A second process that is stopped by a signal | Complete, but needs a protocol for the store, the view and health. Not built |
| Occupy every Go processor with a goroutine in a raw system call | Would also stop libraries. But it stops the public half's own connections, possibly while they hold its mutex. Not built |
| Private threads with `SCHED_IDLE` | A collection would wait for such a thread. Not built |
| The gate in the private half's resources: directory, listener and loop wake-ups | Chosen |

The first three were rejected by argument, not measured. The gate is per process, like the scheduler, so nothing has to be passed to
private code, and code that does I/O cannot omit it. A computation of over a millisecond without I/O must still iterate with
`gate.All`. Go offers no hook for that, and only the wire test would notice an omission.

## A second node with the same key

Workers prefer the process that submitted first. A new process starts with a probe: otherwise its first share can arrive before the
older process's share of that round, and win. It stands down only if two groups report it, so one group can cause an alarm and no
silence. It resumes an attempt window and four rounds after the last report, when the other process's attempts are resolved.

## What the two processes share

| What they share | Writer | Code |
| --- | --- | --- |
| The round's attempts. One atomic word decides whether they are sent or withdrawn | Private | `member/mailbox/slot.go` |
| The height up to which blocks may be pruned | Private | `member/split.go` |
| Snapshots of the public state. They hold times, so those of a frozen process confirm no read | Public | `member/public/snapshot.go`, `follower.go` |
| Among [several machines](../docs/machines.md), queues of datagrams, which the link sends at its own instants | Both | `member/machines/queue.go` |
| The pauses of the gate, and a signal for each change | Public | `daemon/gate.go`, `ipc` |
| The API tokens and the TLS certificate that are in effect | Public at the start, then private | `daemon/shared_secrets_linux.go` |
| The files of the ledger copy. The private process keeps their entry index | Public | `storage/store/follower.go` |

All but the files are in shared memory. A restarted private process gets the settings and keys that the node read at its start,
inherits the listening socket of the API, and passes a new [start-up barrier](../docs/protocol.md#start-up-barrier).

Each part of the writer has one job. `intake` accepts submissions, `sender` packs them, makes attempts and follows the chain, `decider` cancels,
fails or resumes those that must not be sent yet, and `lister` lists them. Only `tracker` answers what became of a submission.
