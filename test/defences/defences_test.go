// Package defences removes each defence of round protocol 4 in a compiler overlay, and checks
// that the test of the corresponding attack then fails.
package defences

import (
	"os/exec"
	"strings"
	"testing"

	"meridian.example/meridian/internal/testutil"
)

const (
	attemptPackage    = "internal/crypto/attempt"
	cellPackage       = "internal/crypto/cell"
	decoyPackage      = "internal/crypto/decoy"
	combinePackage    = "internal/protocol/combine"
	submissionPackage = "internal/protocol/submission"
	aggregatorPackage = "internal/server/aggregator"
	adversaryPackage  = "test/adversary"
	releasePackage    = "internal/member/private/release"

	classifierTest    = "TestGroupCannotTellRealAttemptsFromDecoys"
	secondTableTest   = "TestSecondTableOpensNoUndecidedAttempt"
	repeatedRoundTest = "TestRepeatedRoundOpensNoTableUnderItsEarlierKeys"
	nonceTest         = "TestRepeatedRandomnessRepeatsNoNonce"
)

// removal is a planted bug, and the test that must expose it.
type removal struct {
	name, testPackage, testName string
	edits                       []testutil.Edit
}

// newRemoval takes pairs of an original text of the file at path and its replacement.
func newRemoval(name, testPackage, testName, path string, texts ...string) removal {
	r := removal{name: name, testPackage: testPackage, testName: testName}
	for ; len(texts) > 0; texts = texts[2:] {
		r.edits = append(r.edits, testutil.ReplaceSource(path, texts[0], texts[1]))
	}
	return r
}

