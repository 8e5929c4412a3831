package inbox_test

import (
	"encoding/json"
	"fmt"
	"os"
	"reflect"
	"testing"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/internal/member/private/inbox/inboxtest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// Release b02b658 wrote the blocks, and the archives of member 0 and member 1 up to block 3. Those hold a
// single record, a pack of three, and one entry of a pack of two that block 4 completes.
func TestArchivesOfFourthReleaseContinueAndEqualARebuild(t *testing.T) {
	const directory = "testdata/b02b658/"
	l := newTestLedger(t)
	var blocks []*ledger.Block
	testutil.RequireSuccess(t, json.Unmarshal(must.Get(os.ReadFile(directory+"blocks.json")), &blocks))
	for _, block := range blocks {
		l.CommitBlock(block)
	}
	added := l.sealAt(7, 0, 10)
	l.savePacks(added)
	for member, name := range []string{"sent", "inbox"} {
		open, disk := map[string]func(inbox.Options) (*inbox.Scanner, error){"sent": inbox.OpenSent, "inbox": inbox.OpenReceived}[name], memfs.New(1)
		for _, file := range []string{archive.CommitFileName, "log"} {
			testutil.RequireSuccess(t, vfs.WriteFile(disk, file, must.Get(os.ReadFile(directory+name+"/"+file))))
		}
		l.PrunedHeight = 3
		upgraded := inboxtest.OpenAndScan(t, open, l.GetOptions(member, disk))
		records := must.Get(readAllRecords(t, upgraded))
		var cursors []archive.Cursor
		for _, record := range records {
			cursors = append(cursors, record.Cursor)
		}
		testutil.RequireEqual(t, name+": cursors", fmt.Sprint(cursors), "[2-0 3-0 3-0-1 3-0-2 4-0 4-0-1 5-0]")
		testutil.RequireEqual(t, name+": gaps", upgraded.GetGaps(), archive.Gaps{})
		requireProofs(t, l, upgraded.Reader, records)
		l.PrunedHeight = 0
		if rebuilt := must.Get(readAllRecords(t, inboxtest.OpenAndScan(t, open, l.GetOptions(member, memfs.New(1))))); !reflect.DeepEqual(rebuilt, records) {
			t.Errorf("%s: a rebuilt archive differs from the upgraded one", name)
		}
	}
}

func TestOldFormatCountsOnlyInBlocksOfEarlierReleases(t *testing.T) {
	l := newTestLedger(t)
	l.Version2Height = 1
	early, late := l.SealOldRecord(0, ownIndex, []byte("early")), l.SealOldRecord(0, ownIndex, []byte("late"))
	l.savePacks(early, late)
	requireRecords(t, l.openInbox(memfs.New(1)), early)
	requireRecords(t, l.ScanSent(t, 0, memfs.New(1)), early)
}
