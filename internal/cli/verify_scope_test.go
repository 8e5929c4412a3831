package cli

import (
	"strings"
	"testing"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/member/private/inbox/inboxtest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/ledger"
)

func TestVerifyPrintsThePositionOfAReceiptsOwnEntry(parent *testing.T) {
	t, l := newOperatorTest(parent), inboxtest.NewLedger()
	var inclusion ledger.Inclusion
	for _, payload := range []string{"damage reported", "unrelated"} {
		block := l.AppendBlock(ledgertest.NewEntry(payload))
		inclusion.Headers = append(inclusion.Headers, ledger.CertifiedHeader{Header: block.Header, Certificate: block.Certificate})
		inclusion.Entries = append(inclusion.Entries, must.Get(block.ProveEntries([]int{0}))...)
	}
	t.requireSuccess(config.SaveGenesis("genesis.json", l.Genesis))
	t.requireSuccess(config.SaveDocument("receipt.json", ledger.NewRecordReceipt(l.Tip().LedgerID, nil, inclusion, nil)))
	t.expectText(t.runCommand("verify --genesis genesis.json receipt.json"), "Saved at: height 1, round 1", "Time: 2026-01-01T00:00:00Z")
	t.expectText(t.runCommand("verify --genesis genesis.json receipt.json --json"), `"height":1,`, `"time":"2026-01-01T00:00:00Z"`, `"is_commitment_only":false`)
}

func TestVerifyStatesOnlyWhatAProofShows(parent *testing.T) {
	t, l := newOperatorTest(parent), inboxtest.NewLedger()
	l.Version1Height = 4
	single, pack := l.SaveMessage(0, 1, []byte("gate in")), l.SaveMessage(0, 1, []byte("loaded"), []byte("discharged"))
	retired := l.SealOldRecord(0, 1, []byte("gate out"))
	l.RotateKeys(0, 1)
	l.AppendBlock(retired.Entries...)
	received := l.ScanReceived(parent, 1, memfs.New(1))
	t.requireSuccess(config.SaveGenesis("genesis.json", l.Genesis))
	const verify = "verify --genesis genesis.json "
	for id, expected := range map[ledger.Hash][]string{
		single.IDs[0]:  {`"is_commitment_only":false`, "From member-0", "saved at height 1"},
		pack.IDs[0]:    {`"is_commitment_only":true`, "From member-0", "committed to at height 2"},
		retired.IDs[0]: {`"is_author_key_retired":true`, "Signed with a retired key of member-0", "saved at height 4"},
	} {
		var file strings.Builder
		t.requireSuccess(received.DiscloseRecord(&file, id))
		t.standardInput = file.String()
		t.expectText(t.runCommand(verify+"--json -"), expected[0])
		t.expectText(t.runCommand(verify+"-"), expected[1:]...)
	}
	t.requireSuccess(config.SaveDocument("receipt.json", must.Get(received.GetReceipt(pack.IDs[0]))))
	t.expectText(t.runCommand(verify+"receipt.json"), "existed by that time")
	t.expectText(t.runCommand(verify+"--json receipt.json"), `"is_commitment_only":true`)
}
