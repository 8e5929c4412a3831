# Review of the padded round

A language model that wrote none of the code read it line by line against [padding.md](../docs/padding.md) and [dpf.md](../docs/dpf.md). No human
cryptographer has reviewed it. The published protocols (Bootle et al.; Zahur, Rosulek and Evans; Mohassel, Rosulek and Zhang; RFC 8032 and 9496)
were compared from memory, without the texts. The vector kernels and the compiled machine code were not read.

No flaw was found that gives one group the real count, or two groups an author. The faults were in the protocol around the cryptography.

## Findings

| Finding | How it showed | Result |
| --- | --- | --- |
| One group could mute a member. False arrival times raised its send lead to 600 ms, and honest workers accepted late parts only 500 ms ahead | `TestFalseArrivalTimesExcludeNoMember` | Workers accept them three quarters of a round ahead |
| One worker that withheld stripes muted a member for 2 rounds, without an alarm: the timeout of 4 rounds exceeded the attempt window | The ported exclusion scenarios | The timeout is 4/3 of a used round. Its effect on a saturated link is not measured. Two groups still cost a round, because attempts now need whole blocks |
| The evaluator learns `n > K` first, and the last group to reveal reads the table first. Either could then void the round without an alarm | `TestWithheldResultsRaiseAlarm` | Two such rounds of 16 raise `failed_padding`. The write rate still does not fall, so colluders can probe the threshold in every round |
| Only the server that asked for a longer stride raised the servers' alarm | `TestForcedStrideKeepsPaddingAndRaisesAlarms` | The other aggregators name that server |
| An aggregator that destroyed whole tables was demoted after two, below the alarm's threshold of four | The scenario "corrupted sums" | A damaged table without any attempt raises the alarm at once |
| A needless demotion voided the round if the other aggregators had finished their audit | `TestAlwaysOverdueLedgerKeepsItsAggregator` | The first committee ends the audit if it still can |
| Jammers made every table damaged, although most attempts decoded | `TestJammersOnlyDelayHonestEntries` | A table is damaged above a quarter of its cells, and sets the rate to 1 at once; see below |
| `count.Prove` left its seed, bits and nonces in memory | Reading | They are overwritten |

## What was checked

- **Range proof, soundness.** Three values of `x` extract an opening of `B + yC`, whose `G_i` terms are bits. A bit that is affine in a random `y` is constant,
  so the `G` terms give `v = sum(w_i b_i)`. The `a_i` follow `y`, so the proof alone permits `H_i` terms in `C`. That is harmless: they change no `G` term, and
  even a dishonest group must open its column over `G` and `H`.
- **Zero knowledge.** `B`, `f_i` and `z` are uniform and determine `A`. Both challenges cover everything before them. The nonces depend on the count and the context.
- **Batches and the cofactor.** Each equation has its own 128-bit weight, drawn after the claims are fixed. Every check multiplies by 8, so bisection and all
  groups agree on points with torsion. Only the sum that holds shares needs constant time, and it has it.
- **Masked total.** Three 248-bit masks and the total stay below 2^250 (`TestLargestMaskedTotalDoesNotWrap`). A group that sends its half of a seed last biases only masks that it knows.
- **Garbling.** The half gates are the published ones, with a separate tweak for each half. Commitments are in the order of their values, which is safe because the
  evaluator knows those inputs. No check depends on `n`. The garblers encode one total, because each compares the other's columns first.
- **Coin.** An honest group opens it only for a fixed accepted set. A group that dislikes the result can only void the round.
- **Decoy keys and pads.** Every pair of keys lacks one seed of the target cell. Each key is added once for every share that is 1. Later points of a cell have their own
  seeds for both words. The early and late words together are an invertible map of the unsplit correction words.
- **Binding.** Only the final committee's session gets an input. A worker follows the first verdict, and gives its table only to that sender. A sum's commitment covers its group.
- **Constant time.** `Finish` took 468, 426 and 379 us for a count of 0, and 467, 425 and 387 us for 8 (`BenchmarkFinishByCount`). Two exceptions are on servers, and need an
  observer on the same machine: the CBOR codec branches on shares of selection bits, and kernels index tables by control bits. Encoded messages between servers are not erased.
- **Our curve code.** A maintained library would be preferable, but [none fits](curve-library.md). `TestRistrettoMatchesIndependentLibrary` now compares the encoding with circl's.
  The Ed25519 rule is a few lines on the library's arithmetic, and must accept what earlier releases saved.

