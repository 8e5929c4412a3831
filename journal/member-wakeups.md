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

## Not built

| Option | Why not |
| --- | --- |
| Release the processor between the writes of a flush, or spin for less than 0.3 ms | The next write would depend on the load again ([wire-leak.md](wire-leak.md)) |
| Readiness notifications instead of polls | So would the time of an ACK |
| Suspend the collector only when a collection is near | Catch-up can allocate any amount during the flush |
| Fewer polls between a block and the next write | About 8 fewer wake-ups a second, and an unexpected frame waits up to 240 ms |
