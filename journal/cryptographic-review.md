# Review of the cryptographic code

A language model that wrote none of the code read it against the protocol documents, starting at commit 102730f. This is not a
human or external audit. The adversary was two colluding groups with members. The same model wrote the fixes below, and
nobody else has reviewed them.

The review found no break in the DPF, its audit, attempt encryption, sealed records or the ledger formats. The faults are in
the surrounding protocol, mostly where a server can influence when a member sends an entry.

## Faults fixed

Each test failed before its fix. The first three are in `test/collusion`.

| Fault | Fix | Test |
| --- | --- | --- |
| Two groups control the median, and so the honest group's clock. When a member disconnects, they delay ordering and rewind time to the latest block. The restarted member passes its start-up barrier and repeats an undecided attempt. The entry is then in two batches, which names its author. | The welcome frame carries the highest time at which the worker has served. Later reports no longer lower the barrier. | `TestRewoundClockCausesNoSecondAttempt` |
| One worker sets an undefined outcome bit. The member counts no round as accepted, blames nobody, and paces its entries with no alarm. | The frame is invalid. | `TestUndefinedOutcomeDoesNotImitateOutage` |
| One replica serves catch-up at one block a round. The member stayed 16 blocks behind with no alarm, so the replica timed its retries. | Catch-up changes replica after 4 s. | `TestSlowReplicaCannotKeepMemberBehind` |
| Decoys stopped below the full allowance. The expected load of 12 jamming members lowers it to 7, which removed half of the count-leak defence. | Decoys obey admission like entries. They can take 3% of a full block (calculated). | `TestLoweredAllowanceDoesNotStopDecoys` |
| The outbox's two copies were adjacent, so one lost sector destroyed both. | The copies alternate in 4 KiB pages. Padding each frame instead would have cost 4 KiB per request for ever. | `TestLossOfEverySector` |
| Of the directories created for a data directory, only the last had its name synced. | All are synced. | `TestSyncLinksCreatedAncestors` |

The first fix is incomplete. The highest time is in memory, and a group's lowest report counts. The attack still works if an honest
worker of the member restarts during the delay, or if two groups hold that worker's clock behind beforehand, which raises its
clock alarm. Three stronger rules were rejected by reasoning:

- The highest report of a group, or a time shared between its servers, lets one dishonest server mute every member that restarts.
- The member's own wall clock mutes it for an hour if it is an hour ahead.
- A lease on the member's disk delays every restart by the lease, and does not survive an old disk.

## Not fixed

