package inbox_test

import (
	"bytes"
	"crypto/ecdh"
	"encoding/json"
	"errors"
	"reflect"
	"slices"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/disclosure"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/internal/member/private/inbox/inboxtest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// loadVersion1Inbox returns files that the program of format version 1 wrote after block 5, and
// the four records that it returned after block 6. Their entries are in blocks 1; 4; 2 and 4; and
// 2 and 6. Blocks 5 and 6 also repeat entries of the first two.
func loadVersion1Inbox(t testing.TB) (testLedger, *memfs.FS, []client.Record) {
	var expected struct {
		Genesis *ledger.Genesis `json:"genesis"`
		SealKey []byte          `json:"seal_key"`
		Blocks  [][]byte        `json:"blocks"`
		Records []client.Record `json:"records"`
	}
	testutil.RequireSuccess(t, json.Unmarshal([]byte(testutil.ReadFile(t, "testdata/v1/expected.json")), &expected))
	l, disk := newTestLedger(t), memfs.New(1)
	l.Genesis, l.Chain.Tip = expected.Genesis, expected.Genesis.Tip()
	l.Keyrings[ownIndex].SealKeys[0] = must.Get(ecdh.X25519().NewPrivateKey(expected.SealKey))
	for _, encoded := range expected.Blocks {
		block := new(ledger.Block)
		testutil.RequireSuccess(t, block.UnmarshalBinary(encoded))
		l.Blocks, l.Chain.Tip = append(l.Blocks, block), must.Get(l.Tip().Extend(block))
	}
	for _, name := range []string{"state", "trie", "sequence"} {
		testutil.RequireSuccess(t, vfs.ReplaceFile(disk, name, []byte(testutil.ReadFile(t, "testdata/v1/"+name))))
	}
	return l, disk, expected.Records
}

func requireImported(t *testing.T, b *inbox.Scanner, expected []client.Record) {
	t.Helper()
	var actual []client.Record
	for _, r := range must.Get(readAllRecords(t, b)) {
		actual = append(actual, client.Record{
			ID: r.ID, Author: r.Author, Body: r.Body, EntryIDs: r.EntryIDs, IsAuthorKeyRetired: r.IsAuthorKeyRetired,
			Height: r.Cursor.Height, Round: r.Round, Cursor: r.Cursor.String(),
		})
	}
	if len(actual) == 0 || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("the %d imported records differ from the %d of version 1", len(actual), len(expected))
	}
}

func TestVersion1InboxIsImportedWhole(t *testing.T) {
	for prunedHeight, hasProofs := range map[uint64][]bool{0: {true, true, true, true}, 1: {false, true, true, true}, 2: {false, true, false, false}, 5: make([]bool, 4)} {
		l, disk, expected := loadVersion1Inbox(t)
		l.PrunedHeight = prunedHeight
		b := l.openInbox(disk)
		requireImported(t, b, expected)
		testutil.RequireEqual(t, "progress", b.GetProgress(), archive.Progress{Height: 6, RecordCount: 4})
		if names := must.Get(disk.List()); !slices.Equal(names, []string{"commit", "log"}) {
			t.Errorf("files after the import are %v, expected commit and log", names)
		}
		for index, record := range expected {
			var file bytes.Buffer
			err := b.DiscloseRecord(&file, record.ID)
			if err == nil {
				_, err = disclosure.Verify(l.Genesis, &file, func(disclosed disclosure.Record) error {
					testutil.RequireEqual(t, "disclosed height", disclosed.Height, record.Height)
					return nil
				})
			}
			if hasProofs[index] && err != nil || !hasProofs[index] && !errors.Is(err, archive.ErrNoProof) {
				t.Errorf("pruned to %d: disclosure of record %d has error %v, expected a proof: %t", prunedHeight, index, err, hasProofs[index])
			}
		}
	}
}

func TestImportNeedsNoKey(t *testing.T) {
	l, disk, expected := loadVersion1Inbox(t)
	l.Keyrings[ownIndex].SealKeys = nil
	requireImported(t, l.openInbox(disk), expected[:3])
}

func TestImportSurvivesFailureAndPowerLossAtEveryCall(t *testing.T) {
	l, initial, expected := loadVersion1Inbox(t)
	l.PrunedHeight = 5
	for skipCount, isInjected := 0, true; isInjected; skipCount++ {
		disk := initial.Clone()
		callLimit := disk.GetUsage().CallCount + skipCount
		disk.SetSeed(uint64(skipCount))
		disk.FailCall(skipCount, memfs.FaultWriteback)
		b, err := inbox.OpenReceived(l.GetOptions(ownIndex, disk))
		if err == nil {
			_ = inboxtest.ScanAllBlocks(b)
		}
		isInjected = disk.GetUsage().CallCount > callLimit
		disk.SetInjector(nil)
		crashed := disk.Clone()
		crashed.LosePower()
		requireImported(t, l.openInbox(crashed), expected)
		if err == nil {
			testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(b))
			requireImported(t, b, expected)
		}
	}
}

func TestDamagedVersion1InboxIsRebuiltOrKept(t *testing.T) {
	l, disk, expected := loadVersion1Inbox(t)
	testutil.RequireSuccess(t, disk.FlipBit("trie", 8*3000))
	l.PrunedHeight = 1
	b := must.Get(inbox.OpenReceived(l.GetOptions(ownIndex, disk)))
	testutil.RequireErrorContains(t, inboxtest.ScanAllBlocks(b), `file "trie" of format version 1 is unreadable`)
	testutil.RequireEqual(t, "size of the trie", len(must.Get(vfs.ReadFile(disk, "trie"))), len(testutil.ReadFile(t, "testdata/v1/trie")))
	l.PrunedHeight = 0
	testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(b))
	requireImported(t, b, expected)
}
