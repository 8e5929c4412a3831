package writer

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"

	"meridian.example/meridian/disclosure"
	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

// The attacker has the author's key file from before a rotation, and guesses the whole request.
func TestDisclosureAndRetiredKeyConfirmNoRecipient(t *testing.T) {
	for name, submissions := range map[string][]SubmissionInput{
		"single record":                    {newRecord("gate in", "member-2")},
		"largest record":                   {newIncompressibleRecord(1, seal.MaxRecordSize)},
		"only batch item for its audience": {newRecord("gate in", "member-2"), newRecord("gate out", "member-1")},
	} {
		t.Run(name, func(t *testing.T) {
			attacker := newHarness(t)
			guess := must.Get(attacker.writer.outbox.FindItem(attacker.submitAll(submissions...)[0]))
			draft := getSealDraft(&guess.StoredSubmission)
			for _, isRotated := range []bool{false, true} {
				author := newArchiveHarness(t)
				if isRotated {
					author.changeOwnKey(false)
					author.restartMember(author.disk)
				}
				id, ledgerID := author.saveAll(submissions...)[0], author.chain.Tip.LedgerID
				var file bytes.Buffer
				author.requireSuccess(author.sent.DiscloseRecord(&file, id))
				var parsed struct{ Messages []disclosure.Message }
				author.requireSuccess(json.Unmarshal(file.Bytes(), &parsed))
				message := parsed.Messages[0]
				visible := message.Records[0].RequestTag
				for index, entry := range message.Entries {
					visible = slices.Concat(visible, seal.OpenEntryLayer(ledgerID, entry.Entry, seal.Key(message.Keys[index])).Plaintext[:])
				}
				isConfirmed := bytes.Contains(visible, draft.Tag[:]) || draft.ComputePackedID(ledgerID, 0) == id
				testutil.RequireEqual(t, "the first key file confirms the guess", isConfirmed, !isRotated)
			}
		})
	}
}
