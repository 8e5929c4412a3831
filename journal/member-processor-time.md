# A member's processor time

## Problem

Every member works in every round, whether it writes or not, and pays for that all year. An idle one took 35 ms a round on a Xeon, or 3.3% of a core, and 23 ms on an EPYC of family 26.
The targets are 1.5% and 60 MB at 160 attempts a second, and 5% and 100 MB at 576. The benchmark's members skip shaping, the second process and trial decryption, so they had shown a tenth of this.

## Method

`meridian dev --members 4 --swarm-members 200`, which has the table of a large roster. The supervisor was stopped, so that nothing polled the API. The time is the sum of
`/proc/PID/task/*/schedstat` over both processes. Profiles are `perf record -e cpu-clock` on a busy EPYC with AVX-512, and include perf's own cost of about a third, mostly on context switches.
With 204 members, each supplies 30 times as many decoys as with 6,000, which adds about 0.8 ms.

## Each change by itself

Milliseconds a round in those profiles, one run each.

| Work | Before | After | Limit, estimated | Change |
| --- | ---: | ---: | ---: | --- |
| X25519 of 160 entries | 8.1 | 2.1 | 0.8 | [Vector lanes](vector-curve-arithmetic.md) |
| Hashes of trial decryption | 3.9 | 0.3 | 0.1 | [The new record format](record-format.md#trial-decryption), by its own benchmark |
| The private process's monitor thread | 2.3 | 0.5 | 0 | A timer slack of 1 ms |
| Publishing snapshots; applying them | 1.6; 0.8 | 0.7; under 0.4 | 0.1 | Memory images instead of CBOR |
| Telling public payloads from random ones | 0.7 | under 0.1 | 0.05 | No branch per byte |
| Reading and hashing a block for the entry index | 0.4 | 0 | 0 | The summary from the snapshot |
| Count proof; certificate | 0.19; 0.14 | 0.10; 0.06 | 0.05; 0.03 | Vector lanes, by their benchmarks |
| Entry IDs and Merkle tree | 0.18 | 0.11 | 0.05 | 16 hashes at once, by its benchmark |
| Decrypting the content | 0.17 | 0.09 | 0.02 | AES-CTR without allocation, in the benchmark's members. Its buffer is now reused too, which halves the garbage and was not timed |

**The monitor thread.** After an ordinary system call, Go's monitor thread wakes every 70 µs for 50 times, if the process stays busy. A thread can change only its own timer slack, but it inherits
one. So the public process sets a slack on the thread that starts the private one. We did not do that for the public process: with a slack, the kernel ends a sleep at another timer's interrupt, so send instants would follow the load.

**Snapshots.** A member publishes about 15 a round, each with cold caches. CBOR needed a list of a hundred fields, which every change of the link state had to follow. An image copies the ranges
without pointers as they are, and follows strings, slices and pointers. Both processes run the same executable, so the layout is the same. We had expected a factor of 20, and got 2.3: what remains is cache misses.

**SHA-256 in lanes** gained less than expected, 1.7 instead of 4. The first version gained 1.4, because the schedule and the rounds each waited for their own results. Alternating them helped. Fusing
them made the compiler spill registers. Without AVX-512, the SHA instructions are faster than eight lanes would be, so that case uses `crypto/sha256`.

**A stall of the runtime** was 30% of the time on the Xeon. With the simd experiment, Go 1.26 restores the 512-bit registers after an asynchronous preemption, and executes no `VZEROUPPER`. `crypto/sha256` mixes
SSE and AVX instructions, and 1 KB then took 114 to 135 µs instead of 0.95, until that instruction. To see it, hash, spin for 100 ms, and hash again. **The EPYC does not show it:** 0.74 to 0.91 µs in all three states.
`ledger.ComputeHash` and each vector kernel now clear the upper bits, which lasts for the thread until its next preemption. No Xeon was available to confirm the gain. Turning asynchronous
preemption off would also cure it, but a long loop could then delay a collection, and with it a send.

## Result

Each figure is the mean of four members over 12 s, on the busy EPYC. The first two rows alternated. Memory is the anonymous memory of both processes, and the executable's 17 MB once.

| Version and load | % of a core | MB | Target |
| --- | --- | --- | --- |
| b02b658, 160 attempts in rounds of 1 s | 2.39, 2.35, 2.31 | 40 to 42 | |
| Now, the same | **1.34, 1.39, 1.53** | 38 to 41 | 1.5%: met in two runs of three; 60 MB |
| Now, 320 attempts in rounds of 555 ms | 3.2, 3.4 | 47 to 51 | 5% and 100 MB |
| Now, 160 attempts in rounds of 278 ms | 4.9, 4.9 | 39 to 44 | The same |

The last two rows are the world load's 576 attempts a second, in a build with higher limits. **The roster has 204 members,** so memory omits the configuration of 6,000 or 10,000, and time includes
the surplus decoys. Neither AVX2 nor a Xeon was measured. While blocks were overdue on an overloaded host, continuous polling raised the second row to 1.8%.

The benchmark's members gained less. With 6,000 on 32 threads with AVX2, before rounds were named and before the buffers were reused, they took 15.0, 15.7 and 16.3 cores instead of 18.7 and 19.0; a third run of b02b658 did not finish.
The servers took 9.4 to 9.8 cores instead of 9.5 to 10.2, and the p99 was 3.4, 3.7 and 23 s instead of 22 and 39 s. That host was noisy. **The targets of 14 cores in all and 1.45 s are missed there.** No function has
more than a tenth of a benchmark member's time. On servers, the DPF is the largest item.

## What stands in the way

Arithmetic is now the smaller part. [A later change](member-wakeups.md#the-monitor-thread) halved what follows. The public process woke about 165 times a round, and a wake-up of an idle virtual processor costs 15 to 100 µs.

| Remaining cost | ms a round | Why it stays |
| --- | ---: | --- |
| About 45 polls | 2.5 | Readiness notifications would let ACKs follow the load. Fewer idle polls would delay the headers that name rounds |
| The monitor thread, about 85 wake-ups | 1.1 | The write of each block restarts it, and a flush holds its processor so that nothing else runs there |
| Spinning before six writes | 1.0 | A timer's error [follows the load](wire-leak.md) |

These are costs per round, so short rounds multiply them. One processor for the public process would save switches, but a slow disk would then delay sends until the monitor thread noticed it.

A share's parts are copied into frames, 0.1 ms. Without the copy, a part could be erased or reused while a blocked connection still refers to it.
