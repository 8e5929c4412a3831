# The audit

## Problem

One share with wrong seeds randomizes the whole table. The groups must reject it before they combine tables, in one
exchange, and two dishonest groups must learn nothing from that exchange or from its verdict.

## Options

Times are the audit's part of one write at 1,024 rows, measured before this work with the authors' code. The other
descriptions come from a survey of abstracts and notes.

| Technique | Why not |
| --- | --- |
| Riposte's auditor | Needs a party that colludes with no share holder. In the first published version a share holder could unmask a client. |
| Linear sketches (Boyle-Gilboa-Ishai 2016, Poplar) | Need a multiplication of shared values, hence interaction or more client-supplied proof. The plain sketch is private only against semi-honest servers. Both test for one point, not for w. |
| Proofs on secret-shared data (two-server Riposte, 0.911 ms; Express, 0.087 ms; Prio3) | Read the expanded output, and need a challenge that clients cannot know. |
| Blinder's unit-vector test (0.236 ms) | Needs an honest majority and preprocessing. |
| MPC in the head (Sabre) | For two-party tree keys. |
| One tag for a whole batch (Whisper) | Saves 48 bytes per member, but finding a culprit takes more exchanges, which any member could force. |
| **Hashing the seeds, as in verifiable DPFs (de Castro and Polychroniadou)** | Chosen: one AES block per seed beside 80 of keystream, and 48 bytes per group. |

The arguments below are sketches written by a language model. No cryptographer has reviewed them.

## Soundness

Equal digests imply equal `w`, commitments, correction words and audit words. So the challenge was computed after all
seeds and control bits were fixed, and the tag key after the audit words were.

In one projection, let `t[j]` be the XOR of the three control bytes and `h[j]` the XOR of the six hashes. Call a cell
active if some seed occurs in it an odd number of times.

1. The tag is linear, so the XOR of the tags is a polynomial of degree at most n+1 in a fresh random key. It vanishes
   with probability at most (n+1)/2^128 unless, in every cell, `h[j]` equals the XOR of the audit words that `t[j]` selects.
2. In an inactive cell `h[j]` is zero. The audit words are independent, so `t[j]` is zero. The keystreams cancel and no
   correction word remains: the cell is unchanged.
3. Among more than `w` active cells, the w-bit vectors `t[j]` have a linear dependency, fixed before the challenge. The
   `h[j]` must satisfy it too. They are encryptions of distinct, fresh blocks, so they do with probability about 2^-128.

Step 3 needs the ideal-cipher model, because the member chooses the AES keys. It also needs the whole input block to
be unpredictable. For a known input, a generalized birthday search finds seeds whose hashes cancel with far less than
2^128 work, and the member then only has to hit that input with the challenge. Putting the cell index in its own field,
next to 64 bits of challenge, would therefore give 64-bit soundness. The index is XORed into 127 bits of challenge instead.

With n = 362, the tag dominates: each offline attempt succeeds with probability of roughly 2^-119.

## Zero knowledge

Fix two dishonest groups and an honest member. In every cell they see three independent seeds, one of them in common
at uniform positions, and uniform control bits. Each target cell has a fourth seed that only the honest group holds.
That seed appears in three places:

- in the honest group's commitment, which its salt hides;
- in the correction word, as the key of 80 AES blocks;
- in the audit word, as the key of one more block, distinct from those 80.

So the correction and audit words are pseudorandom. The honest group's digest equals theirs, and its tag is the XOR of
the tags that they can compute. They have no input into either, so a verdict that they falsify is independent of the
points. An honest share fails the rank check with probability below 2^-119 per projection, whatever its points.

## Changes to the initial design

Its claims hold, once these gaps are closed.

| Gap | Consequence | Change |
| --- | --- | --- |
| The audit block was not separated from the counter blocks. | If they coincide, audit word XOR correction word is 16 bytes of the value. | One bit is set in every audit input and clear in every counter block. |
| `commitment = Hash(share)` had no salt. | Two groups can reconstruct the third share up to its hidden seeds, and the input of those seeds depends on their own hash. No attack was found, but privacy did not reduce to the pseudorandomness of AES directly. | A 32-byte salt per share. |
| The commitment did not bind the context. | A group with another round or configuration would publish a tag that the others cannot predict, which the argument above does not cover. | Every hash binds context and geometry, so that group rejects locally. |
| `w` had no lower bound. | A submission without points would be visibly empty. | `w` = 0 is refused, and generation refuses it too. |
| Three failed local checks leave equal zero digests and zero tags. | A caller that ignored the errors would accept. | `CheckAudit` refuses the zero digest. |
| "A malformed write is rejected" was unconditional. | A dishonest group that reports last can send the XOR of the other tags. | Stated as a limit. That group can spoil its table anyway, and privacy is unaffected. |

A worker does not compare a share's `group` byte with its own group. The soundness argument covers the XOR of whichever
committed shares the groups received. A member that permutes or repeats them has four distinct sums to choose from,
which costs two bits of the bound.

## The tag

The tag uses the standard library's GHASH in all kernels. GMAC is affine, and with three groups its constant term does
not cancel, so a second GMAC over zeros removes it. Both calls and the key set-up are 3.6% of the profile of one
submission. A VPCLMULQDQ version could gain no more than that, and was not written.

## Tests

`dpftest` builds named malformed submissions, most of them with a recomputed proof. Five defects were then introduced in turn:

| Change | Cases that detected it |
| --- | --- |
| No rank check | `zero-audit-word`, `dependent-audit-words`: the tags cancel, and every cell of a projection changes |
| No check of undeclared control bits | `undeclared-control-bit` |
| Cell index truncated to 8 bits | `point-in-two-cells-256-apart` |
| Correction words left out of the challenge | `unequal-correction-words`, `correction-word-changed-after-challenge` |
| Digests not compared | None: different digests give different tag keys, so the tags differ too. |

The comparison is still necessary: with independent keys, a member could search each group's tag separately for three
that cancel. It now has a direct test.
