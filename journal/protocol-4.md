# Round protocol 4: decoys that nobody knows

## Problem

Rivals are members. Each supplies decoys, sees whether its own were used, and so samples the real count. These simulated AUCs are for recognizing the
busiest author, where 0.5 is a guess:

| Attacker | 6,000 members, 40 entries/s | 10,000 members, 200 entries/s | 12 members |
| --- | ---: | ---: | ---: |
| One passive member | 0.59 | 0.76 | 1.00 |
| One group and four members | 0.70 | 0.96 | 1.00 |

Suppliers also cost K x cells of upload and of work on the critical path, and they are the reason for most of the hold rule's 1,000 lines.

## Design

The three aggregators compute the decoys jointly, so that no group and no member can recognize one. The DPF, its audit, the count proofs, the masked
total, commit-then-reveal, consensus and `ledger.Entry` stay. The package comments are the specification.

| Part | Package | Page |
| --- | --- | --- |
| Every byte string is an attempt; session keys | `crypto/attempt`, `model/keys.pml` | [Uniform attempts](uniform-attempts.md) |
| Cells of 1,152 bytes with a tag of degree 2 | `crypto/cell`, `crypto/peeling`, `crypto/gf128` | [Joint decoys](joint-decoys.md) |
| Decoys in replicated secret sharing | `crypto/decoy`, `crypto/bitmatrix`, `crypto/selection` | The same |
| The aggregators' session, up to the opened table | `protocol/combine` | The same |
| One FIFO rule, and the table's size | `member/private/release`, `protocol/sizing` | [FIFO release](fifo-release.md) |

[The switch](protocol-4-switch.md) describes how servers and members use them.

Rejected in the two design reviews:

| Option | Gain | Why not |
| --- | --- | --- |
| Key tables, so that the DPF carries only keys | Upload of 60 instead of 105 KB | One aggregator's memory gives two groups every author of a round |
| Rows of several cells per seed | 12% less upload at K = 640 | The audit limits rows, so a member's garbage multiplies |
| Several lanes for a busy member | No larger write for all | A lane count says who is busy |
| One key per round, with durable grants | Members need no new key after a failover | A restart or an old disk grants a round twice |
| A token bucket per member | | A few rounds near the threshold suffice for colluders |

What remains: two groups learn the count. So do about `(K - L - 4 sqrt(L)) / W` colluding members that claim counts until tables overflow, where L is
the honest count. The derived tables tolerate four.

## Evidence

Every finding of the reviews that still applies has a test with a dishonest double. `test/defences` removes each defence in a compiler overlay, and
requires that test to fail by an assertion.

| Finding | Test |
| --- | --- |
| A group gives some members other keys | `TestOtherKeysForSomeMembersAreCaught`; `keys-bug-any-member-key` |
| A second table opens the first | `TestSecondTableOpensNoUndecidedAttempt`, which first shows that the attack works under one key; the `keys-` cases |
| The tag misses an element, or lacks its square or constant | `TestBlindOffsetsInvalidateACell`, `TestCellIsValidOnlyInItsTable` |
| Members make tags collide, or repeat an attempt | `TestValuesWithEqualTagsStayDistinct`, `TestRepeatedAttemptIsListedOnce` |
| The batch check fails selectively | `TestGuessOfASecretBitAlwaysAborts`, `TestEveryErrorIsDetected`, `TestChangedMessageAbortsWhateverTheCount` |
| Real attempts are not uniform | `TestGroupCannotTellRealAttemptsFromDecoys` |
| Torsion in shares or keys; decoding that fails | `TestTorsionInSharesChangesNoEntry`, `TestEveryStringDecrypts` |
| A repeated generator repeats a nonce | `TestRepeatedRandomnessRepeatsNoNonce` |
| An entry is saved again | `TestSavedEntryCannotBeSavedAgain` |
| A garbler inputs other secret bits | `TestGarblerCannotInputOtherSecretBits` |
| Decoys serve twice, or a failure adds none silently | `TestDecoysServeOneTable`, `TestFailureLeavesNothingToUse` |
| A sum leaves unmasked, early, or after an overflow | `TestSharesThatLeaveAGroupAreUniform`, `TestSumWaitsForBothCommitments`, `TestNoSumLeavesAfterAnOverflow` |

These run against the workers and aggregators, or against whole servers and members:

| Attack | Test | Removal in `test/defences` |
| --- | --- | --- |
| A second table after a restart, a second aggregator, a new duration or a clock step | `TestRepeatedRoundOpensNoTableUnderItsEarlierKeys`; every sum in the simulator, also with old disks | Three |
| Other keys for some members | `TestAttemptsUnderOtherKeysEnterNoTable`, `TestOneServerWithOtherKeysCostsNoRound` | One each |
| An error in a message, whatever the count | `TestDeviationFromPaddedRoundRevealsNoRealCount` | Only against the packages' tests, since removals run the short tier |
| A sum after an overflow | `TestForcedOverflowOpensNoTableAndKeepsDecoys` | One |
| A classifier with one group's view | `TestCuriousServers` | It plants its own leaks |
| Saving an entry again | `TestReplayedCiphertextsAndEntriesAreDropped` | Only against the package's test, which forges the signature |

The classifier is naive Bayes on the eight best of about 18,000 bits, trained on half of the samples. It finds marks of single bits and of the features that
it is given, and proves nothing about others.

| Question | Samples | AUC, and its standard error |
| --- | ---: | --- |
| Real or decoy, from the attempt, its plaintext, its points' torsion and branches, its position and one group's components | 16,000 | 0.499, 0.006 |
| Empty or full round, from the ends of every body that one group receives, and its circuit output; groups 0, 1 and 2 | 20,000 | 0.504, 0.493, 0.504; 0.006 |

The second gave 1.000 at first. The fixture reused one count proof per value, and an opening shows the top four bits of a share, which its 248-bit mask does not
cover. Real shares are uniform, so those bits say nothing. A later run of 100 samples gave 0.78, or 3.4 standard errors. Over 200 such runs for each group, the
standardized results had means of -0.01, -0.03 and -0.13 and deviations of 1.03, 0.99 and 0.98, so that was chance. The short tier now uses 400.
