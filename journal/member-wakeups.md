# A member's wake-ups

## Problem

A member process with the table of a large roster took 2.2% of a core, against a target of 2%. In a profile, trial decryption had 29%,
the Go scheduler 24%, its monitor thread 12%, the polls' own code 7%, and the spinning before writes 4%.

Each of the six connections slept on its own runtime timer. Such a timer wakes the thread in `epoll_wait`, often twice, because that
call counts whole milliseconds. It also wakes the monitor thread, and the goroutines that become runnable wake a second processor.

## Choice

One goroutine polls all waiting sockets, and wakes a reader only if it has input. It waits for a timerfd in Go's network poller, so
a poll without input is one context switch. The instants of the polls and of all writes are unchanged.
The send gate also leaves an unset memory limit alone, which halves its eight stops of the world per round.

Two old and three new members ran side by side in `meridian dev --members 6 --swarm-members 698`, for two intervals of 15 s on an overloaded machine with AVX-512.
The two changes were measured only together.

| | % of a core | Context switches a second |
| --- | --- | --- |
| Before | 2.03 to 2.21 | 289 to 327 |
| After | 1.84 to 1.91 | 237 to 268 |

The scheduler's share fell to 13%. We had expected twice the gain, but the monitor thread kept 10%. After an ordinary system call or a stop of the
world it wakes up to 60 times while a processor is held, which happens in both flushes and in the trial decryption.

**The target is still missed with AVX2.** On a quiet EPYC machine of family 25, three alternating runs of 12 s gave means of 2.12, 2.16 and 2.26% at 3dc877f,
against 1.98, 2.02 and 2.66% at 1436264. That shows no gain over the release. We did not trace which of the changes between them take it back.

## The monitor thread

At the world load, the public process took 10.7 ms a round with 168 context switches. Arithmetic was a sixth of that. After a sleep every cache is cold, so even an accessor showed in the profile.

Half of the switches were the monitor thread's. It sleeps while all processors are idle, until the next runtime timer, an ordinary system call or a stop of the world. It then wakes every 70 µs while any
processor is held, and a flush holds one for a whole send window. So a flush must have none of the three:

| Change | What it removes |
| --- | --- |
| Timer | The send loop waits for a timerfd, which is also more precise. Nothing preempts a reader while the monitor sleeps, so a reader passes through the network poller after four reads |
| System calls | `TCP_INFO`, `SIOCOUTQ` and the event's write are raw calls. The public process had also polled that event, so it woke at its own signal, and again when the private process consumed it |
| Polls | An idle connection was polled at the reply delay, 29 ms in short rounds, only to notice the next write. The flush now moves the poll. Idle polls are 78 ms apart, and those that await a frame 19 ms instead of 9.7. Rounds below 466 ms keep shorter intervals |

Two members of each variant ran side by side in `meridian dev` with 100 others, on three busy EPYC cores with AVX-512. The ranges are of three intervals of 8 s, in % of a core.

| Variant | World: public; both processes | Compact: public; both | Switches a second, public, world |
| --- | --- | --- | --- |
| Before | 2.43 to 2.72; 4.32 to 4.43 | 1.12 to 1.19; 1.66 to 1.74 | 342 to 372 |
| Only the timer | 2.31 to 2.54 | 1.12 to 1.18 | 321 to 327 |
| Only the system calls | 2.31 to 2.45 | 1.07 to 1.14 | 298 to 301 |
| Only the polls | 1.98 to 2.10 | 1.03 to 1.08 | 289 to 322 |
| **All three** | **1.66 to 1.80; 3.46 to 3.48** | **0.74 to 0.78; 1.24 to 1.28** | 167 to 183 |
| Also `GOMAXPROCS=1` | 1.36 to 1.45; 2.98 to 3.03 | 0.66 to 0.68; 1.07 to 1.11 | 97 to 105 |

The timer and the system calls gain little apart, because either cause alone wakes the monitor. When the host was quieter, both processes took 3.2% before and 2.4 to 2.5% after at the world load.
With AVX2 and 6,000 members on a saturated machine, the least busy member took 1.50, 1.50 and 1.60% at the Compact load, against 2.10, 1.85 and 1.85%. With 1,500 members
at 200 entries a second it took 4.33, 4.13 and 4.20%, against 5.33, 4.73 and 4.73%, so the aim of 3% is missed there.
By construction, a block is read 5 ms later on average. The short wire test passed, with an AUC of 0.504 [0.473, 0.532] per round. The long one was not repeated.

## The limit at the world load

Milliseconds a round on the quieter host, from profiles. The limits are estimates from the kernels' benchmarks with warm caches, and 20 µs for a wake-up.

| Work | Now | Limit |
| --- | ---: | ---: |
| X25519 of 320 entries | 2.9 | 2.9; 1.6 with IFMA |
| The rest of the private process: reading the block twice, hashes, index, collector, wake-ups | 2.8 | 0.6 |
| Scheduler, monitor thread and polls | 2.0 | 0.5 for 25 wake-ups |
| Spinning and sleeping between six writes | 0.6 | 0.6, since it hides the load |
| TLS, TCP and copies of 560 KB | 0.7 | 0.3 |
| Decryption, entry IDs, certificate | 0.4 | 0.35 |
| DPF and count proof | 0.4 | 0.25 |
| Storing the block, and scanning four | 0.6 | 0.3 |
| Snapshots | 0.6 | 0.1 |
| Other | 1.1 | 0 |
| **Total** | **12.1** | **5.9** |

A member of the benchmark takes 1.6 ms a round with AVX-512 and 2.1 ms with AVX2, so 6,000 need 12 to 13 cores with AVX2, and the target of 14 with the servers is missed. Its profile is flat: socket writes 8%, entry IDs
and tree 8%, count proof 8%, copies 6%, certificate 5%, DPF 5%. Looking up rotation markers in a set, and decoding session keys by hand, removed 1.8 and 0.7% of that profile, which is below the spread of runs.

## Not built

| Option | Why not |
| --- | --- |
| Release the processor between the writes of a flush, or spin for less than 0.3 ms | The next write would depend on the load again ([wire-leak.md](wire-leak.md)) |
| Readiness notifications instead of polls | So would the time of an ACK |
| Suspend the collector only when a collection is near | Catch-up can allocate any amount during the flush |
| Idle polls 240 ms apart | An unexpected frame, such as new session keys, would wait that long |
| One processor for the public process | It gains 0.3% of a core. But a send could wait for the verification of a block, whose duration follows the load, and a server chooses when that starts |
| One processor for the private process | It gains up to 0.2%, and the writer would wait for the scan of a block |
| The SHA instructions of two messages interleaved, without AVX-512; built in the commit "Hash two messages at once with the SHA instructions" | 160 entries took 86 to 97 µs instead of 134 on an idle core. With all 32 threads busy, both took 136 to 147 µs: the core's other thread already fills the waits |
| A timer slack of 1 ms in the public process | It gained 0.2 to 0.4% before the timerfd, and makes the send instants follow other timers |
