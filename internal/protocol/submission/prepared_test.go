package submission_test

import (
	"bytes"
	"io"
	"reflect"
	"slices"
	"testing"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/crypto/count"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/internal/protocol/submission/submissiontest"
	"meridian.example/meridian/internal/testutil"
)

// inputs are the arguments of Prepare and Finish.
type inputs struct {
	round                submission.Round
	member               uint32
	allowance, usedCount int
	entropy              []byte
	random               io.Reader
	attempts             []attempt.Attempt
}

func newInputs() *inputs {
	return &inputs{round: newRound(20, 4), allowance: 8, usedCount: 1, entropy: testEntropy, random: newRandom(1), attempts: generateAttempts(newRandom(2))}
}

func (i *inputs) prepareSubmission() (*submission.Prepared, error) {
	return submission.Prepare(i.round, i.member, i.allowance, i.entropy, i.random)
}

func buildEditedParts(t *testing.T, edit func(*inputs)) submissiontest.Parts {
	t.Helper()
	i := newInputs()
	edit(i)
	prepared, err := i.prepareSubmission()
	testutil.RequireSuccess(t, err)
	late, err := prepared.Finish(testKeys, i.attempts, i.usedCount)
	testutil.RequireSuccess(t, err)
	return submissiontest.Parts{Early: prepared.GetEarlyParts(), Late: late}
}

// hasEqualBlock reports whether first and second have 16 equal bytes at a multiple of 16.
func hasEqualBlock(first, second []byte) bool {
	for offset := 0; offset+16 <= len(first); offset += 16 {
		if bytes.Equal(first[offset:][:16], second[offset:][:16]) {
			return true
		}
	}
	return false
}

// listSecrets returns late without its keys, and without the last two responses, which are zero at an allowance of 8.
func listSecrets(late []byte) []byte {
	proofOffset, lastOffset := len(late)-count.ShareSize-count.ProofSize, len(late)-count.ShareSize-32
	return slices.Concat(late[:proofOffset-len(testKeys)], late[proofOffset:lastOffset-2*32], late[lastOffset:])
}

func TestSizesAndEarlyPartsAreIndependentOfWrites(t *testing.T) {
	parameters := newInputs().round.Configuration.Parameters
	testutil.RequireEqual(t, "upload to all groups", 3*(submission.GetEarlySize(parameters)+submission.GetLateSize(parameters)), 105_414)
	idle := buildEditedParts(t, func(i *inputs) { i.usedCount = 0 })
	busy := buildEditedParts(t, func(i *inputs) { i.usedCount = 8 })
	testutil.RequireEqual(t, "early parts are equal", reflect.DeepEqual(idle.Early, busy.Early), true)
	for group := range idle.Late {
		testutil.RequireEqual(t, "early size", len(idle.Early[group]), submission.GetEarlySize(parameters))
		testutil.RequireEqual(t, "late size without writes", len(idle.Late[group]), submission.GetLateSize(parameters))
		testutil.RequireEqual(t, "late size with writes", len(busy.Late[group]), submission.GetLateSize(parameters))
	}
}

func TestEveryInputChangesAllRandomness(t *testing.T) {
	original := buildEditedParts(t, func(*inputs) {})
	if !reflect.DeepEqual(original, buildEditedParts(t, func(i *inputs) { i.attempts[1][0]++ })) {
		t.Error("the parts differ although only an unused attempt does")
	}
	for name, edit := range map[string]func(*inputs){
		"random":        func(i *inputs) { i.random = newRandom(3) },
		"entropy":       func(i *inputs) { i.entropy = []byte("a later clock") },
		"ledger":        func(i *inputs) { i.round.LedgerID[0]++ },
		"configuration": func(i *inputs) { i.round.Configuration.Sequence++ },
		"round":         func(i *inputs) { i.round.Number++ },
		"member":        func(i *inputs) { i.member++ },
		"allowance":     func(i *inputs) { i.allowance-- },
	} {
		if parts := buildEditedParts(t, edit); hasEqualBlock(parts.Early[0], original.Early[0]) || hasEqualBlock(listSecrets(parts.Late[0]), listSecrets(original.Late[0])) {
			t.Errorf("16 bytes repeat with another %s", name)
		}
	}
	proofOffset := len(original.Late[0]) - count.ProofSize - count.ShareSize - len(testKeys)
	for name, edit := range map[string]func(*inputs){
		"value": func(i *inputs) { i.attempts[0][0]++ },
		"count": func(i *inputs) { i.usedCount++ },
	} {
		if hasEqualBlock(listSecrets(buildEditedParts(t, edit).Late[0])[proofOffset:], listSecrets(original.Late[0])[proofOffset:]) {
			t.Errorf("16 bytes of the count proof or share repeat with another %s", name)
		}
	}
}

func TestFinishSucceedsOnce(t *testing.T) {
	i := newInputs()
	prepared, err := i.prepareSubmission()
	testutil.RequireSuccess(t, err)
	testutil.RequireEqual(t, "allowance", prepared.GetAllowance(), i.allowance)
	late, err := prepared.Finish(testKeys, i.attempts, 0)
	testutil.RequireSuccess(t, err)
	expected := slices.Clone(late[0])
	_, err = prepared.Finish(testKeys, i.attempts, 1)
	requireError(t, err, submission.ErrFinished)
	testutil.RequireEqual(t, "late part is unchanged", bytes.Equal(late[0], expected), true)

	erased, err := i.prepareSubmission()
	testutil.RequireSuccess(t, err)
	erased.Erase()
	erased.Erase()
	_, err = erased.Finish(testKeys, i.attempts, 1)
	requireError(t, err, submission.ErrFinished)
}

func TestInvalidInputsAreRefused(t *testing.T) {
	for expected, edit := range map[string]func(*inputs){
		"allowance is 0":   func(i *inputs) { i.allowance = 0 },
		"allowance is 9":   func(i *inputs) { i.allowance = 9 },
		"entropy is empty": func(i *inputs) { i.entropy = nil },
		"unexpected EOF":   func(i *inputs) { i.random = io.LimitReader(i.random, 31) },
		"outside 0 to 2":   func(i *inputs) { i.allowance, i.usedCount = 2, 3 },
		"outside 0 to 8":   func(i *inputs) { i.usedCount = -1 },
	} {
		i := newInputs()
		edit(i)
		prepared, err := i.prepareSubmission()
		if err == nil {
			_, err = prepared.Finish(testKeys, i.attempts, i.usedCount)
		}
		testutil.RequireErrorContains(t, err, expected)
	}
}
