# Attempt encryption

## Problem

A dishonest group can read a combined table, spoil the round, exclude a suspect, and watch which entry does not return.
An attempt must therefore be unreadable until its batch is decided. Decryption then lies between the decision and the
certificate, on the latency path, for 40 to 800 ciphertexts a round.

## Scheme

| Option | Assessment |
| --- | --- |
| Hashed ElGamal without a proof | Broken here. An attacker copies `R` from a spoiled round into its own next attempt, and the groups publish the shares for it. |
| Three nested encryptions | Three sequential decryption steps across the groups, and each layer needs protection against the same copy. Not built. |
| TDH2 (Shoup and Gennaro) | Has a threshold CCA proof in the random oracle model alone. Needs a second element and a second double multiplication per verification. Not built. |
| **Schnorr-signed hashed ElGamal** | One double multiplication per verification. Its CCA proofs also assume the algebraic or generic group model. |

The statements about security proofs are from memory; the papers were not opened. A cell has 42 spare bytes, enough for
TDH2's element if that assumption is unacceptable.

Additions to the initial design:

- Proof, signature and cipher key bind the three group keys, so a ciphertext does not survive a key rotation.
- The ephemeral key is a hash of the random bytes, the context and the body. With the plain construction, a restored
  virtual machine snapshot could reuse `R` in a later round, and that round's shares would decrypt the earlier attempt.
- `NewBatch` verifies every proof again, although the aggregators did. It is 26% of the one-core time below. In return
  the holder of a group key never multiplies an element on another machine's word.
- There is no AEAD tag: the proof covers the encrypted body, and the signature covers the payload.

## Cost

`GOMAXPROCS=N go test ./internal/crypto/envelope -bench Batch`, in milliseconds: median (range) of three runs, alternating
between 1 and 4 cores. The machine was a shared 32-core AMD EPYC with a load average above 20, hence the ranges.

| Stage | 40, 1 core | 40, 4 cores | 800, 1 core | 800, 4 cores |
| --- | --- | --- | --- | --- |
| `NewBatch` | 3.7 (3.6 to 4.2) | 1.8 (1.5 to 2.3) | 79 (68 to 85) | 23 (22 to 23) |
| `CreateShares` | 4.1 (4.0 to 4.5) | 2.5 (2.1 to 2.6) | 72 (71 to 87) | 23 (23 to 26) |
| `AddShares`, called twice | 1.4 (1.1 to 1.5) | 1.6 (1.4 to 1.9) | 27 (19 to 29) | 11 (11 to 12) |
| `Decrypt` | 3.7 (3.0 to 4.0) | 1.8 (1.5 to 2.1) | 71 (57 to 84) | 23 (21 to 24) |
| Sum for one replica | 14 | 9 | 275 | 92 |

`Encrypt` takes 0.19 ms (0.15 to 0.23).

- **One DLEQ proof per batch.** A batch of one takes 0.29 ms to prove and 0.33 ms to verify. Forty of those, one proof
  and two verifications each, would be 38 ms against the measured 6.9 ms. This slightly overstates the gain, since a
  batch of one still multiplies by a weight. A share is 32 bytes instead of 96.
- **Fork-join** gains 3.0x at 800 ciphertexts and 1.6x at 40. It gained nothing for `AddShares` at 40, whose three
  parallel sections are each well under a millisecond.
- A first comparison with `-cpu 1,4` showed no gain at any size. Its "1" rows were as fast as four cores, so the figures
  above set `GOMAXPROCS` in the environment.

## Checks

`github.com/gtank/ristretto255` v0.1.2 has its own field arithmetic. The test vector was therefore computed by a
separate script on libsodium and OpenSSL, and the Go code reproduces its keys, ciphertexts and shares byte for byte.
The same model wrote both, so this checks the library and the encoding, not the scheme.
