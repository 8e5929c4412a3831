package archive_test

import (
	"errors"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/inbox/inboxtest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// checkAnswers fails the test on a wrong answer about getTraffic, and returns a report of damage.
func checkAnswers(t *testing.T, reader archive.Reader) error {
	t.Helper()
	query := archive.Query{Text: "load tstu01"}
	actual, err := readAllIDs(t, reader, query, 1000)
	if expected := listExpectedIDs(query, false, true); err == nil && !slices.Equal(actual, expected) {
		t.Fatalf("search has %d results, expected %d", len(actual), len(expected))
	}
	for index := 0; index < len(actual) && err == nil; index++ {
		_, err = reader.GetRecord(actual[index])
	}
	if err != nil && !errors.Is(err, archive.ErrDamaged) {
		t.Fatal(err)
	}
	return err
}

func TestPowerLossWhileIndexing(t *testing.T) {
	l, _ := getTraffic()
	disk := memfs.New(1)
	var crashedDisks []*memfs.FS
	disk.SetInjector(func(call memfs.Call) memfs.Fault {
		if name := path.Base(call.Path); call.Operation == memfs.OperationSync && (name == "catalog" || name == "text" || name == "extent.tmp") {
			crashedDisks = append(crashedDisks, disk.Clone())
		}
		return memfs.FaultNone
	})
	l.ScanReceived(t, ownIndex, disk)
	if len(crashedDisks) < 3 || len(must.Get(vfs.ReadFile(must.Get(disk.Sub("index")), "text"))) == 0 {
		t.Fatalf("the scan synced %d index files, expected 3 or more and a segment", len(crashedDisks))
	}
	for _, crashed := range append(crashedDisks, disk.Clone()) {
		crashed.LosePower()
		testutil.RequireSuccess(t, checkAnswers(t, l.ScanReceived(t, ownIndex, crashed).Reader))
	}
}

func TestDamagedIndexIsRebuiltFromLog(t *testing.T) {
	l, _ := getTraffic()
	initial, pruned := memfs.New(1), *l
	pruned.PrunedHeight = l.Tip().Height
	testutil.RequireSuccess(t, l.ScanReceived(t, ownIndex, initial).Close())
	for _, name := range initial.ListPaths() {
		if !strings.HasPrefix(name, "index/") {
			continue
		}
		disk := initial.Clone()
		var directory vfs.FS = disk
		for element := range strings.SplitSeq(path.Dir(name), "/") {
			directory = must.Get(directory.Sub(element))
		}
		data := must.Get(vfs.ReadFile(directory, path.Base(name)))
		clear(data[:len(data)*3/4])
		testutil.RequireSuccess(t, vfs.WriteFile(directory, path.Base(name), data))
		received := pruned.ScanReceived(t, ownIndex, disk)
		if err := checkAnswers(t, received.Reader); err == nil && name != "index/extent" {
			t.Errorf("damage to %s is not reported", name)
		}
		testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(received))
		testutil.RequireSuccess(t, checkAnswers(t, received.Reader))
	}
}

func TestRestoredLogReplacesIndexOfAnother(t *testing.T) {
	l, _ := getTraffic()
	backup, disk := memfs.New(1), memfs.New(2)
	testutil.RequireSuccess(t, errors.Join(l.ScanReceived(t, ownIndex, backup).Close(), l.ScanReceived(t, 2, disk).Close()))
	for _, name := range must.Get(backup.List()) {
		testutil.RequireSuccess(t, vfs.WriteFile(disk, name, must.Get(vfs.ReadFile(backup, name))))
	}
	testutil.RequireSuccess(t, errors.Join(archive.CheckLog(disk), checkAnswers(t, l.ScanReceived(t, ownIndex, disk).Reader)))
}

func TestRestoredLogReplacesIndexThatEndsInsideAnItem(t *testing.T) {
	l, _ := getTraffic()
	backup, pruned := memfs.New(1), *l
	pruned.PrunedHeight = l.Tip().Height
	testutil.RequireSuccess(t, l.ScanReceived(t, ownIndex, backup).Close())
	for _, body := range []string{"short", "a longer record"} {
		disk, other := memfs.New(2), inboxtest.NewLedger()
		other.SaveMessage(0, ownIndex, []byte(body))
		other.SaveMessage(0, ownIndex, []byte(body))
		testutil.RequireSuccess(t, other.ScanReceived(t, ownIndex, disk).Close())
		for _, name := range must.Get(backup.List()) {
			testutil.RequireSuccess(t, vfs.WriteFile(disk, name, must.Get(vfs.ReadFile(backup, name))))
		}
		testutil.RequireSuccess(t, checkAnswers(t, pruned.ScanReceived(t, ownIndex, disk).Reader))
	}
}

func TestReadsDuringScanAndReset(t *testing.T) {
	l, model := getTraffic()
	received := l.ScanReceived(t, ownIndex, memfs.New(1))
	var isDone atomic.Bool
	var reader sync.WaitGroup
	reader.Go(func() {
		for shortPageCount := 0; !isDone.Load(); {
			page, err := received.ReadPage(t.Context(), archive.Query{Text: "tstu01"}, len(model), 1<<20)
			until := ledger.NewTimeline(l.Genesis, nil).GetTime(page.ScannedHeight)
			expected := listExpectedIDs(archive.Query{Text: "tstu01", Until: until}, false, true)
			if page.HasMore && len(page.Records) > 0 {
				// The reset has ended the page early.
				expected = expected[:min(len(expected), len(page.Records))]
				shortPageCount++
			}
			isEqual := slices.EqualFunc(page.Records, expected, func(record archive.SavedRecord, id ledger.Hash) bool { return record.ID == id })
			if !errors.Is(err, archive.ErrDamaged) && (err != nil || !isEqual || shortPageCount > 1) {
				t.Errorf("search up to height %d has %d results, expected %d: %v", page.ScannedHeight, len(page.Records), len(expected), err)
				return
			}
		}
	})
	err := errors.Join(received.Reset(), inboxtest.ScanAllBlocks(received))
	isDone.Store(true)
	reader.Wait()
	testutil.RequireSuccess(t, errors.Join(err, checkAnswers(t, received.Reader)))
}
