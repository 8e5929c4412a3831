package inbox_test

import (
	"bytes"
	"encoding/json"
	"testing"

	"meridian.example/meridian/disclosure"
	"meridian.example/meridian/document"
	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/inbox/inboxtest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// documentLedger has a document of member 2 to member 3.
type documentLedger struct {
	testLedger
	documentID ledger.Hash
	record     seal.Record
}

func newDocumentLedger(t *testing.T) documentLedger {
	l := newTestLedger(t)
	transfer := l.newTransfer(2, document.KindDocument, bytes.Repeat([]byte("cargo "), 10_000))
	return documentLedger{l, l.saveEach(2, 3, transfer...), transfer[len(transfer)-1]}
}

func (l documentLedger) buildShare(t *testing.T, sharer int) []byte {
	return discloseAll(t, l.ScanReceived(t, sharer, memfs.New(2)).Reader, archive.Query{})
}

func (l documentLedger) saveShare(t *testing.T, sharer int) {
	l.saveEach(uint32(sharer), ownIndex, l.newTransfer(uint32(sharer), document.KindShare, l.buildShare(t, sharer))...)
}

func (l documentLedger) checkContent() error {
	_, err := readContent(l.openInbox(memfs.New(1)).Reader, l.documentID)
	return err
}

// Member 0 has the document's record without its chunks.
func TestCompleteShareSupersedesOneWithoutContent(t *testing.T) {
	l := newDocumentLedger(t)
	l.saveEach(2, 0, l.record)
	l.saveShare(t, 0)
	l.saveShare(t, 3)
	l.saveShare(t, 0)
	l.saveShare(t, 3)
	testutil.RequireSuccess(t, l.checkContent())
	received := l.openInbox(memfs.New(1))
	testutil.RequireEqual(t, "listed records", len(listAllRecords(t, received.Reader, archive.Query{})), 2)
	ids, contentSize := verifyAll(t, l.testLedger, received.Reader)
	testutil.RequireEqual(t, "disclosed records", len(ids), 1)
	testutil.RequireEqual(t, "disclosed content", contentSize, 60_000)
}

func TestAuthorCannotWithdrawASharedContent(t *testing.T) {
	l := newDocumentLedger(t)
	l.saveShare(t, 3)
	testutil.RequireSuccess(t, l.checkContent())
	l.saveEach(2, ownIndex, l.record)
	received := l.openInbox(memfs.New(1))
	testutil.RequireEqual(t, "SharedBy", must.Get(received.GetRecord(l.documentID)).SharedBy, "")
	for range 2 {
		_, contentSize := verifyAll(t, l.testLedger, received.Reader)
		testutil.RequireEqual(t, "disclosed content", contentSize, 60_000)
		must.Succeed(received.PurgeAuthor(3, "member-3"))
		must.Succeed(inboxtest.ScanAllBlocks(received))
	}
}

// The sharer first sends a chunk with a label under which the import of its valid share stores data.
func TestSharersChunkReplacesNoImportedData(t *testing.T) {
	for _, target := range []string{"content", "evidence"} {
		l := newDocumentLedger(t)
		contentID := l.documentID
		if target == "evidence" {
			must.Succeed(disclosure.VerifyShare(l.Genesis, ledger.NewHistory(l.Genesis), bytes.NewReader(l.buildShare(t, 3)), func(m *disclosure.Message, _ *disclosure.Claim) error {
				contentID = ledger.ComputeHash("archive/shared-message", must.Get(json.Marshal(disclosure.Message{Version: m.Version, Inclusion: m.Inclusion, Keys: m.Keys})))
				return nil
			}))
		}
		label := seal.ComputeChunkLabel(contentID, 0)
		chunk := l.NewRecords(append(label[:], "other bytes"...))[0]
		chunk.Fields.Kind = document.KindChunk
		l.saveEach(3, ownIndex, chunk)
		l.saveShare(t, 3)
		received := l.openInbox(memfs.New(1))
		testutil.RequireEqual(t, "IsIncomplete", must.Get(received.GetRecord(l.documentID)).IsIncomplete, false)
		_, contentSize := verifyAll(t, l.testLedger, received.Reader)
		testutil.RequireEqual(t, "disclosed content after a chunk with the label of the "+target, contentSize, 60_000)
	}
}
