# What a member's packets show

## Problem

The initial design gave every frame a fixed size, chose a random send instant, and paused private work around it. Nobody had
looked at packets. docs/leakcheck.md describes the experiment. All runs used loopback and 250 ms rounds on a shared
32-core virtual machine, with a load average of 10 to 115. The two long runs themselves used 6.6 and 8.2 cores on average. Noise hides small
leaks, so the figures are lower bounds for a quiet host. Brackets are 95% intervals.

Sizes never differed. Timing did. The AUC per round with `send_window` 0:

| Version | Steady | Batch | One core |
| --- | --- | --- | --- |
| Initial design | 0.514 [0.459, 0.567] | 0.604 [0.567, 0.645] | 0.838 [0.812, 0.865] |
| `ShapedHost`, and a pause margin of 5 ms instead of 2 | 0.489 [0.447, 0.529] | 0.504 [0.458, 0.557] | 0.613 [0.482, 0.728] |
| Also pauses inside the outbox | not run | not run | 0.516 [0.494, 0.540] |

Each cell has 1,152 or 2,304 member-rounds. The first two rows ran at the same time, the third later.

## Causes and changes

The parts of `ShapedHost` were measured only together. The evidence column shows the feature that motivated each.

| Cause | Evidence before | Change |
| --- | --- | --- |
| Timers and writer goroutines run late in a busy process | One core: last send 4.6 ms later | Encrypt first, then spin until 2 ms after the instant and write inline |
| Gaps between the three sends follow the load | Batch: first gap 9 µs longer | Random gaps of 0.25 to 1.25 ms |
| ACKs and windows depend on the reader. Presumably waking an idle process costs more | One core: fastest ACK 2.6 µs earlier, AUC 0.72; window decrease, AUC 0.66 | Suppress wake-ups with `SO_RCVLOWAT`, poll every 9.7 ms, clamp the window |
| A batch derives its keys, and the log is compacted, without a pause | Second row above | Pause before each request |
| Dials and handshakes compete with API work | Code reading | Private work pauses during dials |
| The first dial waits for the outbox to load | Code reading | The public half starts first |
| A writer error ends the process, and only a writer can have one | Code reading | An alarm; cover traffic continues |
| An API read of a damaged block causes a repair request for it | Code reading | Only the cyclic scan reports damage |

