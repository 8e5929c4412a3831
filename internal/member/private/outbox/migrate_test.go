package outbox

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// loadVersion1Disk returns files that the release of format version 1 wrote: request 0 is
// in the history, 1 is completed in the log, and 2 is pending.
func loadVersion1Disk(t testing.TB) *memfs.FS {
	disk := memfs.New(1)
	for _, name := range []string{logFileName, version1HistoryFileName} {
		testutil.RequireSuccess(t, vfs.ReplaceFile(disk, name, []byte(testutil.ReadFile(t, filepath.Join("testdata", "v1", name)))))
	}
	return disk
}

func expectMigratedSample(t *testing.T, disk *memfs.FS) {
	t.Helper()
	o := expectPendingCount(t, disk, 1)
	for number, expectedHeight := range []uint64{1, 2, 0} {
		item, err := o.FindRequest(ledger.ComputeHash("idempotency-key", fmt.Append(nil, "request ", number)))
		testutil.RequireSuccess(t, err)
		testutil.RequireEqual(t, "height", item.Progress.Location.Height, expectedHeight)
		testutil.RequireEqual(t, "sequence", item.Sequence, uint64(number+1))
		testutil.RequireEqual(t, "key seed", item.Entries[0].KeySeed, item.Fingerprint)
	}
	testutil.RequireEqual(t, "payload", string(must.Get(o.ReadRequest(o.TakePending()[0].Number)).Entries[0].Payload), "request 2")
	if cursor := o.GetCursor(); cursor.Height != 2 || cursor.Release.CarriedRound != 160 {
		t.Fatalf("the cursor is %+v, expected height 2, and the release rule at round 160", cursor)
	}
	appendRange(t, o, 7, 8)
	if sequences := listSequences(t, o, Filter{}, 0, false, 10); !slices.Equal(sequences, []uint64{1, 2, 3, 4}) {
		t.Fatalf("the sequences are %v, expected 1 to 4", sequences)
	}
	if slices.Contains(disk.ListPaths(), version1HistoryFileName) {
		t.Fatal("the history of version 1 still exists")
	}
}

func TestMigrationSurvivesEveryFault(t *testing.T) {
	t.Parallel()
	migrateOutbox := func(disk *memfs.FS) { _, _ = Open(Options{FS: disk, LedgerID: testLedgerID}) }
	failEveryCall(loadVersion1Disk(t), migrateOutbox, func(disk *memfs.FS) { expectMigratedSample(t, disk) })

	disk := loadVersion1Disk(t)
	disk.SetInjector(func(memfs.Call) memfs.Fault {
		interrupted := disk.Clone()
		interrupted.LosePower()
		expectMigratedSample(t, interrupted)
		return memfs.FaultNone
	})
	migrateOutbox(disk)
}

func TestLastSequenceIncludesTheMigratedHistory(t *testing.T) {
	t.Parallel()
	o := must.Get(Open(Options{FS: loadVersion1Disk(t), LedgerID: testLedgerID}))
	testutil.RequireEqual(t, "last sequence", o.GetLastSequence(), 3)
}

func TestCheckLogDoesNotMigrate(t *testing.T) {
	t.Parallel()
	disk := loadVersion1Disk(t)
	before := readFile(t, disk, logFileName)
	testutil.RequireEqual(t, "pending entries", must.Get(CheckLog(disk, testLedgerID)), 1)
	if !slices.Equal(before, readFile(t, disk, logFileName)) || len(disk.ListPaths()) != 2 {
		t.Error("CheckLog modified the directory")
	}
}

// The fourth release wrote these files for member 0. Its history has a single record and a pack. Its log has a
// record of which one entry is saved, a pack with a cancelled record, a waiting record, a public entry and two tombstones.
func TestPacksOfTheFourthReleaseBecomeRequests(t *testing.T) {
	t.Parallel()
	initial := memfs.New(1)
	for _, name := range []string{logFileName, historyFileName} {
		testutil.RequireSuccess(t, vfs.ReplaceFile(initial, name, []byte(testutil.ReadFile(t, filepath.Join("testdata", "v4-packs", name)))))
	}
	reader := newFrameReader(must.Get(initial.Open(logFileName)), logFileName)
	reader.format.Version = 4
	options := Options{LedgerID: must.Get(reader.readDurableFrame(0, isHeader)).Header.LedgerID}
	testutil.RequireEqual(t, "pending submissions before the conversion", must.Get(CheckLog(initial, options.LedgerID)), 5)
	failEveryCall(initial, func(disk *memfs.FS) {
		options.FS = disk
		_, _ = Open(options)
	}, func(disk *memfs.FS) {
		options.FS = disk
		o := must.Get(Open(options))
		var summaries []string
		for r, err := range o.ListRequests(Filter{}, 0, false) {
			testutil.RequireSuccess(t, err)
			keepsID := r.Kind == KindSealed && r.Body != nil && r.GetRecord().ComputeID(options.LedgerID, 0) == r.ID
			summaries = append(summaries, fmt.Sprint(len(r.Body), r.Progress.Outcome, r.Progress.IsPartlySaved, keepsID, len(r.Entries)))
			testutil.RequireEqual(t, "sequence by the idempotency key", must.Get(o.FindRequest(r.IdempotencyKey)).Sequence, r.Sequence)
		}
		expected := []string{
			"0 2 false false 1", "0 2 false false 1", "0 2 false false 0", "7000 1 true false 0",
			"8 1 false true 0", "9 3 false true 0", "8 1 false true 0", "7 1 false true 0", "6 1 false false 1",
		}
		if !slices.Equal(summaries, expected) || len(o.ListLoadedTombstoneIDs()) != 2 || o.GetPendingCount() != 7 {
			t.Fatalf("the requests are %q with %d pending, expected %q with 7", summaries, o.GetPendingCount(), expected)
		}
	})
}
