# The expansion kernel

## Problem

A default submission needs 724 AES key schedules and 926,720 bytes of keystream, and its 32,813 bytes must be hashed.
A replica handles 2,000 of them per round, on the critical path. The first version, on `crypto/aes`, took over 500 us each.

## Method

The machine was a shared virtual machine (AMD EPYC, family 26; Go 1.26.8) with other builds running. The same code
took 33 us in one 100 ms run and 60 us in the next, while a loop of bare AES instructions varied much less. The probable
cause is a busy sibling hardware thread. Comparing means was useless, so the variants were interleaved in 300 trials
of four calls. The tables give the minimum and the median in microseconds. Compare only within one table.

## Roofline

Twelve independent VAESENC chains run the AES rounds of one submission in 23.5 to 25.3 us with 512-bit vectors
(37 to 39 GB/s), and in 47 to 52 us with 256-bit vectors.

## Kernel variants

The baseline computes the key schedules of four seeds per vector (two with AVX2), keeps ten states in registers, reads
and writes each cell once for both seeds, and takes corrections from two tables of 16 sums. Each other row changes one thing.

| Variant | AVX-512 min | median | AVX2 min | median |
| --- | ---: | ---: | ---: | ---: |
| AES limit | 24.7 | 32.7 | 49.5 | 64.7 |
| Baseline: both seeds' round keys in alternate lanes of one vector | 31.8 | 58.5 | 59.9 | 107.3 |
| One broadcast round key per seed | 32.2 | 63.0 | 61.5 | 111.8 |
| A loop over the set control bits instead of the tables | 47.9 | 88.2 | 85.5 | 164.4 |
| No corrections at all (a lower bound) | 30.2 | 49.2 | 57.5 | 94.3 |
| Cell and corrections as the operand of AESENCLAST | 30.6 | 55.8 | 57.1 | 102.3 |
| Rounds fully unrolled | 37.0 | 71.8 | 65.4 | 126.5 |
| Eight states | 30.9 | 61.3 | 57.2 | 113.6 |
| Four states | 38.2 | 75.3 | 73.6 | 151.4 |
| Key schedules of 2 cells at a time instead of 8 | 32.0 | 56.9 | 59.1 | 104.6 |
| Key schedules of 16 cells at a time | 31.5 | 57.5 | 58.2 | 108.1 |
| Round keys and counters misaligned by 8 bytes | 33.4 | 60.2 | 59.0 | 107.3 |

The four-Russians tables gain 16 us; building them, which the table above omits, is 4% of a submission's profile. Two
guesses were wrong: unrolling the rounds lost 5 us, and the number of key schedules in flight hardly matters.

The baseline's machine code spent two LEA instructions on most vector accesses and spilled the addresses. The final
kernel has eight states, the AESENCLAST operand, counters in registers, and one small function per stripe of four
vectors, which has no spills.

| Variant | min | median |
| --- | ---: | ---: |
| AES limit | 23.5 | 27.1 |
| Best variant of the table above | 29.1 | 54.3 |
| One function per stripe, round keys in an aligned, pooled buffer | 30.3 | 51.3 |
| The same, three rounds per loop iteration | 30.4 | 50.8 |
| **The same, round keys on the stack (chosen)** | 30.8 | 51.8 |

These differ by little, and in opposite directions for minimum and median, so the simplest was kept. It reaches 76% of
the AES limit at the minimum, and 52% at the median on this busy machine. The AVX2 kernel reaches 84% at the minimum.

Keeping a cell in registers across a batch was not built. The table fits the L2 cache, and removing two of the three
loads per vector gained only 1.6 us. Even the plain table, which is 41 MB, takes 6 ms per write.

The two kernels are separate source files because `archsimd` has a distinct type for each vector width. A test
disassembles the AVX2 kernel, since one AVX-512 operation on a 256-bit type would compile and pass every other test on
a CPU with AVX-512. It failed, as it should, when a shift was replaced by a rotation.

## The hash

