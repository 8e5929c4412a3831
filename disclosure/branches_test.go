package disclosure_test

import (
	"bytes"
	"encoding/json"
	"testing"

	"meridian.example/meridian/disclosure"
	"meridian.example/meridian/internal/member/private/inbox/inboxtest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// Replaced server keys can certify a branch without the change that replaced them.
func TestFileWithMessagesOfTwoBranchesIsRefused(t *testing.T) {
	forged, genuine := inboxtest.NewLedger(), inboxtest.NewLedger()
	genuine.RotateKeys(2, 1)
	var file bytes.Buffer
	var message disclosure.Message
	writer := disclosure.NewWriter(&file, genuine.Genesis.LedgerID(), func(uint64) []*ledger.Block { return message.Transitions })
	for _, branch := range []*inboxtest.Ledger{forged, genuine} {
		branch.AppendBlock(branch.SealMessage(0, 1, []byte("record")).Entries...)
		single := discloseSearch(t, branch.ScanReceived(t, 1, memfs.New(1)).Reader, "")
		must.Get(verifyFile(genuine.Genesis, single))
		var decoded struct{ Messages []disclosure.Message }
		must.Succeed(json.Unmarshal(single, &decoded))
		message = decoded.Messages[0]
		must.Succeed(writer.WriteMessage(message))
	}
	must.Succeed(writer.Close())
	_, err := verifyFile(genuine.Genesis, file.Bytes())
	testutil.RequireErrorContains(t, err, "not in one chain")
}
