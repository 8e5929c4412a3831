# The cost of a round

## Problem

After a loss in a group of three, a four-core server carries 3,000 members. That needed 1,143 Mbit/s in each direction. In a cluster run it also
took 90% of the processors: 450 us per member in the server, and the rest in the kernel and the network tunnel, in proportion to the bytes.

## Result

The mean upload fell from 143 to 120 KB, through [master seeds](master-seeds.md). The download is unchanged. **A 1 Gbit/s link still cannot carry
3,000 members in every round.** Their uploads need 957 Mbit/s before TLS and TCP, and the payloads alone of 128 entries need 1,049 Mbit/s of download.

`BenchmarkCollection/writes-and-decoys` gives these times per submission, at 3 x 128 and K = 128. They are medians of three alternating
runs on one core of a quiet EPYC machine with AVX2, whose AES limit is 47 us for the table.

| Step, us | 1436264 | 44bd0f3 |
| --- | ---: | ---: |
| Early part | 99 | 98 |
| Late part | 42 | 45, now with its words |
| From the close to the table | 25.0 | 6.2 |
| Total; range | 167; 164 to 186 | 149; 148 to 151 |

**The target of 130 us is missed with AVX2.** No quiet machine with AVX-512 was available. On an overloaded one, ten runs had a median of
143 us (132 to 173), against 152 us (112 to 176).

## Each change by itself

| Change | Gain per submission | Measured |
| --- | --- | --- |
| Master seeds | 7.7 KB. Deriving costs 1 to 3 us more than the hashing that it saves | Quiet, AVX2, three runs |
| [Two verifiers](count-proof.md#two-verifiers) | 42.1 to 35.4 us for the late part | The same |
| 128 proofs per sum instead of 64 | 35.4 to 31.8 us, and 0.6 us more at the close. With 10% new offenders, a proof takes 191 us instead of 161 | The same; offenders in one busy run |
| 64 late parts per GFNI pass instead of 32 | 9.7 to 8.5 us | Busy, four runs |
| AVX2: two key schedules at once, counters from a table | 66.3 to 62.2 us | Quiet, three runs |
| AVX2: late words by columns of 256 bytes | 21.6 to 15.8 us | The same |
| Early parts expanded in chunks of 16 | Kernel 69 to 51 us | Profiles of nine running servers with 1,200 members; busy, one run each |
| Pooled BLAKE3 hashers | Hashing 20.9 to 20.0 us, stack copies 5.2 to 4.6 us, in a run that was otherwise 7% slower | The same |
| Late words added on arrival | 15 us with AVX2 and 8 with AVX-512 move out of the step after the verdict | The benchmark above |

Two earlier conclusions in [submission-cost.md](submission-cost.md) were wrong, because they came from the benchmark alone. Expansion in chunks gains nothing
there, but a running server does TLS work between two parts, which evicts the table. And late words did not overlap the selection
on an aggregator, since both need the server's mutex.

With the first four changes, `meridian bench --duration 20s` with 6,000 members on the quiet machine gave 8.7 to 9.3 server cores against 9.4. Its
p99 was 2.24, 1.58 and 2.18 s against 2.16, 2.03 and 2.03 s, which shows no gain. That commit, 41b9225, has unrelated changes too.

## Rejected: per-group key tables

The DPF carries only three 32-byte mask keys, one per group. The value goes to each group once, under all three masks. Each
aggregator receives its own group's table of keys, peels it, and removes its masks from the sum.
That gives an upload of 64 KB. With master seeds and two verifiers, the benchmark above took 56 us with AVX-512, in one run. Two attacks remain.

1. **A group learns the slots before it commits to its sum.** By overwriting 96 cells, too few for a damaged table, it destroys 37.7% of the attempts.
   Without the slots it destroys 3.6%. The retries then build the backlogs that reveal how often a member writes.
2. **One aggregator's memory gives the other two groups every author of a round.** With all three keys of an attempt, they unmask each member's late words and
   compare. Today they learn only the authors among the members whose shares that server holds.

Both follow from opening the keys at all. We found two ways to keep them shared, and built neither.

| Repair | Why not |
| --- | --- |
| Peel and expand the keys in a multi-party computation | Over 30,000 AES blocks a round, secure against two dishonest groups, on the critical path |
| A key-homomorphic mask, which each group applies to its own share of the keys | With lattices, a key is longer than the cell that it replaces. With a curve, every word must be added to every cell as 40 points |

## Other rejected options

| Option | Result |
| --- | --- |
| Content encrypted once a round, outside TLS | One content costs a sender 59 us with TLS, 26 with `write` and 22 with `sendfile` (minima on loopback). It needs a second connection per member or a record layer of our own, and saves no bytes |
| Tables of 2 x 192 or 2 x 256 | 10 KB fewer words per group, but 0.64% or 0.26% of attempts are lost, against 0.005% |
| Words of 1,248 instead of 1,280 bytes | 768 bytes per group, under 1% of a server's traffic, for two sizes in every kernel. Not built |
| A smaller download | 91% of it is payloads, and decoys must be as incompressible as records |
| Handshakes without ML-KEM | The whole key exchange is a third of a handshake. Recorded shares would reveal their authors to a later quantum computer |
| SHA-256 instead of BLAKE3 | 133 to 139 us against 130 to 155, on a busy machine |
| Round keys aligned to cache lines; counters from a table with AVX-512 | No gain; 1 to 2 us slower. That kernel takes 28 to 30 us at best, against an AES limit of 23 |
| Field multiplication with six floating-point limbs, as a timing model | 59 ns for four lanes against 55 today, and 62 ns for eight. A second field implementation would save perhaps 8 us, with AVX-512 only |
| A precomputed count proof | Up to 0.2 ms less between the take and the send. Its nonces would no longer depend on the count |
| Replicas trust the aggregators' check of the attempt proofs | About 2 ms on four cores. A replica would then use its group key on input that it has not verified |

## A member

A member process takes 2.2% of a core, before and after: the medians of three runs of `meridian dev` with 704 members on the quiet machine. **The target of 2% is missed.**
On a busy machine, the Go scheduler and its monitor thread took 43% of that time, at 460 context switches a second. Trial decryption took 24%, and building the submission 4%.
[member-wakeups.md](member-wakeups.md) continues from here.

## Patches

Both apply to commit 1436264. No cryptographer has reviewed them. The first needs AVX-512 with GFNI, and updates only the tests of `dpf`.

```sh
(cd internal/crypto/dpf && rm correction.go decoy.go kernel_*.go {benchmark,dpf,fixture,generate}_test.go)
git apply key-table.patch && GOEXPERIMENT=simd go test ./internal/crypto/dpf
git apply round-cost-models.patch && go run ./prototypes/geometry && go run ./prototypes/download
```

| Patch | Content |
| --- | --- |
| [key-table.patch](patches/key-table.patch) | Key tables and master seeds, through the real aggregators |
| [round-cost-models.patch](patches/round-cost-models.patch) | Simulated loss by table and attack; a sender's time with and without TLS |
