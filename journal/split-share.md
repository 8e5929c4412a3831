# The split share and the decoy keys

## Problem

A whole share had to arrive after the member chose its entries: 38 KB at 2 x 256, of which only 10 KB depend on them.
Nine replicas on 1 Gbit/s links certified no block. Padding also needs decoys that the groups can add or omit obliviously.

## Options

| Option | Late bytes | Verdict |
| --- | ---: | --- |
| Whole share, slot from the checksum (version 1) | 38,000 | The expansion, 50 us, is on the critical path too. |
| Slots drawn ahead, all correction words late | 21,000 | Every projection carries the same value, so half is redundant. |
| **Slots drawn ahead, differences of the words early** | 10,816 | Chosen. |
| Slots drawn ahead, distinct within a member | 10,816 | Needs no pads, but one member's entries never collide, so the collision rate shows how skewed authorship is. |
| Late parts only from members that write | | Shows who writes. |

Only the chosen option was built; the other sizes are computed.

| Decoy audit | Verdict |
| --- | --- |
| One digest and tag per decoy | Sound, but audit items get a variable size, and a decoy needs a verdict of its own. |
| XOR of one tag per function, each under its own key | Unsound. A member tries keys for each function separately, and with 128 decoys cancels the errors by linear algebra. |
| **One polynomial over all audit vectors, keyed by a digest of all functions** | Chosen. |

The arguments below extend [audit.md](audit.md). They are sketches by a language model, and no cryptographer has reviewed them.

## Privacy

Fix two dishonest groups. Their seeds and control bits have the same distribution for any slots, also when points share a
cell. Each target cell has one seed that they lack, so its keystream and its hash are pseudorandom to them.

In a cell with m points, m - 1 masks are independent pads, and the first is the cell's keystream XOR all of them. That is
a bijection of m independent strings, so all masks of all projections are jointly uniform, whichever points share cells.
Audit words follow in the same way. With one pad for two points, their words would XOR to the XOR of their values.

The early words `mask[0] ^ mask[p]` and the late words `mask[0] ^ value` are again a bijection of the masks. The early part
is independent of `mask[0]`, so this holds even if the values are chosen after the attacker has seen it. It holds for one
late part only, which is why `Finish` works once and nothing of a submission is ever stored.

An early part without its late words expands to `mask[0]` in the target cells, and a group that has the late words gets the
value from that. A member that fails over leaves such a part at its first worker. So a worker keeps an early part in its
sum only if it holds the late part itself and the verdict accepts it.

One group holds two keys of a decoy, which is the view of two groups on a write. Both other groups' contributions to the
decoy's tag follow from those keys. The positions of the seed that its keys share must stay secret from the other groups, which
could otherwise recognize the target cell, so that search is constant-time. The first version branched on them.

## Soundness

The challenge no longer covers the late words. The argument never needed it to: it shows that, outside at most w cells,
the seeds cancel and the three control bytes XOR to zero. Any words then cancel there if they are equal in all groups,
and the final digest ensures that. A member that picks late words after the challenge only picks its values.

The tag key is the early digest, which is fixed after every audit word of every function. One polynomial of degree
n + 1 covers n = P N (1 + decoys) elements, so a forgery succeeds with probability about 2^-118 per attempt with one decoy, and 2^-110 with 320.

Key k of a decoy is added by group k if `b_k ^ b_(k+1)`, and by group k - 1 if `b_(k-1)`. That is once in total exactly if
the three bits XOR to 1, provided that both copies are equal and each has the right index. Both holders check their copy against
commitment k, which hashes k. Version 1 let a share name its own group; that freedom is gone, because a member could use it
to make an omitted decoy randomize the table.

Storing the slot in the cell lets a member write one ciphertext to two slots, so the decoder now removes repeats. Choosing
a slot is no new power: it took 65,536 hashes before.

## Repeated randomness

| Event | Result |
| --- | --- |
| The random source repeats or is known, in any round | The member's secret, clock and tip, the round and the allowance are hashed in, so the submission is independent and secret. |
| A restart within a round | A new early part. The old one gets no second late part. |
| A snapshot before `Prepare` resumes | A new early part, unless the random bytes and the clock's nanoseconds both repeat. |
| A snapshot between `Prepare` and `Finish` resumes | The proof's randomness depends on the values and the count. The masks cannot: the early part has fixed them. |

The last case cannot be closed by hashing, since an unused write must be exactly zero. The caller's check of the wall clock closes
it if the hypervisor sets the clock before the guest resumes. Otherwise the two late parts reveal that round's writes. They
may even share a TLS key and sequence number, so an observer needs no server.

## Supplier schedule

A rotating range of indices fails when one region is cut off, and a fixed stride when every third member is. One supplier
per stratum gives unequal chances when strata have 1 or 2 members. So the schedule is a uniform subset, drawn by rejection: 26 to 33 us at 60,000 members.

With q = floor(5K / M) and R = 5K mod M, the worst majority supplies at least qM/2 + max(0, R - M/2). That is at least
0.4 (qM + R) whenever q ≥ 2. For q < 2 an attacker that cuts off exactly the suppliers voids the round. That leaks nothing, but takes only 385 of 6,000 members.

## Tests

Each of these defects was planted in turn, with the vector and reference tests skipped.

| Defect | Detected by |
| --- | --- |
| No pads, or one pad for all points | `TestWordsOfPointsInOneCellAreIndependent` |
| Tag without the decoys | `decoy-extra-cell` and others |
| A decoy's second key unchecked | `decoy-second-key-changed` |
| Common seeds unchecked | `decoy-unmatched-seed` |
| One hash domain for all decoys | `TestRandomnessIsNeverReused` |
| Late words, or the count proof, left out of the digest | `unequal-late-words`, `unequal count proofs` |
| An early part without a late part stays | `TestEarlyPartWithoutLatePartLeavesNoTrace` |
| Values left out of the proof's seed in `Finish` | Nothing: `count.Prove` hashes them in itself, so the second hash was deleted |
