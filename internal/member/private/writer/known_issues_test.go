package writer

import (
	"bytes"
	"encoding/json"
	"errors"
	"testing"

	"meridian.example/meridian/disclosure"
	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

// A record that is queued in a pause must be cancellable. The member is killed in the pause's first round.
func TestKnownIssueKillAtTheStartOfAPausePreventsCancellation(t *testing.T) {
	h := newArchiveHarness(t)
	h.saveAll(newRecord("saved", "member-1"))
	h.restartInPause(h.disk)
	_, err := h.writer.Cancel(h.submitAll(newRecord("never sent", "member-1"))[0])
	testutil.ExpectFailure(t, ErrUnconfirmed, err)
}

// A disclosure must hide the recipients. The attacker has the author's key file from before
// a rotation, and guesses the idempotency key.
func TestKnownIssueDisclosureAndRetiredKeyConfirmRecipients(t *testing.T) {
	errRecipientConfirmed := errors.New("the disclosure shows the request tag that the retired key yields for the true recipient")
	author := newArchiveHarness(t)
	author.changeOwnKey(false)
	author.restartMember(author.disk)
	id := author.saveAll(newRecord("gate in", "member-2"))[0]
	var file bytes.Buffer
	author.requireSuccess(author.sent.DiscloseRecord(&file, id))
	var parsed struct{ Messages []disclosure.Message }
	author.requireSuccess(json.Unmarshal(file.Bytes(), &parsed))
	message := parsed.Messages[0]
	disclosed := seal.OpenWithKeys(author.chain.Tip.LedgerID, message.Entries[0].Entry, seal.Keys{Entry: seal.Key(message.Keys[0])})
	isConfirmed := func(recipient string) bool {
		attacker := newHarness(t)
		guess := must.Get(attacker.writer.outbox.FindItem(attacker.submitAll(newRecord("gate in", recipient))[0]))
		tag := seal.ComputeRequestTag(guess.Seeds[0])
		return bytes.Contains(disclosed.Plaintext[:], tag[:])
	}
	var result error
	if isConfirmed("member-2") && !isConfirmed("member-1") {
		result = errRecipientConfirmed
	}
	testutil.ExpectFailure(t, errRecipientConfirmed, result)
}
