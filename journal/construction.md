# The DPF construction

## Problem

A write must stay private when two of the three groups collude. Each group evaluates 6,000 submissions a second
over 362 cells of 1,280 bytes, and a submission carries up to 8 points per projection.

## Options

The times were measured before this work, with the authors' code on the same CPU family: CPU time per write of one
1,024-byte point, at 1,024 and at 32,000 rows. Rows without a time were not built. Their descriptions come from a
survey of abstracts and notes, not from the full papers.

| Construction | Time per write | Why not |
| --- | --- | --- |
| Two-party tree DPF (Google's library, no audit) | 2.01 ms, 87.8 ms | Two colluding groups hold both keys. |
| Riposte, two servers | 1.89 ms, 39.5 ms | The same. Its three-server variant only adds an auditor. |
| Express | 18.5 ms, 616 ms | The same, and it walks a 128-level tree per row. |
| Blinder, three servers | 0.537 ms, 29.6 ms | Shamir sharing needs an honest majority. |
| Replicated (CNF) and information-theoretic three-party DPFs | | Private against one party only. |
| Seed-homomorphic generators (Riposte with many servers, Spectrum) | | One curve multiplication per 32 output bytes: 14,480 per point for this table. |
| Secret-shared shuffles (Clarion) | | A mix, with interaction between the groups for every batch. |
| Three XOR shares of the whole table, two of them sent as seeds | | The third share has 463 KB, which is 2.8 GB/s into one group, and there is no cheap audit. |
| One Boyle-Gilboa-Ishai multi-party key per point | | Eight times the keystream, and 116 KB per share. |
| **Boyle-Gilboa-Ishai, with the seeds shared by W points** | see [kernel.md](kernel.md) | Chosen. |

The chosen key is linear in the cell count, at 33 bytes per cell. That is acceptable because the table is small
and its cells are wide: the correction words, which any construction needs, are 62% of the 32,813-byte share.
An additional point costs a correction word and a control bit per cell, and no keystream.

## Decisions

**Groups 0 and 1 get the same pattern in every cell.** The initial design assigned (a,b), (b,c), (c,a) to an
ordinary cell and (a,d), (b,d), (c,d) to a target. Renaming the seeds of the ordinary cell to (a,d), (b,d), (a,b)
gives the same distribution. Only group 2's pair then depends on the target, so one masked selection does all
secret-dependent work.

**Every seed is sent in full.** Deriving one group's seeds from a master seed saves little of the upload, since the
groups' seeds must be correlated, and every exception to the derivation marks a target.

**The keystream uses the seed as the AES key.** Fixed-key AES with feed-forward needs no key schedules. A timing
model of it on `crypto/aes` took 313 us against 504 us, because `cipher.NewCTR` still allocates for each seed. In the
vector kernel, key schedules and audit hashes together are 8% of the profile, which bounds the gain there. It would
base privacy on the random-permutation model instead of the standard assumption on AES, so it was rejected.

**The random stream is bound to the context.** In the first version the 32 random bytes were the stream key. If a
restored virtual machine repeated them in another round, the seeds would repeat, and group 2 alone would see the
targets as the cells whose pairs changed. The key is now a hash of those bytes and the context.

**Selection is by masks.** For each point, generation reads the seeds of every cell. That scan is 17% of its profile,
and distributing the seeds is 16%. Hashing is 38%, the correction words 10% and the random stream 9%.

## Checks

- In the amd64 machine code of the selection functions, conditional jumps occur only on source lines with a loop
  bound or a bounds check.
- 60,000 calls alternated at random between fixed inputs (cells 0 to 7, zero values) and random ones. Over the fastest
  90% of calls, the means were 70,449 and 70,455 ns with the AVX-512 kernel (Welch's t = -0.10), and 127,344 and
  127,286 ns with the portable one (t = 0.36).
- A test compares the joint distribution that any two groups see in a cell with the uniform one. It failed, as it
  should, when two groups were given the same order bit or the same control byte.
