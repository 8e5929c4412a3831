package archive_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"path/filepath"
	"testing"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/archive/textindex"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/internal/member/private/inbox/inboxtest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/framing"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// No record is compressed with DEFLATE, so the log does not depend on the Go release.
func TestOldRecordsGiveTheLogOfEarlierReleases(t *testing.T) {
	l, disk := inboxtest.NewLedger(), memfs.New(1)
	l.Version2Height = 2
	parties, draft := l.GetParties(0, ownIndex), l.NewDraft(l.GenerateBytes(800))
	for range 2 {
		parties.Nonce[0]++
		l.AppendBlock(inboxtest.SealDraft(parties, draft).Entries...)
	}
	testutil.RequireSuccess(t, l.ScanReceived(t, ownIndex, disk).Close())
	testutil.CheckGoldenFile(t, "testdata/v2/log", must.Get(vfs.ReadFile(disk, "log")))
}

// The two logs have every kind of item that a pack of version 3 gives.
func TestFileFormats(t *testing.T) {
	l := inboxtest.NewLedger()
	records := l.NewRecords([]byte("gate out"), []byte("wrong truck"), []byte("gate in"))
	records[1].Fields, records[2].IsPartial = seal.Fields{Subject: "TSTU4100237", Corrects: records[0].ComputeID(l.Tip().LedgerID, ownIndex)}, true
	l.AppendBlock(l.SealPack(ownIndex, []int{ownIndex}, seal.Order{Run: 1, Position: 1}, records[1:]...).Entries...)
	l.AppendBlock(l.SealPack(ownIndex, []int{ownIndex}, seal.Order{Run: 1}, records[0]).Entries...)
	for direction, scan := range map[string]func(testing.TB, int, vfs.FS) *inbox.Scanner{"inbox": l.ScanReceived, "sent": l.ScanSent} {
		disk := memfs.New(1)
		testutil.RequireSuccess(t, scan(t, ownIndex, disk).Close())
		for _, name := range []string{archive.CommitFileName, "log"} {
			testutil.CheckGoldenFile(t, "testdata/v6/"+direction+"-"+name, must.Get(vfs.ReadFile(disk, name)))
		}
	}
}

func TestEveryArchivedEntryHasReceipt(t *testing.T) {
	l := inboxtest.NewLedger()
	message := l.SealMessage(0, ownIndex, l.GenerateBytes(800))
	l.AppendBlock(message.Entries[1])
	l.AppendBlock(message.Entries[0])
	received := l.ScanReceived(t, ownIndex, memfs.New(1))
	actual := append(must.Get(received.ListEntryReceipts(message.IDs[0])), must.Get(received.GetReceipt(message.Entries[1].ID())))
	expected := []*ledger.Receipt{l.GetReceipt(2, 0), l.GetReceipt(1, 0), l.GetReceipt(1, 0)}
	testutil.RequireEqual(t, "receipts", string(must.Get(json.Marshal(actual))), string(must.Get(json.Marshal(expected))))

	// A ledger copy that is being fetched again may lack transitions.
	l.Chain.Tip = l.Tips[0]
	_, err := received.GetReceipt(message.IDs[0])
	testutil.RequireErrorContains(t, err, "the proof needs 2")
}

func TestCommitFileOfVersion2Opens(t *testing.T) {
	l, disk := inboxtest.NewLedger(), memfs.New(1)
	for _, name := range []string{archive.CommitFileName, "log"} {
		testutil.RequireSuccess(t, vfs.WriteFile(disk, name, []byte(testutil.ReadFile(t, "testdata/v2/"+name))))
		l.PrunedHeight = l.AppendBlock().Header.Height
	}
	received := l.ScanReceived(t, ownIndex, disk)
	testutil.RequireEqual(t, "progress", received.GetProgress(), archive.Progress{Height: 2, RecordCount: 1})
	testutil.RequireEqual(t, "gaps", received.GetGaps(), archive.Gaps{})
}

func TestTextIndexOfVersion2IsReplacedWithoutAnError(t *testing.T) {
	l, _ := getTraffic()
	disk := memfs.New(1)
	testutil.RequireSuccess(t, l.ScanReceived(t, ownIndex, disk).Close())
	index, format := must.Get(disk.Sub("index")), framing.Format{Kind: 'X', Version: archive.FormatVersion, MaxPayloadSize: 1 << 20}
	extent := must.Get(format.Decode(must.Get(vfs.ReadFile(index, "extent")))).Payload
	extent[bytes.Index(extent, []byte(textindex.Version))] = '2'
	testutil.RequireSuccess(t, errors.Join(vfs.WriteFile(index, "extent", format.Append(nil, 0, extent)), vfs.WriteFile(index, "text", []byte("other segments"))))
	testutil.RequireSuccess(t, checkAnswers(t, must.Get(inbox.OpenReceived(l.GetOptions(ownIndex, disk))).Reader))
}

func TestCommitFileOfVersion3Opens(t *testing.T) {
	l, disk := inboxtest.NewLedger(), memfs.New(1)
	for _, path := range []string{"testdata/v3/commit", "testdata/v2/log"} {
		testutil.RequireSuccess(t, vfs.WriteFile(disk, filepath.Base(path), []byte(testutil.ReadFile(t, path))))
		l.PrunedHeight = l.AppendBlock().Header.Height
	}
	l.SaveMessage(0, ownIndex, l.GenerateBytes(10))
	received := l.ScanReceived(t, ownIndex, disk)
	testutil.RequireEqual(t, "progress", received.GetProgress(), archive.Progress{Height: 3, RecordCount: 2})
	testutil.RequireEqual(t, "coverage", received.GetCoverage(), archive.Coverage{FirstHeight: 1, Height: 3, Hash: l.Tip().Hash})
}

func TestCommitFileOfVersion4Opens(t *testing.T) { checkCommitFileOpens(t, "testdata/v4/commit") }
func TestCommitFileOfVersion5Opens(t *testing.T) { checkCommitFileOpens(t, "testdata/v5/commit") }

func checkCommitFileOpens(t *testing.T, commitPath string) {
	t.Helper()
	l, disk := inboxtest.NewLedger(), memfs.New(1)
	for _, path := range []string{commitPath, "testdata/v2/log"} {
		testutil.RequireSuccess(t, vfs.WriteFile(disk, filepath.Base(path), []byte(testutil.ReadFile(t, path))))
		l.PrunedHeight = l.AppendBlock().Header.Height
	}
	received := must.Get(inbox.OpenReceived(l.GetOptions(ownIndex, disk)))
	progress := received.GetProgress()
	testutil.RequireEqual(t, "height and record count", [2]uint64{progress.Height, progress.RecordCount}, [2]uint64{2, 1})
	testutil.RequireEqual(t, "gaps", received.GetGaps(), archive.Gaps{})
}
