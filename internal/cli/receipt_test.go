package cli

import (
	"encoding/json"
	"os"
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// Release 1436264 sealed this pack from member-1 to member-0 of apitest.NewCluster.
func TestReceiptThatLinksEntriesNeedsConsent(parent *testing.T) {
	var pack struct {
		RecordID ledger.Hash    `json:"record_id"`
		Entries  []ledger.Entry `json:"entries"`
	}
	must.Succeed(json.Unmarshal(must.Get(os.ReadFile("testdata/pack-version1.json")), &pack))
	t := newMemberTest(parent)
	t.cluster.Chain.Version2Height = uint64(len(pack.Entries))
	for _, entry := range pack.Entries {
		t.cluster.PublishBlock(t.cluster.Chain.AppendBlock(entry))
	}
	output := t.expectExitCode(exitCodeRefused, "receipt "+pack.RecordID.String(), "--allow-linked-entries")
	testutil.RequireEqual(parent, "output of the refused command", output, "")

	receipt := must.Get(ledger.ParseReceipt([]byte(t.runCommand("receipt %s --allow-linked-entries", pack.RecordID))))
	t.requireSuccess(receipt.Verify(t.cluster.Chain.Genesis))
	testutil.RequireEqual(parent, "ID of the receipt", receipt.EntryID, pack.RecordID)
	testutil.RequireEqual(parent, "entry count", receipt.Record.EntryCount, 2)
}
