package writer

import (
	"errors"
	"slices"
	"testing"

	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// To a writer, a succession that replaces a decrypted round is a later block without the round's entries.
// The member accepts the succession by a restart.
func TestKnownIssuePublicEntryOfAReplacedRoundRecursAfterARestart(t *testing.T) {
	h := newHarnessWithOrderSetting(t, nil)
	h.submitAll(newPublic("notice", ""))
	decrypted := h.sendRound()
	testutil.RequireEqual(t, "entry count of the replaced round", len(decrypted), 1)
	h.appendBlock(h.view.NextRound - 1)
	h.requireSuccess(h.openWriter())

	errLinked := errors.New("the entry of the replaced round recurs after the restart")
	var result error
	for range 30 {
		h.advanceWriter()
		entries := h.sendRound()
		h.appendBlock(h.view.NextRound-1, entries...)
		if slices.ContainsFunc(entries, func(entry ledger.Entry) bool { return entry.ID() == decrypted[0].ID() }) {
			result = errLinked
		}
	}
	testutil.ExpectFailure(t, errLinked, result)
}
