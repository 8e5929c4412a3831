# Master seeds

## Problem

After a failure, a server with a 1 Gbit/s link carries 3,000 members. Their submissions took 47.6 KB each, or 1,143 Mbit/s.
Keys were 12.7 KB of a write and 25.4 KB of a decoy. [construction.md](construction.md) had rejected deriving them, because
"every exception to the derivation marks a target". That was wrong: two of the three keys have no exceptions.

## Options

| Option | Bytes per cell, all keys | Verdict |
| --- | ---: | --- |
| Send everything (format 2) | 99 | |
| Role 0 derives its pair; roles 0 and 1 derive their control bytes | 65 | Safe |
| Also, role 1 derives its unshared seed `b` | 49 | Leaks. Role 1 then knows which seed is `d`, and role 2 holds `d` exactly in the targets |
| **Also, role 1 derives `b ^ d`, and receives one of the two at random** | 49 | Chosen |
| Also, role 2 derives the XOR of its pair | 33 | Leaks. That XOR is `a ^ b` in every cell, so a target's `c` is `a ^ b ^ d`, which roles 0 and 1 know |

A cell outside the targets has three free seeds, and each derivation fixes one. So no further seed can be derived.

The roles rotate over the projections, so that all groups have the same load. With one, two or four projections the keys differ
in size, and are padded to the longest. That keeps one frame size, and costs nothing with the default of three.

| Bytes per group, 3 x 128 | Format 2 | Format 3 |
| --- | ---: | ---: |
| Early part | 33,666 | 27,298 |
| Decoy | 29,392 | 16,656 |
| Late part | 10,816 | 10,816 |
| Mean upload to all groups, 6,000 members | 142,851 | 119,672 |
| The same, 300 members | 321,555 | 220,940 |

The master seed is a pair of AES keys, which the existing kernels expand like a cell. `crypto/aes` would have been simpler
to specify, but leaves its key schedule on the heap, where a server cannot erase it.

## Privacy

This extends [split-share.md](split-share.md). It is a sketch by a language model, and no cryptographer has reviewed it.

Fix an honest member and the holders of any two keys. They know their own master seeds. The third master seed is independent of
those, and occurs only in the third key's commitment, which its salt hides. So the third key's streams, which use distinct counter
blocks, can be replaced by uniform bytes if AES is pseudorandom. The cells are then independent, and each looks as follows.

| Known roles | They see | Why it is independent of the targets | Unknown seed of a target |
| --- | --- | --- | --- |
| 0 and 1 | `{a, d}`, `{b, d}`, `t0`, `t1` | Neither key depends on the targets | `c`, which is fresh |
| 0 and 2 | `{a, d}`, and `{a, b}` or `{c, d}` | Order bit 0 hides which derived seed is `d`, so the common seed is either one with equal probability. Order bit 2 hides its position in role 2. The other seed is uniform: `c` is fresh, and the unknown stream masks `b` | `b`, masked by the unknown stream |
| 1 and 2 | `{b, d}`, and `{a, b}` or `{c, d}` | `d` is uniform, so the received seed is uniform and independent of order bit 1. That bit hides which seed is `d`. Order bit 2 hides the position in role 2. The other seed, `a` or `c`, is uniform | `a`, from the unknown stream |

In the last two rows, the unknown role's control byte masks that of role 2. So the two keys have the same distribution for all
slots, and each target has a uniform seed outside them. Those are the only two facts that the argument for the correction words,
audit words and tags uses. One group's view of a decoy is the same view of two keys.

## Soundness

A commitment covers the encoded key, which determines every seed and control bit before the challenge. The audit made no
assumption about how a member chose them, so its argument is unchanged. A master seed of two equal halves expands to zeros. Such a
key is valid and exposes only its own sender. `dpftest` uses it to build the cases that copy a cell.

## Tests

Each defect was planted in the generator, and in the reference where it changes the format.

| Defect | Detected by |
| --- | --- |
| Order bit 0, 1 or 2 is constant, or bits 0 and 1 are equal | `TestViewOfTwoGroupsIsIndependentOfTargets` |
| `c = a ^ b ^ d` | `TestSeedsOfTwoGroupsHaveNoLinearRelation` |
| The stream omits the projection | the same |
| All keys have one master seed | the same |