var removals = []removal{
	// Keys and second tables.
	newRemoval("the audit counts lists under other keys", "internal/server/aggregator", "TestFailoverAfterTheSubmissionsOpensNoTable",
		"internal/server/aggregator/audit.go", "list.Keys != digest", "$0 && false"),
	newRemoval("keys change until the take", "internal/member/public", "TestFinalKeysIgnoreLaterFrames",
		"internal/member/public/session_keys.go", "isFinal && k.selected.round == round", "$0 && false"),
	newRemoval("keys change without limit", "internal/member/public", "TestGroupCannotRepeatTheWritersWork",
		"internal/member/public/session_keys.go", "k.changeCount+1", "0"),
	newRemoval("a muted member counts", "internal/member/public", "TestMemberThatDelayedFramesMuteIsNoParticipant",
		"internal/member/public/session_keys.go", "n.withholdIfMuted(number)", "$0 && false"),
	newRemoval("a member counts during its barrier", adversaryPackage, "TestMemberCountsOnlyInRoundsInWhichItCanWrite",
		"internal/member/public/shares.go", "n.isWriterMuted(state, r.header.Round)", "false"),
	newRemoval("a table of mostly muted members has their attempts", adversaryPackage, "TestTableOfMostlyMutedMembersHasOnlyDecoys",
		aggregatorPackage+"/bundle.go", "r.audit.acceptedCount-r.audit.mutedCount <", "r.audit.acceptedCount <"),
	newRemoval("an entry of a replaced round is sent again", "internal/member/private/writer", "TestEntryOfAReplacedRoundNeverRecurs",
		"internal/member/private/writer/decide.go", "case progress.MayBeExposed:", "case false:"),
	newRemoval("keys change while a dial pauses the writer", "internal/member/public", "TestKeyChangeDuringADialPauseIsAMiss",
		"internal/member/public/session_keys.go", "k.changedRound == selected.round", "$0 && false"),
	newRemoval("the latest frame always wins", "test/adversary", "TestOneServerWithOtherKeysCostsNoRound",
		"internal/member/public/session_keys.go", "announced[0], announced[1])", "announced[1], announced[1])"),
	newRemoval("audit lists may name other keys", combinePackage, "TestOtherKeysForSomeMembersAreCaught",
		combinePackage+"/session.go", "digest != context.GetDigest()", "$0 && false"),
	newRemoval("workers list submissions under other keys", submissionPackage, "TestSubmissionUnderOtherKeysIsNotListed",
		submissionPackage+"/release.go", " && parts.keys == keys", ""),
	newRemoval("aggregators do not compare keys", combinePackage, "TestOtherKeysForSomeMembersAreCaught",
		combinePackage+"/select.go", "s.accepted.Hash[:], keys,", "s.accepted.Hash[:], keys[:0],"),
	newRemoval("session ignores a retired key", combinePackage, secondTableTest,
		combinePackage+"/session.go", "accepted.Keys[s.group]); err != nil", "$0 && false"),
	newRemoval("key is not retired", combinePackage, secondTableTest, attemptPackage+"/key.go", "delete(s.keys, round)", ""),
	newRemoval("nonce repeats after a clock step", combinePackage, secondTableTest, attemptPackage+"/key.go", "s.nonceCount++", ""),
	newRemoval("nonce repeats after a restart", combinePackage, secondTableTest, attemptPackage+"/key.go", "fresh[:], entropy)", "entropy)"),
	newRemoval("nonce relies on the generator alone", attemptPackage, "TestKeyStoreRetiresEachKeyOnce", attemptPackage+"/key.go", "fresh[:], entropy)", "fresh[:])"),
	newRemoval("key ignores the nonce", combinePackage, secondTableTest, attemptPackage+"/key.go", "round.Encode(), nonce[:])", "round.Encode())"),
	newRemoval("key ignores the configuration", attemptPackage, "TestSessionKeyCoversAllItsInputs", attemptPackage+"/context.go", "r.ConfigurationHash[:]...", "r.LedgerID[:]..."),
	newRemoval("sum leaves before the commitments", combinePackage, "TestSumWaitsForBothCommitments",
		combinePackage+"/stages.go", "{step: StepCommitment,", "{step: noStep,"),
	newRemoval("commitment is not checked", combinePackage, "TestChangedMessageAbortsWhateverTheCount", combinePackage+"/reveal.go", "!isCommitted[side]", "$0 && false"),
	newRemoval("commitment omits the group", combinePackage, "TestCopiedCommitmentIsRefused", combinePackage+"/reveal.go", "{group}, ", ""),

	// The same attacks against whole servers and members.
	newRemoval("servers' keys ignore the nonce", aggregatorPackage, repeatedRoundTest, attemptPackage+"/key.go", "round.Encode(), nonce[:])", "round.Encode())"),
	newRemoval("servers' nonces ignore the clock", aggregatorPackage, repeatedRoundTest, aggregatorPackage+"/keys.go", "now.UnixNano()", "0"),
	newRemoval("servers' nonces repeat after a clock step", aggregatorPackage, repeatedRoundTest, attemptPackage+"/key.go", "s.nonceCount++", "s.nonceCount = round.Number"),
	newRemoval("replicas vote for any nonce", "internal/server/replica", "TestCandidateWithAForeignKeyGetsNoPrevote",
		"internal/server/replica/decryption.go", "named.Nonce) == named", "$0 || true"),
	newRemoval("servers open attempts under other keys", adversaryPackage, "TestAttemptsUnderOtherKeysEnterNoTable",
		submissionPackage+"/release.go", " && parts.keys == keys", ""),
	newRemoval("servers open an overflowed table", adversaryPackage, "TestForcedOverflowOpensNoTableAndKeepsDecoys", combinePackage+"/select.go", "if isOverflow {", "if false {"),
	newRemoval("servers pass on every change of keys", adversaryPackage, "TestChangingKeysCauseFewFrames",
		"internal/protocol/keys.go", "l.changeCount <= maxKeyChangeCount", "true"),

	// Attempts.
	newRemoval("nonces ignore the context", attemptPackage, nonceTest, attemptPackage+"/encrypt.go", "e.context.digest[:], payload", "payload"),
	newRemoval("nonces ignore the payload", attemptPackage, nonceTest, attemptPackage+"/encrypt.go", "e.context.digest[:], payload", "e.context.digest[:]"),
	newRemoval("nonces ignore the one-time key", attemptPackage, nonceTest, attemptPackage+"/encrypt.go", "seed, fresh[:]", "fresh[:]"),
	newRemoval("signature ignores the context", attemptPackage, "TestSavedEntryCannotBeSavedAgain",
		attemptPackage+"/context.go", `"attempt/challenge", c.digest[:],`, `"attempt/challenge",`),
	newRemoval("signature ignores the length", attemptPackage, "TestSavedEntryCannotBeSavedAgain", attemptPackage+"/context.go", "plaintext[lengthOffset:]", "plaintext[dataOffset:]"),
	newRemoval("signature ignores its commitment", attemptPackage, "TestChallengeCoversTheCommitment", attemptPackage+"/context.go", "plaintext[:responseOffset], ", ""),
	newRemoval("head ignores the body", attemptPackage, "TestBlindChangeDestroysThePayload", attemptPackage+"/context.go", "c.digest[:], encrypted[:])", "c.digest[:])"),
	newRemoval("cipher key omits a share", attemptPackage, "TestTwoGroupsCannotDecrypt", attemptPackage+"/context.go", "shares[:GroupCount*", "shares[:2*"),
	newRemoval("shares keep their torsion", attemptPackage, "TestTorsionInSharesChangesNoEntry", attemptPackage+"/batch.go", "points[index].MultByCofactor(", "points[index].Set("),
	newRemoval("weights ignore the shares", attemptPackage, "TestIncorrectSharesAreRefused", attemptPackage+"/batch.go", "[]byte{byte(group)}, encodedShares)", "[]byte{byte(group)})"),
	newRemoval("recovered keys keep their torsion", attemptPackage, "TestEveryStringDecrypts", attemptPackage+"/elligator.go", "output.MultByCofactor(r.decodePoint(output))", "r.decodePoint(output)"),
	newRemoval("members accept altered padding", "internal/protocol/delivery", "TestEveryAlteredByteIsRefused",
		"internal/protocol/delivery/announcement.go", "digest != a.PaddingDigest", "$0 && false"),

	// Uniformity of real attempts.
	newRemoval("points lack torsion", combinePackage, classifierTest, attemptPackage+"/elligator.go", "choices>>bit&1", "0"),
	newRemoval("points lack torsion of order 8", combinePackage, classifierTest, attemptPackage+"/elligator.go", "choices>>bit&1", "choices&^1>>bit&1"),
	newRemoval("one branch is used", combinePackage, classifierTest, attemptPackage+"/elligator.go", "choices>>3&1", "0"),
	newRemoval("one root is used", combinePackage, classifierTest, attemptPackage+"/elligator.go", "choices>>4&1", "0"),
	newRemoval("response is canonical", combinePackage, classifierTest, attemptPackage+"/encrypt.go", "|= spareBits", "|= spareBits & 0"),
	newRemoval("length is canonical", combinePackage, classifierTest, attemptPackage+"/encrypt.go", "!= len(payload) {", "!= 0 {"),
	newRemoval("slots have spare bits of zero", submissionPackage, "TestEveryBitOfASlotIsUniform",
		submissionPackage+"/prepared.go", "cell.Slot(source.Uint64())", "$0 & 0x7f007f007f"),

	// Cells.
	newRemoval("tag omits the last element", cellPackage, "TestBlindOffsetsInvalidateACell", cellPackage+"/cell.go", "last.Multiply(*last)", "gf128.Element{}"),
	newRemoval("tag does not square", cellPackage, "TestBlindOffsetsInvalidateACell", cellPackage+"/cell.go", "last.Multiply(*last)", "last.Add(gf128.Element{})"),
	newRemoval("tag lacks its constant", cellPackage, "TestCellIsValidOnlyInItsTable", cellPackage+"/cell.go", ".Add(f.constant)", ""),
	newRemoval("values are identified by their tags", cellPackage, "TestValuesWithEqualTagsStayDistinct", "internal/crypto/peeling/peeling.go",
		"value := d.byCell[string(cell)]", "value := d.byCell[string(cell[len(cell)-16:])]", "d.byCell[string(cell)] =", "d.byCell[string(cell[len(cell)-16:])] ="),
	newRemoval("repeated attempts stay", cellPackage, "TestRepeatedAttemptIsListedOnce", "internal/crypto/peeling/peeling.go", " && !isListed[string(ciphertext)]", ""),

	// Decoys.
	newRemoval("products are not checked", decoyPackage, "TestEveryErrorIsDetected",
		decoyPackage+"/party.go", "p.step-len(p.plan.layers) == stepMACCheck", "true"),
	newRemoval("MACs are not checked", decoyPackage, "TestGuessOfASecretBitAlwaysAborts",
		decoyPackage+"/party.go", "p.step-len(p.plan.layers) == stepMACCheck", "false"),
	newRemoval("residuals are added", decoyPackage, "TestGuessOfASecretBitAlwaysAborts", decoyPackage+"/party.go",
		"p.step-len(p.plan.layers) == stepMACCheck", "true",
		"residual, plain = p.macSum, p.leftSum", "residual.addScaled(gf128.Element{1}, p.macSum); plain.addScaled(gf128.Element{1}, p.leftSum)"),
	newRemoval("products are checked first", decoyPackage, "TestGuessOfASecretBitAlwaysAborts",
		decoyPackage+"/party.go", "p.step-len(p.plan.layers) == stepMACCheck", "p.step-len(p.plan.layers) == stepProductCheck"),
	newRemoval("products have equal weights", decoyPackage, "TestErrorsInTwoProductsDoNotCancel",
		decoyPackage+"/party.go", "source.generateElements(p.plan.getLength(g.output))", "slices.Repeat([]gf128.Element{{1}}, p.plan.getLength(g.output))"),
	newRemoval("terms are not masked", decoyPackage, "TestSharesThatLeaveAGroupAreUniform", decoyPackage+"/party.go", "source.addElements(terms)", "_ = source"),
	newRemoval("table is not masked", decoyPackage, "TestSharesThatLeaveAGroupAreUniform", decoyPackage+"/decoys.go", "pad.XORKeyStream(cells, cells)", "_ = pad"),
	newRemoval("decoys serve twice", decoyPackage, "TestDecoysServeOneTable", decoyPackage+"/decoys.go", "defer d.Erase()", ""),
	newRemoval("failed party continues", decoyPackage, "TestFailureLeavesNothingToUse", decoyPackage+"/party.go", "\t\tp.Erase()\n", ""),
	newRemoval("one pair has no secret bits", combinePackage, "TestGroupCannotTellAnEmptyRoundFromAFullOne",
		decoyPackage+"/party.go", "\t\tclear(drawn)\n", "$0 if p.unit[side][0] == 1 { p.secretBits[side] = gf128.Element{} }\n"),

	// The selection.
	newRemoval("pair labels are not checked", combinePackage, "TestGarblerCannotInputOtherSecretBits", "internal/crypto/selection/evaluate.go", "isValid != 1", "isValid < 0"),
	newRemoval("common labels are not compared", combinePackage, "TestGarblerCannotInputOtherSecretBits", combinePackage+"/select.go", "digestGroup)) != 1", "digestGroup)) < 0"),
	newRemoval("output is not authenticated", combinePackage, "TestChangedMessageAbortsWhateverTheCount", "internal/crypto/selection/garble.go", "encodeOutput(labels)) != 1", "encodeOutput(labels)) < 0"),
	newRemoval("sum leaves after an overflow", combinePackage, "TestNoSumLeavesAfterAnOverflow", combinePackage+"/select.go", "if isOverflow {", "if false {"),

	// The release rule.
	newRemoval("lost rounds return no time", releasePackage, "TestTablesHoldFourColluders", releasePackage+"/release.go", "if isStarted && hasTable && participation == ParticipationAccepted {", "if isStarted {"),
	newRemoval("backlog is released at once", releasePackage, "TestTablesHoldFourColluders", releasePackage+"/release.go", "span := r.getSpan()", "span := 1000*r.getSpan()"),
	newRemoval("span grows with the backlog", releasePackage, "TestVoidRoundsNeverWidenTheSpan", releasePackage+"/release.go", "span := r.getSpan()", "span := r.getSpan()+r.held.computeLength()/100000"),
	newRemoval("retries leave the backlog its room", releasePackage, "TestTablesHoldFourColluders", releasePackage+"/release.go", "min(spare, maxDamagedSpare)", "min(spare, 1000)"),
	newRemoval("backlog resumes as the damage ends", releasePackage, "TestTablesHoldFourColluders", releasePackage+"/release.go", "hasExcess := r.", "hasExcess := false && r."),
	newRemoval("backlog resumes as throttling ends", releasePackage, "TestTablesHoldFourColluders", releasePackage+"/release.go", "max(r.throttledCount-2, 0)", "0"),
	newRemoval("lists start regardless of their writes", releasePackage, "TestVoidRoundsAccumulateNoLists", releasePackage+"/writes.go", "positionsPerRound * listWriteCount", "1000 * listWriteCount"),
	newRemoval("lists ignore the backlog", releasePackage, "TestTablesHoldFourColluders", releasePackage+"/writes.go", "CountListWrites(roundCount)", "CountListWrites(0)"),
	newRemoval("lists ignore a reduced allowance", releasePackage, "TestTablesHoldFourColluders", releasePackage+"/writes.go", "r.throttledCount > maxBriefThrottle", "false"),
}

func TestRemovalsMatchTheSource(t *testing.T) {
	for _, r := range removals {
		t.Run(r.name, func(t *testing.T) { testutil.WriteOverlay(t, r.edits...) })
	}
}

func TestRemovalIsDetected(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, r := range removals {
		t.Run(r.name, func(t *testing.T) {
			t.Parallel()
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-short", "-vet=off", "-overlay", testutil.WriteOverlay(t, r.edits...),
				"-run", "^"+r.testName+"$", "meridian.example/meridian/"+r.testPackage).CombinedOutput()
			if text := string(output); !strings.Contains(text, "--- FAIL: "+r.testName) || strings.Contains(text, "panic:") {
				t.Errorf("%s does not fail by an assertion:\n%s", r.testName, text)
			}
		})
	}
}
