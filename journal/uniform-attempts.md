# Attempts for which every string is valid

## Problem

[Joint decoys](joint-decoys.md) are computed on shares. Today's attempt has an Ed25519 signature and a proof of knowledge, which no practical circuit
can produce. If every string is a valid attempt, a decoy is just random bytes.

## Choices

| Question | Choice | Reason |
| --- | --- | --- |
| Ephemeral key | Elligator 2, with random torsion, branch and root | The classifier finds each of these if it is fixed |
| Authorship | Schnorr key recovery from a point and a scalar | No string is invalid, and the key is the entry's usual Ed25519 key, so queued entries, sealing and proofs of authorship do not change |
| Three shares | Hashed, not added | A rogue key harms only its owner's share, so keys need no proof |
| Encoding of shares | Both coordinates, 64 bytes | It saves a square root for each of 2K shares, and costs 5 KB more per group at K = 160 |
| Nonces | One keystream from the one-time key, context, payload and 32 fresh bytes | The prototype took them from the generator. With its state repeated, two attempts gave the one-time key |
| Challenge | A full scalar | 128 bits would do, and took 48 us per entry in `Decrypt` with variable-time arithmetic. Eight lanes take 34 us whatever the length |
| Signatures on session keys | None | A group may have several keys for a round, so a signature could prove no equivocation. Comparing digests catches it |

The map needs one exponentiation. In Elligator's second branch, both u and x^2 are 2 r^2 times those of the first, so the failed square root gives the other one.

## The price: no second table

Whoever has seen an attempt can build another with the same point, and its shares open the first. Today's proof of knowledge prevents that. Secrecy of
undecided attempts now rests on an invariant: one table per key, fixed before any of its attempts is visible.

A key therefore belongs to one aggregator process: it derives from the group's secret and a nonce that exists only in memory. The design retired the nonce at the
reveal. `combine.Session` retires it earlier, when it gets the accepted set, because a session that fails after that voids its round anyway. Only a clone of a
running process's memory breaks this.

`model/keys.pml` has two aggregators of the honest group, restarts with old disks, clock steps and a new round duration: 377,000 states in 2 s. It finds the attack
for a key without a nonce, a counter on disk, a nonce from the round number, a key that is not retired, a reveal before the commitments, and a table that admits
attempts under another key. The last makes the comparison of the members' key digests a matter of secrecy, and not only of progress.

## Cost

Microseconds per entry on one core of a busy EPYC machine, over three alternating runs. Both use the same curve kernels.

| | `NewBatch` | `CreateShares` | 2 x `AddShares` | `Decrypt` | Replica |
| --- | ---: | ---: | ---: | ---: | ---: |
| `envelope`, 800 entries | 67 to 82 | 22 to 29 | 33 to 41 | 89 to 120 | 211 to 272 |
| `attempt`, 640 entries | 6 to 9 | 16 to 22 | 15 to 19 | 33 to 37 | 70 to 87 |

Aggregators no longer verify a proof for each attempt, which took as long as `envelope.NewBatch`. A member spends 0.16 to 0.19 ms on an attempt, after 0.4 ms for the
tables of a round's keys. Vector lanes alone took `CreateShares` from 48 to 19 us.