By construction, the costs are up to 9.7 ms more until a block is read, [processor time](#processor-time),
and a damaged block that stays unreadable until the scan reaches it. Processes with many members turn shaping off.

Not built: a separate process for the private half. It would remove the shared collector and Go scheduler, but not shared caches.

## First results

Two long runs had 104,448 member-rounds of 48 members each. Every round frame had its configured size. The first run used
`GOGC=100` and `GOMAXPROCS=4`, the second the present defaults of 50 and 2.

| Scenario | First, per round | Second, per round | Second, per 64 rounds | Second, per member |
| --- | --- | --- | --- | --- |
| All | 0.501 [0.498, 0.505] | 0.505 [0.500, 0.511] | 0.532 [0.503, 0.564] | 0.638 [0.566, 0.715] |
| Steady | 0.494 [0.483, 0.504] | 0.491 [0.468, 0.515] | 0.491 | 0.526 |
| Batch | 0.506 [0.495, 0.518] | 0.505 [0.496, 0.514] | 0.508 | 0.500 |
| Collision | 0.516 [0.485, 0.545] | 0.509 [0.494, 0.524] | 0.536 | 0.570 |
| Full outbox | 0.512 [0.496, 0.529] | 0.508 [0.491, 0.526] | 0.536 | 0.525 |
| Restart | 0.515 [0.500, 0.532] | 0.502 [0.492, 0.513] | 0.525 | 0.528 |
| Failover | 0.493 [0.476, 0.510] | 0.498 [0.483, 0.514] | 0.481 | 0.469 |
| Pause | 0.505 [0.493, 0.517] | 0.495 [0.477, 0.513] | 0.492 | 0.483 |
| One core | 0.519 [0.505, 0.534] | 0.538 [0.527, 0.549] | 0.723 [0.679, 0.766] | 0.823 [0.764, 0.888] |

The overall target of 0.52 is met. **One core under heavy load misses it in the second run**, although the test's conservative verdict
passes. [One core](#one-core) has the causes.

Of the second run's 52,224 rounds per class, 40,996 active and 41,074 idle ones had exactly three submissions, three summaries and one
payload. Faults, handshakes and late frames change a round's byte count.

A planted 1 ms delay within the 20 ms window gave 0.550 [0.545, 0.555] over 30,720 member-rounds, where the optimum is 0.549.
Averaged over 64 rounds it gave 0.996, so the window alone protects nothing against an observer who averages.

With `send_window` 0 and 12,288 member-rounds a run:

| Run | Per round | Per 32 rounds | Per member |
| --- | --- | --- | --- |
| First, all | 0.517 [0.506, 0.529] | 0.610 [0.554, 0.663] | 0.764 [0.623, 0.882] |
| First, one core | 0.526 [0.499, 0.555] | 0.649 [0.529, 0.793] | 0.720 [0.510, 0.901] |
| Second, all | 0.502 [0.487, 0.515] | 0.582 [0.540, 0.629] | 0.649 [0.502, 0.764] |
| Second, one core | 0.544 [0.523, 0.564] | 0.783 [0.702, 0.859] | 0.808 [0.705, 0.913] |

A dependence remains. The median send instant moves by less than 2 µs, and the cause was not isolated. Adding Gaussian noise
of 20 µs to the first run's times lowered its three figures only to 0.507, 0.568 and 0.693.

The short test puts 25 processes on two cores that other programs use too. Three runs gave 0.486, 0.553 and 0.563 per round, with
active members 0.7 to 2.1 ms late. Shaping does not help a process that the kernel does not run.

## One core

Quantiles showed two effects that the medians hid.

1. **The active member's first write was sometimes very late.** The 99th percentile of the send offset was 38.6 ms, against 27.5 ms.
   The pause stopped API handlers but not the garbage collection that they had started. A round is now prepared 15 ms before its
   start instead of 5. The public half then waits for a running collection, and disables the collector until the last write. That gave
   28.2 against 27.5 ms. By construction, an entry's mean latency grows by 10 ms.
2. **The idle member's later writes were delayed more often.** The 90th percentile of the second gap was 2.2 ms, against 1.6 ms.
   Presumably the kernel moves other threads to a core that has been idle. The second and third writes are now spread over the rest
   of the send window, and the order of the groups is random. The latest possible write is no later than before.

These runs had 16 pinned members, only this scenario, and 8,448 or 9,216 member-rounds. The cells of a column ran at the same time.
The load average is the range of the readings during the run.

| AUC per round | Load 73 to 142 | 119 to 164 | 20 to 50 | 50 to 87 | 47 to 60 |
| --- | --- | --- | --- | --- | --- |
| Before | 0.540 [0.529, 0.552] | | | | |
| Only the longer lead | | 0.567 [0.557, 0.578] | | | |
| Only the disabled collector | | 0.549 [0.539, 0.561] | | | |
| Both | 0.508 [0.495, 0.520] | | 0.529 [0.519, 0.537] | 0.539 [0.504, 0.576] | 0.520 [0.508, 0.532] |
| Both, and spread writes | | | | 0.532 [0.525, 0.539] | 0.505 [0.496, 0.514] |

Runs of one version differ about as much as versions do, so the evidence for spread writes is weak, and the second column has no
control. In the run with 0.532 the first effect was back (43.4 against 33.8 ms), and only 18% of the rounds had the regular frames.
Presumably a collection outlasts the lead when other programs take most of the core.

Every row but the first includes the sleeping flush of the next section. Two more changes come from code reading and were not measured
separately. Private work pauses around maintenance, which starts dials and closes connections (absent from the first column). At exit,
connections close without waiting for the private half.

One long run on the resulting code (1e23a65) gave 0.495 [0.479, 0.513] for one core and 0.497 [0.494, 0.501] overall;
[a later run](#the-long-form-at-98cd4fc) has every scenario. With `send_window` 0 the writes cannot be spread, and one core
still gave 0.539 [0.524, 0.554], with the second gap as its strongest feature.

Peak resident memory with a roster of 6,000 and 10,000 queued entries was 33,692 KiB while filling and 32,880 KiB after a restart.
Before the changes it was 34,324 and 33,068 KiB.

Not built: pausing the HTTP listener, since a handler already pauses after its first read; and disabling the collector before
private work pauses, which costs memory in proportion to the API load.

## Processor time

The target is 1% of a core with a roster of 6,000 and 40 entries a second. Polling every 9.7 ms cost a member 2.6% in all. Polling only
while a reply is due (12cd4f5) gave 1.5 to 1.8%.

The next figures are from real member processes that ran side by side, with the inbox. The roster had 6,000 members, but at most 14 ran,
in a build without the minimum of participants. Eight of them posted 40 sealed records a second, the worst case for the inbox.
A full cluster can reply later, which costs more polls.

| Version | Load 66, one 32 s interval | Load 50 to 87, three 48 s intervals | Context switches a second |
| --- | --- | --- | --- |
| Before | 1.26% | 1.33, 1.66, 1.36% | 206 to 333 |
| Raw system calls, and the disabled collector | 1.20% | | 135 |
| Also sleeping until 0.3 ms before each write | 1.13% | 1.12, 1.28, 1.14% | 135 to 198 |
| Also spread writes (the present code) | | 1.11, 1.28, 1.13% | 135 to 198 |
| The same with `GOMAXPROCS=1` | | 0.89, 1.02, 0.91% | 78 to 104 |

**The default misses the target.** In a profile of the third row, the inbox had 32% of the samples, the Go scheduler and its monitor
thread 27%, reading and verifying 13%, sending 11% and the collector 8%. An ordinary system call wakes the monitor thread, which then
polls every 20 µs; a raw one does not. Fewer polls after a reply gained nothing (1.07 to 1.08% against 1.04 to 1.10%). The default stays at two
processors, because the scenario with one has the largest leak.

## Failures and wrong guesses

- Trees that split by gain alone learned window sizes, which identify a connection: one interval was [0.280, 0.646]. A split now needs
  agreement across pairs.
- The intervals are too narrow. Eight relabelings of one run gave 0.487 to 0.510 per round and 0.33 to 0.63 per member, and one
  of them excluded 0.5. The verdict therefore uses the coins, not the bootstrap.
- The planted delay took 372 s to detect with 25 members that spun at the same instant on two cores. With 11 members 6 ms apart,
  35 pairs suffice.
- The command once printed "no leak detected" beside an AUC of 0.94, because 36 pairs were too few. That is now "inconclusive".
  On an unmodified node, 200 rounds were inconclusive with 0.606 [0.527, 0.691] and a first gap 107 µs shorter. Another 600 rounds
  gave 0.515 [0.473, 0.565] and no such difference.

## After the changes to polling and fan-out

The long form passed twice: 0.503 [0.498, 0.508] per round at da44937, and 0.494 [0.483, 0.502] at adae07b. The batch scenario alone had 0.503 and 0.523 [0.506, 0.540];
another scenario of that run was as far below 0.5, so we read it as noise. With `send_window` 0, which is not the default,
one-core members reached 0.536 per round and 0.897 per member in the first run.

## The collision scenario at 8dcd3cd

The long test passed, but this scenario had 0.534 [0.512, 0.558]. Alone, five runs gave 0.508, 0.509, 0.518, 0.513 and 0.517, which suggested a regression.
Alternating runs refuted that: f98893d gave 0.502, 0.522 and 0.524, and 749990e gave 0.483, 0.505 and 0.500. All twelve average 0.511, so a small effect is likely in both.
Its feature is not identified. Each of the shorter runs fails the test's requirements on sample size and coverage, and reports no leak.

## The 0.511 is within the estimator's noise

We recorded every feature of 45 trials of the collision scenario, on edd0bbd and on 1436264. The load average was 30 to 320.

| Commit | Member-rounds | AUC of all trials | 15 runs of three trials |
| --- | --- | --- | --- |
| edd0bbd, 48 members | 138,240 | 0.495 | 0.474 to 0.549, mean 0.498, standard deviation 0.018 |
| 1436264, 24 members | 69,120 | 0.493 [0.478, 0.505] | 0.433 to 0.516 |

A classifier should gain from 15 times the data if there is a signal, and this one did not. We also compared each feature within pairs, by its AUC
and three quantiles. The largest of about 150 scores was 2.6 standard errors, for a time that the servers choose.

The twelve earlier runs had the size of the first row's. Their mean thus has a standard error of 0.005, and includes the 0.534 that drew attention to the
scenario. Without it the mean is 0.509, or 1.7 standard errors. The wrong guess was to trust each run's bootstrap interval, which ignores the variance of the fitted model.
A busy host can hide an effect that a quiet one shows, so this does not prove that there is none.

## The long form at 98cd4fc

The long form passed at commit 98cd4fc, with 48 members on 8 cores of a busy machine. It detected no leak with the default settings. These are its scenarios:

| Scenario | The active member | Both members |
| --- | --- | --- |
| Steady | Posts two entries a round on average | |
| Batch | Posts batches of 500, a tenth of them sealed records | |
| Collision | Posts 8 entries a round into a table of 3 × 16 cells | |
| Full outbox | Keeps posting after status 429 | Small `max_queued_entries` |
| Restart | Has a backlog | Are killed and restarted |
| Catch-up | Posts batches | Stay down for at least nine rounds and 16 KiB of entries, and then fetch the gap |
| Long gap | None. In a test of its own, one member's disk stalls for 5 s | Fetch 2,000 blocks |
| Search | Searches its records and outbox continuously | |
| One core | Serves two clients that post batches continuously | Are pinned, with `GOMAXPROCS=1` |
| Failover, pause | Runs one of the workloads above | Lose one or two replicas of a group |

| Scenario | Member-rounds | AUC per round | Per trial | Per member |
| --- | --- | --- | --- | --- |
| **All** | 110,112 | 0.499 [0.495, 0.504] | 0.490 | 0.493 [0.436, 0.556] |
| Steady | 12,072 | 0.510 [0.499, 0.521] | 0.539 | 0.546 [0.460, 0.629] |
| Batch | 12,912 | 0.498 [0.487, 0.509] | 0.506 | 0.540 [0.448, 0.626] |
| Collision | 9,216 | 0.520 [0.486, 0.556] | 0.524 | 0.491 [0.434, 0.559] |
| Full outbox | 6,084 | 0.489 [0.473, 0.506] | 0.500 | 0.459 [0.376, 0.554] |
| Restart | 12,462 | 0.498 [0.483, 0.511] | 0.530 | 0.501 [0.424, 0.577] |
| Catch-up | 5,940 | 0.489 [0.478, 0.500] | 0.421 | 0.448 [0.327, 0.565] |
| Search | 6,332 | 0.478 [0.453, 0.500] | 0.404 | 0.446 [0.326, 0.569] |
| One core | 9,994 | 0.519 [0.494, 0.546] | 0.529 | 0.514 [0.446, 0.585] |
| Failover | 17,072 | 0.500 [0.480, 0.518] | 0.505 | 0.476 [0.406, 0.542] |
| Pause | 18,028 | 0.506 [0.480, 0.532] | 0.498 | 0.541 [0.481, 0.607] |

With `send_window` 0, the activity of members on one core is visible.

| Separate run | Member-rounds | AUC per round | Per trial | Per member |
| --- | --- | --- | --- | --- |
| Planted 1 ms delay (detected) | 30,720 | 0.566 [0.549, 0.586] | 0.854 | 0.840 [0.791, 0.901] |
| `send_window` 0 | 12,288 | 0.474 [0.442, 0.503] | 0.466 | 0.425 [0.312, 0.533] |
| Its one-core members | 3,072 | 0.599 [0.555, 0.646] | 0.752 | 0.777 [0.628, 0.898] |
