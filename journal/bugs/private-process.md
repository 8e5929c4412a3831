# A busy member missed rounds on an overloaded host

## How it showed

The long wire test told busy members from idle ones on a loaded machine. An independent tester of privacy then gave each of two members one
core with 12 busy loops, and served batches and searches from one of them. That one missed up to half of its rounds, and the idle one none.

## Cause

Both halves were one process. The gate stops private work only when it asks, so the send path waited for the Go scheduler, for a
collection of the outbox's heap, and for threads whose share of the core the private half had used up.

## Fix

On Linux, `meridian member` keeps the public half and starts itself again for the private half and the API.
[Architecture](../../docs/architecture.md#the-two-halves-of-a-member) lists what they share.

- **The public process owns the ledger copy**, because catch-up and repair follow its state. The private one reads the files, and learns
  their extent from snapshots. A snapshot precedes each removal, so a slow reader finds a block pruned and not damaged.
- **There are no requests.** A call per read or per offer would make the public process's work follow the load, and a pipe would fill when the
  reader is slow. Snapshots go through a triple buffer in shared memory.
- **The snapshots hold the inputs of the freshness check, not its result.** The private process runs the same code on the same clock, so a frozen public process
  looks like a frozen send loop did: reads get 503.
- **The mailbox is the same in one process and in two.** One word names the offered buffer and the last taken one. A take adds to it, and
  a replacement swaps it, so a writer that is killed at any instruction leaves it valid.
- **An attempt counts from the take.** A restarted private process cannot know what its predecessor had offered. It withdraws any offer, waits
  for one attempt window, and treats its downtime like that of a node. A frozen one keeps its attempts. The view shows only eight attended rounds, so a longer freeze counts as an absence.
- **The private process dies with its parent.** It holds a lock on the data directory itself, and not on the file `LOCK`. After a kill, the next public process
  therefore starts at once, and only the next private one waits.

We tried `SCHED_IDLE` first. Beside 12 busy loops, the API then did not answer `/v1/health` within 60 s. The private process has `SCHED_BATCH` and a
niceness that is 10 higher instead.

## Test

`TestSendPathDoesNotWaitForThePrivateHalf` freezes the process that holds the outbox, and requires blocks with all members. It failed before.
Three more tests in that file signal either process under load. `TestPrivateProcessAnswersLikeThePublicOne` compares all queries after each tick.
In one run, three members got 77 random signals (SIGKILL, SIGTERM, SIGSTOP) at either process while they accepted 561 records. No entry was saved twice, no
confirmed cancellation arrived, and every record without a cancellation request arrived in order.

The tester's experiment, with swapped roles and 88 rounds per cell, ran once per row on a machine with a load average of 230 to 430. The offset is that of the late part
in its round, and the mean of both members. An undisturbed member has about 12 ms.

| The 12 busy loops are | Version | Missed rounds: busy, idle | Mean offset: busy, idle |
| --- | --- | --- | --- |
| In the node's scheduling group | Before | 22, 0 | 93, 16 ms |
| | After | 0, 0 | 16, 17 ms |
| Each in a group with the node's weight | Before | 36, 2 | 87, 21 ms |
| | After | 1, 0 | **27, 15 ms** |
| Each in a group with 1/68 of that weight | After | 0, 0 | 14, 14 ms |

The groups were the kernel's autogroups. So few rounds cannot show a difference below about 2 ms.

## What remains

The fourth row still leaks. Linux divides a core among groups first, so private work uses up the share of the whole node at any priority. A quota
[acts likewise](control-groups.md). A process cannot leave its service or container, so only two separately deployed services would close
this. The systemd unit now has 100 times the default weight, which the last row imitates. `TestKnownIssueBothProcessesShareAControlGroup` shows the cause.

Other systems keep one process, since their shared memory would be a file that holds attempts.

## Cost

Two nodes ran side by side on a ledger of eight members. Memory counts the shared pages once.

| | Before | After |
| --- | --- | --- |
| Memory when idle | 31 MB | 40 MB |
| Memory with 7,400 queued entries | 39 MB | 49 MB |
| Processor time when idle | 2.4% of a core | 2.9% |
| Ten batches of 1,000 records | 16.6 s | 17.0 s |
| Batches accepted in 200 s, on one core with two busy loops in the node's group and two searches | 17 | 2 |
| The same in 90 s with 12 loops | 3 | 0 |

Each process holds the roster, so a large one costs more memory. On a host that starves the private process, entries wait.
