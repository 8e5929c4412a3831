# Tests that the switch changed or deleted

This lists every test that [the switch](protocol-4-switch.md) or its repair changed in what it requires, for a check by somebody else. `git diff 444633f ae53890` has the first two tables. Changes of names and types alone are left out.

## Changed by the switch

| Test | Change | Is it weaker? |
| --- | --- | --- |
| `TestRoundSurvivesAFailoverBeforeItsAudit` | Became `TestRoundSurvivesAFailoverBeforeItsSubmissions` and `TestFailoverAfterTheSubmissionsOpensNoTable` | **Yes.** A failover between the submissions and the audit now voids the round, or a key could open two tables. `TestVoidRoundsOfAChangeOfAggregator` bounds the cost |
| `TestWorkerWithTwoAggregatorsReleasesItsSharesOnce` | Became `...ReleasesNoShare`, since the second aggregator's verdict is void | It no longer sent two valid verdicts. `TestCountSharesLeaveOnceDespiteTwoAggregators` does that again |
| `TestSharesAreCombinedDuringRecovery` | A candidate that was locked before the restart may precede the expected round | By one block. The expected round must still be saved |
| `TestReplayedCiphertextsAndEntriesAreDropped` | A replayed attempt is saved as a random entry instead of dropped. The block must lack the original's key | No: every string is an attempt |
| `TestDeviationFromPaddedRoundRevealsNoRealCount` | "Other coin" and "other decoy keys" became "other blinding" and "random table share". Three cases are new. Two expect `failed_padding` instead of `invalid_message`. The compared view omits the decoys' steps, which precede any count | No |
| `TestServersRetainNoShareOrUnsavedAttempt` | Searches for the bodies of all session steps but the sums | No: sums were no padding step |
| `TestOverflowingTableStaysInItsWorkers` | Became `...InItsGroups` | **Yes.** Workers send their tables with the count sums, so the own aggregator gets its group's share |
| `TestSuppliersIgnoreAttemptWindowAndBarrier` | Became `TestTablesArePaddedOutsideAttemptWindowAndBarrier` | No |
| `TestMembersWithBadProofsDecoysOrCountsVoidNoRound` | Wrong keys replace bad decoys | No |
| `TestInvalidSubmissionsAffectNoHonestEntry` | 512 cells instead of 260, and no case of an unscheduled decoy | No |
| `TestKnownIssueSuppliersRecognizeABusyMember` | Became the ordinary `TestRivalDoesNotRecognizeABusyMember` | No |
| `test/countleak` | Models the selection instead of running it, and compares the model with real servers | The strategy that silences suppliers is gone |
| The simulator | Crashes at the new steps, among them the keys and two of the decoys' steps. Five planted bugs moved to the new code | No |
| `test/network`, `test/wire`, `test/faults`, `test/cluster` | Expect one upload size for all members. A scaled roster has 8 writes instead of 4 | No |

## Deleted by the switch

| Tests | Successors |
| --- | --- |
| `TestAlteredPaddingIsRefused` | `TestEveryAlteredByteIsRefused` |
| `crypto/table`: decoding, dishonest and partial writes, vectors, the fuzzer | The same in `crypto/cell`; `TestEveryBitOfASlotIsUniform` |
| `padding`: modified messages, substituted masks and replays | `TestChangedMessageAbortsWhateverTheCount`; the cases "earlier ..." of `TestDeviationFromPaddedRoundRevealsNoRealCount` |
| `TestGarblerCannotSubstituteInputs` | `TestGarblerCannotInputOtherSecretBits` |
| `TestDifferentAcceptedSetsReleaseNoLabels`, `TestTranscriptCoversEveryInput` | `TestGroupsThatDisagreeRevealNothing` |
| `TestMalformedMessageIsTerminal`, `TestMaskCoversOneAcceptedSet` | `TestInvalidInputsAbort`, `TestOnlyOneSessionOfAKeyGetsItsInput` |
| `TestOneGroupLearnsNeitherTotalNorSelection` | `TestGroupCannotTellAnEmptyRoundFromAFullOne` |
| `TestTableIsFilledToAttemptCount`, `TestTableHoldsAttemptCountForEveryRealCount`, `TestSelectionMatchesFormula` | `TestBlockHasEveryEntryAndKInAll`, `TestWholeRound`, `TestSelectedBundlesHoldTheShortfall` |
| `TestPairSecretsNeverReachThirdGroup`, `TestEraseOverwritesSecrets` | Had none, and are now ported to `combine` |
| `TestThreeShortMessagesRemainAfterSetAccepted` | None. It fixed the number of steps on the critical path, which benchmarks measure |
| The suppliers' schedule, the choice among their decoys, too few decoys, `TestExcludedSuppliersVoidTheRoundBeforeAnySum`, `TestRotationCountMatchesEnumeration` | None: the mechanism is gone |

## Changed afterwards

| Test | Change | Reason |
| --- | --- | --- |
| "Overdue omission alternating with void rounds" | One scenario has the target at the aggregator. Another has it at the standby, without the two deviations of the aggregator's worker | The target no longer returns to that worker, so those changed no frame. The commit also has the earlier demotion in `liveness/faults.go` |
| The simulator's load scenarios | Links are provisioned for at least 13 KB per member, the submission's size before the switch. The table is unchanged | The links had halved with the submission. A first fix used 5 writes instead of 2, which also doubled the late part |
| `TestWorkerWithTwoAggregatorsReleasesNoShare`, `TestHonestGroupReleasesOneSumPerRound` | The first aggregator's heartbeats say that it is not ready, instead of being dropped. No assertion changes | A silent aggregator now keeps the round, so both tests reported that no second one had appeared |
| `TestReportFromOldHeartbeatsAnswersNoLaterRead` | Five cuts, each in its own cluster | Only the first of four reached a stand-alone worker |
| Three planted bugs: retired keys prove a fork, renumbered rounds, a round used twice | Each has a scenario instead of random seeds. The first must violate convergence instead of resumption | They needed hundreds of seeds, and the first was "found" by a resumption after 5.56 s |
| The planted slow scan of a member | A scenario instead of 557 seeds. It must violate convergence instead of repair | The writer waits for the damaged block, so that check comes first |
| Two planted bugs: a vote below a witness, restored replicas that wait | Existing scenarios instead of 200 and 132 seeds. The first must violate agreement instead of the single vote | The job took 1,179 s of CI's 1,200 |
| The simulator's tables | 8, 8 or 24 cells instead of 8, 8 or 16 | That covers folded indices |
| Tests of invalid and earlier cell counts | 136 is valid, and 132 is not | [Jamming](jamming.md#the-cell-count-after-joint-decoys) |