The rewritten tests of `dpf` and `table` lost two checks whose subject still exists: erasure of a member's prepared values, and the timing of idle against writing calls. Both are
restored in `submission`. The test of every byte no longer changes the third late part, which the same code checks. The other deletions tested removed code.

## Limits that the tests show

- The three aggregators alone read a chosen member's count and ciphertexts, by a verdict that accepts only that member. Doing so once raised no alarm on any honest node.
- Two aggregators learn `n`. One worker in each of two groups can read the decoys of their common members, and whoever also sees the table can estimate `n` from them.
- A supplier learns whether its decoy was used. Selected positions are contiguous, so a few such bits bound `n`. A group that excludes honest suppliers raises the colluders' part 2.5-fold.

With the selection bits forced to zero in the aggregator, the curious-server test infers `n` with a z-score of 10.0 in every group. Unmodified, the highest is 3.1, and the limit is 6.

## Jamming

The test has one fifth of 60 jammers and of 40 entries a second, for 25 rounds. The first release met its limit, a p99 of 10 rounds. While tables stayed damaged, an entry
that had collided was released with probability 0.6 divided by its age, so its wait had no finite mean. All rows use that hold rule.

| Table | Damaged above | Rate after damage | Result for 200 entries |
| --- | --- | --- | --- |
| 2 x 51 | 1/6 of the cells | halved | 12 unsaved 100 rounds after the load |
| 2 x 51 | 1/3 | halved | p99 of 19 to 20 rounds |
| 2 x 51 | 1/3 | 1 | 5 to 7 |
| 2 x 51 | 1/4 | 1 | 6 to 8 |
| 3 x 23 | 1/6 | halved | 42 to 43 unsaved 12 rounds after the load |
| 3 x 23 | 1/4 | 1 | 28 to 40 unsaved |
| 3 x 23 | 1/2 | 1 | p99 of 7 to 10 rounds |

A higher threshold lets a group destroy more attempts without an alarm, so it trades privacy for latency. The number of decoded attempts is no substitute
for it: a group can add its own attempt to every cell, so that the empty cells decode and no honest attempt does. `admission.GetEntryLimit` answers that attack.

## Second review by a model: the vector kernels and failover

Another language model that wrote none of the code read `internal/crypto` without `seal`, the packages `padding` and `submission`, the aggregator
and the worker. It found no wrong result, no share or key in variable-time code of `curve`, and no seed, mask or label that serves two accepted sets.

| Finding | Evidence | Result |
| --- | --- | --- |
| No test kept AVX-512 instructions out of the AVX2 curve kernel. It has none, but one would crash servers and members without AVX-512 | A planted `RotateAllLeft` passed every other test of the package | `TestKernelMachineCode` |
| After a call of assembly, Go 1.26.8 clears only the low 128 bits of its zero register. No kernel reads the others, and no test ensured that | `zeroX15` in the compiler; disassembly | The same test, for all six kernel functions |
| `padding.md` said that a group with members learns only `n > K` | The limits above | It states what suppliers learn |
| It omitted that three workers learn a count, and said that too few decoys raise `failed_padding` | `sendVerdicts` | Corrected |

- **Limbs.** The largest factor is 19 x 3.03 x 2^26, below 2^32. The largest column is 124.5 x 4.04 x 3.03 x 2^52, below 2^62.6. Only `f` has
  magnitude 4, and it is always the operand that is not multiplied by 19. Swapping those operands can overflow.
- **Exceptional points.** The addition law is complete, so `Z` is never zero in a batch inversion. The tests compare the kernels with the library on combinations of 807
  edge scalars and 26 edge points, among them all of small order. One more run agreed on 4,000 random sums of 48 to 256 such and random terms. Two planted digit faults were detected.
- **Constant time.** The compiled `selectEntry`, `negateEntry`, `extractLane` and `computeDigits` branch only on loop counters, bounds and the stack limit.
  Variable-time sums get public scalars, and weights that are drawn after their claims are fixed. Shares reach only `SumTerms`.
- **filippo.io/edwards25519 v1.2.0.** `SetExtendedCoordinates` accepts four zeros, but every decoder passes `Z = 1`. It also checks each result of our kernels,
  so one that is off the curve panics. `SetBytes` ignores bit 255, which `decodeCanonical` detects. `checkInitialized` branches on a zero `x`, which
  is negligible because every secret sum has a uniform blinding term.
- **Failover.** A session that is created again, after a restart or a step of the clock, draws new entropy, and a peer that kept the old one aborts. A worker
  sums its count shares once, and a member sends each late part to one worker per group.

Not checked: timing by statistical measurement, a processor without AVX-512 or of another architecture, and the sources of BLAKE3 and the standard library's primitives.
