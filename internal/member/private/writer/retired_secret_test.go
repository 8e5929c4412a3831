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
	"meridian.example/meridian/ledger"
)

// The attacker has the author's key file from before a rotation, and guesses the whole request.
func TestDisclosureAndRetiredKeyConfirmNoRecipient(t *testing.T) {
	t.Parallel()
	for name, submissions := range map[string][]SubmissionInput{
		"single record":                    {newRecord("gate in", "member-2")},
		"largest record":                   {newIncompressibleRecord(1, seal.MaxRecordSize)},
		"only batch item for its audience": {newRecord("gate in", "member-2"), newRecord("gate out", "member-1")},
	} {
		t.Run(name, func(t *testing.T) {
			attacker := newHarness(t)
			guess := must.Get(attacker.writer.outbox.FindRequest(attacker.submitAll(submissions...)[0]))
			record := guess.GetRecord()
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
				if keys := message.Keys; len(keys[0]) > len(seal.Key{}) { // It shows the data of all entries.
					var entries []ledger.Entry
					var dataKeys []seal.Key
					for index, entry := range message.Entries {
						entries, dataKeys = append(entries, entry.Entry), append(dataKeys, seal.Key(keys[index][len(seal.Key{}):]))
					}
					opened := must.Get(seal.OpenDisclosedPack(ledgerID, 0, entries, dataKeys)).Records[0]
					visible = slices.Concat(visible, opened.Tag[:], opened.IDSalt[:])
				}
				isConfirmed := bytes.Contains(visible, record.Tag[:]) || record.ComputeID(ledgerID, 0) == id
				testutil.RequireEqual(t, "the first key file confirms the guess", isConfirmed, !isRotated)
			}
		})
	}
}
