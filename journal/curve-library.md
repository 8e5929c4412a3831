# One curve library

**Problem.** curve25519-voi held the group keys and verified every signature, and its last version is from September 2023. The count proof was
about to depend on a curve library too.

**Comparison.** Microseconds on one core of a shared AMD EPYC machine, three runs. The machine's speed varies by a factor of 1.5 between runs. The
first row is the multi-scalar multiplication of 64 count proofs: 256 points, half of them with 128-bit scalars.

| | filippo.io/edwards25519 v1.2.0 (2026) | curve25519-voi (2023) | gtank/ristretto255 v0.1.2 (2019) | circl v1.6.5 |
| --- | --- | --- | --- | --- |
| 256 products | 2098, 1881, 2876 | 1375, 1041, 1398 | 2462, 1922, 3024 | no such operation |
| Secret scalar, any point | 65, 44, 65 | 34, 27, 35 | 46, 44, 72 | 59, 55, 90 |
| Secret scalar, generator | 15, 13, 20 | 9, 7, 10 | 14, 14, 23 | 20, 16, 27 |
| Decompression | 4.7, 3.3, 4.8 | 5.1, 3.2, 5.1 | 4.5, 4.3, 6.5 | 5.3, 3.8, 5.8 |

v0.1.2 was the only version of gtank/ristretto255 available to us.

**Choice.** filippo.io/edwards25519: it is maintained, it was already a dependency, and it is the faster of the two maintained ones. voi is 1.5 to 2 times
faster, and we give that up. circl stays for X25519 alone. `internal/crypto/curve` adds what the library lacks, on its field arithmetic except in the [AVX2 sums](processor-time.md#the-padded-round):

- The ristretto255 encoding, which stored keys and ciphertexts use. circl has one, but hides the coordinates. Ours agreed with voi on 300,000 random strings.
- The cofactored Ed25519 rule of package `ledger`. `crypto/ed25519` would refuse signatures that the released program accepts. Ours agreed with voi on 40,000
  cases with torsion and non-canonical encodings in the key and in R, 640 of them valid. On the same cases `crypto/ed25519` agreed with the rule that envelopes used, so they now call it.
- Tables for fixed points, 15 KB and 83 us each. Without one, a signature of a certificate would take 50 us instead of 26.

**Cost.** All test vectors are unchanged. Rows with three figures were run three times.

| | voi | now |
| --- | --- | --- |
| One signature of a certificate, warm cache, us | 26 | 26 |
| `ExtendSummary`, which verifies a whole certificate, us | 251, 206, 188 | 174, 181, 255 |
| Any other signature, us | 30 | 50 |
| Key agreement of a trial decryption, us | 35, 35, 35 | 45, 45, 45 (circl); 65, 66, 67 in Edwards form |
| `Encrypt`, us | 120, 91, 88 | 119, 118, 113 |
| `NewBatch`, 80 attempts, ms | 4.2, 4.9, 3.3 | 6.7, 6.4, 4.4 |
| `CreateShares` | 3.8, 4.4, 3.1 | 6.7, 6.5, 4.3 |
| `AddShares` | 1.5, 1.8, 1.0 | 2.2, 2.2, 1.4 |
| `Decrypt` | 4.6, 5.4, 3.4 | 5.3, 6.6, 4.4 |

Scaled to 128 attempts, a replica spends 7 to 12 ms more processor time on a block, divided among its cores.
