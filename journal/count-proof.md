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

## Two verifiers

All three groups verified every range proof, which was a quarter of a submission's cost. Now the group `(round + member) mod 3` verifies only
its share. A language model reviewed this against the threat model before it was built.

| Attacker | Result |
| --- | --- |
| One group with members, to shift the count | Acceptance needs equal digests from all three groups, and the digest covers the proof. At least one of the two verifiers is honest, and omits the member. Both honest groups still check their own openings, and the dishonest one must open its column |
| The same, to learn the count | It receives nothing new. Who verifies depends only on public values, and an honest proof passes everywhere |
| Members alone, to void a round | Only a share that does not open its commitment could, and every group still checks its own. The group that listed a bad proof removes that submission after the verdict, as it does after a failed audit |
| Two groups with a member, to shift the count | **They now can**, in the rounds in which the honest group skips that member. They can thus remove the padding, or open an overflowing table. They already learned `n` and could read every decoy, so they learn nothing by it. One worker in each suffices; the shortfall or the damaged table is public |
| Two groups, to find an author | The privacy of a write does not depend on any count. The honest group still releases one count sum and one table, for more than half the roster |
| A malformed write (P6) | The DPF audit is unchanged, and runs in all three groups |

The prototype chose the group by the first byte of the write's digest. That is as sound, but a member could then choose who does the work.
Bad proofs now count toward the `exclusion` alarm of the group that skipped them, as bad shares always did.
[submission-cost.md](submission-cost.md) has the gain.
