# The count proof

**Problem.** Each group verifies 6,000 range proofs a second on the critical path. A prototype of the commitment to bits of Bootle et al. took 257 us to
prove and 56 us to verify in batches. It was not rerun beside this code. The maintained curve library is 1.5 to 2 times slower than the one that the
project used then ([curve-library.md](curve-library.md)). Figures here are from one core of a shared machine whose speed varies by a factor of 1.5.

**Options.**

| Option | Effect | Result |
| --- | --- | --- |
| Merge the proof's two equations over independent generators | two points instead of four | kept |
| Send both coordinates, and ignore small-order components | parsing takes 4.5 to 5.3 us in all; five decompressions alone take 16 to 24 us. 160 bytes more | kept |
| Link the value with x^2 instead of a second challenge y | one hash less | unsound, see below |
| Share the whole vector commitment B among the groups | 3 products instead of 4 to verify, but about 32 instead of 21 to prove (counted, not built) | rejected |
| 64-bit weights and 128-bit challenges | a quarter fewer additions (counted) | rejected: not worth the margin |
| Bucket method (Pippenger), us a proof, against the library's | 32 proofs: 35 against 29. 64: 29 against 30. 256: 22 against 33. 1,024: 18 against 47 | built and deleted |
| Precompute the proof before the count is known | about 0.4 ms less of a member's wait, and the same processor time (counted) | rejected: nonces could no longer depend on the count, which protects a restored snapshot |
| Field arithmetic on eight vector lanes | perhaps several times faster; `archsimd` has no 52-bit multiplication | not tried: a primitive of our own |

The bucket method wins only on chunks so long that a worker would wait for them, and then spend longer on bisection.

Without y, components along `H_i` in a colluding group's commitment enter the bit equation. Two members can then prove non-bits whose errors cancel in the
sum, which that group can still open.

**Result.** Verification takes 52 to 60 us a proof in chunks of 32 or 64, and 168 to 257 us alone. With 10% invalid proofs it takes 216 to 255 us a
proof in the first round, and 62 to 77 us once the offenders are isolated. Proving takes 430 to 470 us. The first estimates, 20 and 160 us, were wrong: they assumed about 12 ns for
a field multiplication, which takes 14 to 21 ns here, and ignored the additions and table reads that make up the other half of the profile. The multiplications
alone, about 1,400 to verify and 11,000 to prove, put the limit near 27 and 210 us.

**Timing.** Consecutive benchmarks of the values 0 and 8 once differed by 7%. That was the machine: in two runs of 20,000 randomly interleaved proofs, without the
slowest tenth, the means differed by 0.1 and 1.8 us, with opposite signs (Welch's t of 0.1 and 1.9).