SHA-256 was expected to be a minor cost. With SHA-NI it took as long as all the AES rounds.

| Hash | One share, min | Whole submission, best 1st percentile of three runs | Allocated per submission |
| --- | ---: | ---: | ---: |
| `crypto/sha256` | 21.7 | 62.4 | 1.3 KB |
| `crypto/sha512` | 42.7 | | |
| `lukechampine.com/blake3` | 9.5 | 63.0 | 97 KB |
| **`github.com/zeebo/blake3` (chosen)** | 11.4 | 55.0 | 1.3 KB |

The worst of the three runs were 75.1, 77.7 and 68.8 us. The library that is fastest alone lost in context, where its
streaming interface allocates. BLAKE3 also cut generation from 65.6 to 52.0 us.

A submission's profile is now 58% kernel, 24% hashing (with the first read of the share from memory), 4% correction
tables and 4% tag.

## The portable kernel

`crypto/aes` cannot rekey a cipher, so each seed costs two allocations of 512 bytes: 741 KB per submission.

| Part or variant | min | median |
| --- | ---: | ---: |
| **Whole kernel (chosen)** | 504 | 926 |
| 724 calls of `aes.NewCipher` | 82 | 325 |
| 724 calls of `cipher.NewCTR` | 133 | 335 |
| The keystream alone | 117 | 218 |
| Corrections from the tables | 25 | 59 |
| Corrections by a loop over the control bits | 71 | 144 |
| Whole kernel with `Block.Encrypt` per block, which halves the allocations | 587 | 1,269 |

Reusing the library's cipher state would need `unsafe` access to its private layout, and was rejected. A fixed-key
generator is discussed in [construction.md](construction.md).

One replica's round of 2,000 submissions on four cores, five runs each:

| Kernel | GOGC | Wall time, ms | CPU time, ms |
| --- | ---: | ---: | ---: |
| AVX-512 | 100 | 47 to 67 | 164 to 245 |
| portable | 25 | 642 to 874 | 2,323 to 2,451 |
| portable | 100 | 445 to 489 | 1,629 to 1,762 |
| portable | 400 | 386 to 460 | 1,423 to 1,732 |

So the portable kernel keeps up with 6,000 members on four-core replicas, but adds about 0.4 s to each round.

## Inside the benchmark

A share took 50 us in the microbenchmark and 88 us in a profile of `meridian bench` on the same machine. Of those, the
keystream was 50%, hashing 22%, key schedules 9%, the tag 4% and the correction tables 3%. These are nearly the
microbenchmark's proportions, and the microbenchmark itself has medians of 81 to 86 us while the machine is saturated. So every
part slows down alike, most probably because of a busy sibling thread. The virtual machine has no hardware counters to confirm it.

| Change | Result |
| --- | --- |
| 2 accumulators and batches of 64, against 8 and 16 | 85 us against 88 us, one run each. The tables' cache misses are not the cause |
| All control bytes zero, so that the corrections stay in the L1 cache (a bound) | Kernel median 45 us against 50 us |
| `lukechampine.com/blake3` 1.5.2 with a reused hasher | 0.8 us less for the two long inputs, and 0.6 us more for the three short ones |
| Round keys in registers | 46 to 49 us against 49 to 50 us. Go uses only 15 registers for AES and spills the others |
| Rounds unrolled, round keys in an array | No gain at the median, and 6 us lost at the minimum: the loads are hoisted and spilled |
| **Rounds unrolled, round keys in a slice (f000134)** | 42 us against 49 to 50 us, and 39 against 42 us under less load |
| The same with aligned round keys | 1 us less; not worth a second buffer |

The slice's bounds checks keep each load next to its round. With AVX2 on the idle machine A, a share takes 85 to 87 us against
87 to 91 us. In `meridian bench` the gain is within the noise. Three alternate runs on the busy machine B had 1.31 to 1.47 cores in
`Accumulator.Add` against 1.27 to 1.64, and 3.76 to 3.85 server cores against 3.42 to 3.78.