**Exclusion during a batch.** The count-leak study assumed one suspect and one outage. A dishonest group can instead test many
members in each round, and a batch at full speed is a strong signal. [The simulation](count-leak.md#exclusion-during-a-batch)
finds the author of a single batch. Pausing after a miss would make the signal stronger, and a slower batch misses the target of
500 entries in 70 s. The threat model states the limit.

**TLS key lifetime.** crypto/tls never starts a key update. By calculation, a link between aggregators passes TLS 1.3's
recommended 2^24.5 full records per AES-GCM key in about 9 days, and its distinguishing bound goes from 2^-57 to about 2^-46 in a
year. The recommendation is quoted from memory. We first left it, because reconnecting can void a round. A connection now closes before the limit.

## Checked by reading, with no fault found

| Subject | Reason |
| --- | --- |
| Audit soundness | The challenge covers all commitments and correction words, and the tag key covers the audit words. Rank, padding and context are checked before a share is accumulated. |
| Selective failure | The honest group's digest and tag depend on nothing that another group sends. A changed share changes the table only by what its holder can compute. |
| Two sums | A worker hands its table over once, to one aggregator. A member submits once per group and round, and never repeats seeds. |
| Decryption oracle | The group key multiplies only elements with a proof of knowledge for this ledger, round, joint key and ciphertext, after a durable decision. |
| Rogue and rotated group keys | The proof of possession covers the element. A replayed one gives no secret. The mailbox drops cells of another configuration. |
| Linking attempts | The ephemeral key, signature, checksum and slot all depend on the round. |
| Domain separation | Long-term keys sign 32-byte hashes with distinct, length-prefixed labels. TLS and X.509 messages are longer. Votes bind kind, ledger, configuration, height and view. |
| One-time key as ephemeral key | It signs hashes only, shared secrets go only into HKDF with both encodings, and small-order keys are refused. A proof of authorship does not disclose it. |
| Decoy contents | A key from a uniform seed and 1,024 uniform bytes, like a sealed entry. Decoys are not retried, which shows only in counts. |
| Member messages | `w`, the payload flag, the send instant and the choice of worker read only the chain, the links and fresh randomness. |
| Timing of secrets | Point placement and share generation select by masks. Variable-time multiplications get public inputs only. |

## Assumptions about libraries

Go 1.26.8 and the module versions in `go.mod`.

| Assumption | Evidence |
| --- | --- |
| A TLS peer proves its key despite `InsecureSkipVerify` | Both sides verify `CertificateVerify`, but after `VerifyConnection`. That callback has no side effect, and `Accept` follows the handshake. |
| TLS record sizes depend on length alone | `maxPayloadSizeForWrite` is constant with `DynamicRecordSizingDisabled`. |
| A member writes only on its schedule | `handleKeyUpdate` replies from the reader at once. Commit 5757661 suppresses that reply on connections to workers. |
| TCP | The code handles short reads, `EINTR`, `EAGAIN` and end of file, and relies on no segment boundary. See [the later comparison with Linux](kernel-assumptions.md). |
| fsync and rename | The order is file sync, rename, directory sync. A failed sync is never repeated on the same data without a rewrite. [That was not enough](kernel-assumptions.md). |
| ristretto255 | Both decoders are canonical. The scalar decoder panics on a wrong length, which every caller excludes. `ScalarMult` selects from its table in constant time. Version 0.1.2 has its own field assembly; a release built on `edwards25519` would be preferable. |
| curve25519-voi | `Verify` and `VerifyExpanded` must agree, or a crafted signature would make a replica build a certificate that it then refuses. They do on 128 signatures with torsion in the key and in R (`TestKeyAndCertificateUseOneSignatureRule`), with and without assembly. |
| CIRCL X25519 | `Shared` clamps the scalar, masks the top bit and reports small-order points. |
| BLAKE3 | `Write` never fails, and each kernel has its own CPU check. |
| `simd/archsimd` | The disassembled kernels use only AVX, AVX2 and VAES, or those and AVX-512 F and BW. The feature checks cover them. `VAES()` does not depend on AVX-512, and the 256-bit kernel has no EVEX encoding. |

The sources of the standard AES, GCM, SHA-2, HMAC, HKDF and Ed25519 and of ChaCha20 were not read; only their uses were.

## Review of the changes from 4400126 to d28158b

A language model that wrote none of these commits read them against P1 to P6. Each fix has a regression test.

| Fault | Fix |
| --- | --- |
| A worker checked a batch's keys at the release instant. Decrypting 80 entries takes 145 to 183 µs, so the time of the first frame depended on the entry count | It checks when the block or the keys arrive |
| An empty batch matched its block without a keys message, so after a lost message the kind of frame showed an empty block | It needs the message too |
| A member that restarted during a pause had no earlier header, and alone released its whole backlog at once. An observer sees who restarted | It loads its last four headers |
| A member that restarted later in the drain left it too: 30 blocks in, the drain released 100 of its 100 queued entries instead of 0 | It replays the headers since the pause, and spreads its queue over the rounds that are still held |
| A connection subtracted a written batch twice from its queued bytes, which moved the bound on its queue | Once |
| A hedged catch-up connection that answered first was closed at the next poll | It is kept |

Not fixed, and not measured:

- A member that restarts more than 2,048 blocks, or `retain_blocks`, into a drain leaves it.
- A fast empty response closes a slower hedged connection that has blocks. That delays catch-up.

Checked by reading, with no fault found:

- **View 0.** In `model/consensus.pml` every proposer equivocates and a replica may prevote for either value, which includes its own candidate. Spin was not run again.
- **Early batches.** A cipher key exists only after the decision and decrypts one ciphertext. Each attempt has a fresh key, so an undecided one stays unreadable and
  unlinkable. A worker sends keys only if they yield the certified block, so a member cannot blame an honest one. It lists four batches, and a session holds one.
  `DecryptBatch` had no fuzz target and the encrypted entry no vector; both exist now.
- **A backward step.** A member can send two shares for one round, but the first was publicly zeros, the second has fresh seeds, and their digests differ.
  A round that was taken from the mailbox is not repeated, so neither is an attempt.
- **Pacing, resends, the excused answer and polling** read nothing private. Shared writers never wait for a peer. A pooled payload is released after the store has copied it.
  The race detector found nothing in the transport, member, worker, server, daemon, table and catch-up tests, or in the batch and failover clusters.
- **curve25519-voi** accepts only canonical scalars, and the envelope vector is unchanged. In trial decryption the clamped scalar is a multiple of 8 below 8 times
  the group order, so the product is the identity exactly for a point of small order.
- **A failed fsync.** The state file and a replica's blocks are read again from the device, and the outbox history is truncated to its committed size.

## Libraries read again, from commit f98893d

Another model that wrote none of the code read the changes since `baseline` against Go 1.26.8 and the module sources. It wrote the
two fixes, which [a third model reviewed](test-review.md). [TCP and files](kernel-assumptions.md#second-reading-from-commit-f98893d) have their own entry.

| Fault | Evidence | Fix |
| --- | --- | --- |
| The reply to a TLS key update was refused only outside a batch or beyond its buffer, whose size is a power of two. A shaped batch stays staged until its send instant, so a worker could learn whether its request was read in that time | `handleKeyUpdate` writes from the reader. In `TestTLSReplyDoesNotExtendBatch`, which imitates that write, the peer got 127 bytes instead of 100 | A batch takes only its calculated size |
| The VAES flag does not imply correct VAES. Under QEMU 7.2.22 with `-cpu max`, `avx2-vaes` was selected and generated wrong shares with no error | `TestVectors` fails there. A C program confirmed that the upper lane of `VAESENC` is wrong | At start-up each vector kernel must match the portable one on three cells (`TestOnlyIncorrectKernelsAreRemoved`). The other tests still run every kernel |

| Assumption | Source | Verdict |
| --- | --- | --- |
| A refused reply to a key update ends the connection | `handleKeyUpdate` | Holds, though not at once: the next write fails, and the read key stays the old one |
| `GetWireSize` is exact | `maxPayloadSizeForWrite`, `writeRecordLocked` | Holds: records carry 16,384 bytes. A value that is too low now fails every write |
| Every connection is pinned anew | `newTLSConfig` | Holds: tickets are disabled on both sides, and there is no session cache |
| AES-GCM has a limit of 2^24.5 records | RFC 8446, section 5.5, as several TLS implementations quote it | The figure above is right. Fixed: a connection closes before it |
| The feature checks cover the rewritten kernels | Disassembly with `GOAMD64=v1`; `internal/cpu` | Holds: AVX, AVX2 and VAES without EVEX, or also AVX-512 F and BW. The flags include the system's support for the registers. Emulated Nehalem and Haswell pass the vectors, and so does `GODEBUG` without `avx512f`, `avx512bw`, `avx2` or `aes` |
| Preemption preserves the vector registers | `preempt_amd64.s` | Holds: it tests the same AVX2 and AVX-512 flags |
| `ClearAVXUpperBits` and other assembly cannot disturb a zero vector | Disassembly | Holds: no kernel reads `Y15` or `Z15` |
| `VerifyOptionsStdLib` is the rule of `crypto/ed25519` | voi's `verifyWithOptionsNoPanic` | Holds: cofactorless, canonical S and R, any decodable key. `TestSignatureRuleMatchesStandardLibrary` also passes with `purego` and without AVX2 |
| `PublicKey.Verify` is cofactored | `VerifyOptionsDefault` | Holds. Unlike RFC 8032 it refuses keys of small order, as `ValidateSigningKey` does. Nothing uses batch verification |
| A cached replica key is current and follows the same rule | `checkExpandedPublicKey`; `ledger/configuration.go` | Holds: a cloned configuration starts with no cached key |
| voi's ristretto255 decoder is canonical, and `IsIdentity` compares cosets | `SetCompressed`, `Equal`, `SetCanonicalBytes` | Holds. The row on version 0.1.2 above describes a library that is no longer used |
| `Mul` is constant-time and takes an unreduced scalar | `edwardsMulVector`, `ToRadix16`, `window_amd64.s` | Holds below 2^255, which clamping ensures. The table lookups branch only on their loop counter |
| `rand.Perm` gives the same slots in every Go version | `math/rand/v2/regress_test.go` | Holds |
| Send gaps, dial delays, decoys and pacing are unpredictable | `runtime.rand`; `writer.go` | Holds by the source: all use ChaCha8. The documentation of `math/rand/v2` does not promise it for the top-level functions that the shaper called, so its randomness now comes from `crypto/rand` |
| Key generation uses the injected reader | `config/keyring.go`, `envelope/key.go` | Holds: both read a seed themselves and call no library's `GenerateKey` |
| Zero nonces are used with single-use keys | `deriveCipherKey`, `sealStream` | Holds: each key depends on the whole plaintext |

`docs/dpf.md` matches the code in its offsets, hashes, order of randomness, local checks and tag. It lacked the limits of P and N.
`docs/leakcheck.md` called the test one-sided, counted the round index as a packet feature, and gave one remedy for two causes of exit code 1.

## Master seeds and two verifiers

A language model that wrote neither commit read 2995f26 and b2b845b against P5, P6, `docs/dpf.md` and `docs/padding.md`. It found
no fault, and both stay. This is reasoning, not a proof.

| Question | Answer |
| --- | --- |
| Do two keys show a target? | No. Roles 0 and 1 never read the targets. With role 2, the common seed has an independent uniform position in each key. Role 2's other seed and its control byte are fresh, or masked by the third key's stream |
| Do they show a value? | No. Each target has one seed outside both keys. The relation `b = d ^ difference` is known only to role 1, which holds both seeds anyway |
| Is a stream used twice? | No. Each key of each function has its own master seed. The segment, projection and block index occupy different bytes of the counter |
| Can a member change a seed after the challenge? | No. The commitment covers the key's index, `w` and the whole encoding, and decoding reads nothing else |
| Do both holders of a decoy key expand the same seeds? | Yes. The role follows the key's index and not its holder, and both check one commitment. So the audited key is the one that is added |
| Does a degenerate master seed help? | No. Equal halves give zero seeds, which a member could already send. `AddDecoy` is also correct for a pair of equal seeds, and for equal pairs |
| Can one group shift the count? | No. An honest group verifies every accepted proof, and the audit digest makes it the same proof in all groups |

**Two groups could already shift the count, without a member.** Nothing binds an input of the selection circuit to its commitment, except
that two groups know it and check each other. Groups 0 and 1 can encode any total, and either of them with group 2 any value of their mask.
They could thus remove the padding, or open an overflowing table. The change only lets one worker in each group do what needed
their aggregators, and P5 already assumes that they control every machine of both. The honest group releases the sum of
the same writes whatever the total is.

**The shift cannot depend on a victim's count.** Without a range proof, a member could submit a large multiple of a victim's commitments, so that the
total would show that member's count. It would need the victim's share for the honest group, which still checks every opening and sums
only the shares that it has received.

Five planted defects each failed a test: equal order bits for roles 1 and 2, derived control bits beyond `w`, no commitment check for a decoy's second key,
no check of a key's padding, and no share check in the skipping group.
