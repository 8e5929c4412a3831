# Curve arithmetic in floating-point lanes

## Problem

A member multiplies the one-time key of every entry by its seal key. At 160 entries a round, that X25519 took 8 ms of an idle member's 23 ms, and
it grows with the load: 576 entries a second would take 3% of a core. It is also nearly all the cost of scanning a missed day. Count proofs and
certificates took another 0.6 ms of every member's round, and 9% of the servers' time.

All of these are many independent operations of one shape, so they fit vector lanes. The existing kernel had four lanes of 32-bit integers, and only sums of products.

## Options

Go 1.26's `archsimd` has neither IFMA nor a widening multiplication for 512 bits, and the project has no assembly of its own. These counts are for one
multiplication in all lanes, with its carries.

| Representation | Vector operations | Verdict |
| --- | ---: | --- |
| 10 integer limbs, `VPMULUDQ` | about 260, for four lanes only | The old kernel |
| The same with `VPMULLQ` and eight lanes | about 260 | Three micro-operations each on Intel. Not built |
| 12 floating-point limbs with exact products | about 205, nearly all on the multipliers | Not built |
| 5 floating-point limbs, split products | about 160 | No room to multiply by 19 beforehand, or to add without a carry. Not built |
| **6 floating-point limbs, split products** | 179, half on the adders | Chosen |

A product of two 43-bit limbs does not fit a `float64`. Adding it to a large constant with a fused multiply-add rounds it to the unit of the next limb, and a second
fused operation yields the exact remainder. The rounded parts of a column chain through the same accumulator, so a product costs four operations, and one parallel carry
step follows. Limbs are signed, so sums and differences need neither a carry nor a multiple of the prime. The factors' magnitudes may multiply to 12, which a doubling needs exactly.
A test checks the products at those limits against `math/big`.

No value is subnormal, infinite or NaN, so the instructions take constant time. That is an argument from the vendors' documentation; we ran no timing test.

[An earlier model](round-cost.md#other-rejected-options) had rejected six floating-point limbs for a gain of 8 µs. It counted only the servers' count proofs.

## What the compiler required

X25519 per key, in a batch of 32, on a busy EPYC of family 26 where circl took 38 to 41 µs. Single runs.

| Version | Multiplication, ns | X25519, µs |
| --- | ---: | ---: |
| All six columns at once, for 32 registers | 63 | 16.4 |
| One column at a time, one factor in memory | 29 | 14.0 |
| Arrays of vectors instead of inlined load and store helpers | 25 | 11.4 |

- The compiler allocates only registers 0 to 14, also with AVX-512. The first version had 132 accesses to the stack.
- Each inlined helper leaves a `NOP`. They were a fifth of the instructions.
- Generic code would call the vector methods through a dictionary. So the AVX2 kernel is a generated copy, and a test checks that it is current.
- Logical operations fuse into `VPTERNLOG` only on signed vectors.

## Result

Microseconds, as the range of three alternating runs against b02b658. The AVX-512 machine was busy, and its cores are shared with other threads. The AVX2 one, an EPYC of family 25, was quiet.

| | AVX-512, before | After | AVX2, before | After |
| --- | --- | --- | --- | --- |
| X25519 per key; before is circl | 28 to 33 | 9.9 to 12.0 | 39 to 41 | 18 to 19 |
| A secret scalar times a point; before is the library | 46 to 51 | 11.2 to 13.0 | 54 to 61 | 21 to 26 |
| A count proof | 168 to 200 | 96 to 108 | 182 to 189 | 137 to 149 |
| Verifying one of 640 proofs | 29 to 31 | 16 to 17 | 29 | 26 to 32 |
| A certificate of six signatures | 136 to 166 | 55 to 58 | not measured | |

Up to eight table sums share the 28 doublings that combine their passes, with one sum per lane. A certificate's signatures and four of a proof's five points use that. A signature's `R` is
compared in compressed form, and is decompressed only if that fails, so the rule is unchanged. Sums of many products use Straus's method with one point per lane. Pippenger's buckets need about 40% fewer
multiplications at 512 points, but a gather and a scatter for each. The lanes of Straus also give the constant-time products of decryption shares.

## What stands in the way

We expected 5 µs for X25519. A multiplication should take 45 cycles with four 512-bit units, and takes about 75. Eight lanes were only 1.5 times as fast as four on the same machine,
so its units are presumably shared or half as wide; it has no counters to tell. With IFMA a multiplication would need about half the operations. That needs assembly, or a later `archsimd`.
