package disclosure_test

import (
	"bytes"
	"encoding/json"
	"testing"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/member/private/inbox/inboxtest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

func TestProofsForATrustedCheckpointDoNotGrowWithChanges(t *testing.T) {
	const changeCount = 8
	l := inboxtest.NewLedger()
	var messages []inboxtest.Message
	for rotationCount := range changeCount {
		messages = append(messages, l.SealPack(0, []int{1}, seal.Order{}, l.NewRecords([]byte("gate in"))...))
		l.RotateKeys(0, 1+rotationCount, messages[rotationCount].Entries...)
	}
	received := l.ScanReceived(t, 1, memfs.New(1)).Reader
	for trustedHeight := uint64(1); trustedHeight <= changeCount; trustedHeight++ {
		genesis, reader := must.Get(l.Genesis.WithTrustedCheckpoint(l.GetCheckpoint(trustedHeight))), received.WithTrustedHeight(trustedHeight)
		file := discloseSearch(t, reader, "")
		testutil.RequireEqual(t, "proved record count", len(must.Get(verifyFile(genesis, file))), changeCount)
		testutil.RequireEqual(t, "changes in the disclosure", bytes.Count(file, []byte(`"change":`)), changeCount-int(trustedHeight))
		for index, message := range messages {
			receipt := must.Get(reader.GetReceipt(message.IDs[0]))
			receipt.OmitTransitions(trustedHeight)
			document := must.Get(json.Marshal(receipt))
			testutil.RequireEqual(t, "changes in the receipt", bytes.Count(document, []byte(`"change":`)), max(0, index+1-int(trustedHeight)))
			testutil.RequireSuccess(t, verifyReceipt(genesis, document))
			testutil.RequireErrorContains(t, verifyReceipt(l.Genesis, document), "a trusted checkpoint supplies 0")
		}
		_, err := verifyFile(genesis, discloseSearch(t, received.WithTrustedHeight(changeCount), ""))
		testutil.RequireEqual(t, "an older checkpoint suffices", err == nil, trustedHeight == changeCount)
	}
	genesis := must.Get(l.Genesis.WithTrustedCheckpoint(l.GetCheckpoint(changeCount)))
	requireAlterationsRefused(t, discloseRecord(received.WithTrustedHeight(2), messages[2].IDs[0]), func(altered []byte) error {
		_, err := verifyFile(genesis, altered)
		return err
	})
}
