package outbox

import (
	"errors"
	"path/filepath"
	"testing"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/member/private/pacing"
	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/internal/storage/record"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

var sampleCursor = Cursor{
	Height: 2,
	Pacing: pacing.State{
		Height: 90, Round: 160, PresentRound: 159, MissedCount: 1,
		Stall:    pacing.Stall{StartRound: 120, EndRound: 155, ReleasedCount: 3, MissedRounds: 1.5},
		Recovery: pacing.Recovery{StartRound: 5, EndRound: 500}, OutageEndRound: 80, ReleasedCount: 7,
	},
	Drain:   admission.Drain{Height: 89, Round: 158, AdmittedRate: 65536, EntryCounts: [4]uint32{70, 71, 72, 73}, ResumeRound: 154, HeldRounds: 30.1, Speed: 0.5},
	Backlog: admission.Backlog{ResumeRound: 154, EntryCount: 40, InitialRounds: 33, RoundingOffset: 0.25},
}

func readFile(t testing.TB, disk *memfs.FS, name string) []byte {
	data, err := vfs.ReadFile(disk, name)
	testutil.RequireSuccess(t, err)
	return data
}

// createSampleDisk holds request 0 in the history, 1 completed in the log, and 2 pending.
func createSampleDisk(t testing.TB) *memfs.FS {
	disk := memfs.New(1)
	o := openOutbox(t, disk)
	appendRange(t, o, 0, 2)
	completeRange(o, 0, 1)
	testutil.RequireSuccess(t, o.compactLog())
	appendRange(t, o, 2, 3)
	completeRange(o, 1, 2)
	o.SetCursor(sampleCursor)
	testutil.RequireSuccess(t, o.Close())
	return disk
}

func expectSample(t *testing.T, o *Outbox) {
	t.Helper()
	expectRequests(t, o, 0, 1, 2)
	if pending := o.TakePending(); len(pending) != 1 || pending[0].EntryIDs[0] != getEntryID(2) || o.GetCursor() != sampleCursor {
		t.Fatalf("pending requests are %v at cursor %+v", pending, o.GetCursor())
	}
}

func TestFormatVersion1(t *testing.T) {
	written, restored := createSampleDisk(t), memfs.New(1)
	for _, name := range []string{logFileName, historyFileName} {
		content := readFile(t, written, name)
		testutil.CheckGoldenFile(t, filepath.Join("testdata", "v1", name), content)
		testutil.RequireSuccess(t, vfs.WriteFile(restored, name, content))
	}
	expectSample(t, openOutbox(t, restored))
}

func TestOpenRefusesForeignOrIncompleteDirectory(t *testing.T) {
	disk := createSampleDisk(t)
	if _, err := Open(Options{FS: disk}); err == nil {
		t.Error("Open accepts the outbox of another ledger")
	}
	options, newerFormat := Options{FS: disk, LedgerID: testLedgerID}, recordFormat
	newerFormat.Version++
	testutil.RequireSuccess(t, vfs.WriteFile(disk, logFileName, newerFormat.Append(nil, 0, nil)))
	if _, err := Open(options); !errors.Is(err, record.ErrVersion) {
		t.Errorf("Open of a newer version: %v", err)
	}
	testutil.RequireSuccess(t, disk.Remove(logFileName))
	if _, err := Open(options); !errors.Is(err, ErrDamaged) {
		t.Errorf("Open of a history without a log: %v", err)
	}
}

// checkLog requires that a log which opens has every pending entry readable.
func checkLog(t *testing.T, disk *memfs.FS) {
	o, err := Open(Options{FS: disk, LedgerID: testLedgerID})
	if err != nil {
		return
	}
	for _, pending := range o.TakePending() {
		if _, err := o.ReadDraft(pending.EntryIDs[0]); err != nil {
			t.Fatal(err)
		}
	}
}

func FuzzLog(f *testing.F) {
	sample := createSampleDisk(f)
	f.Add(readFile(f, sample, logFileName))
	f.Fuzz(func(t *testing.T, data []byte) {
		disk := sample.Clone()
		testutil.RequireSuccess(t, vfs.WriteFile(disk, logFileName, data))
		checkLog(t, disk)
	})
}

// FuzzItem passes the checksums, which FuzzLog's mutations rarely do.
func FuzzItem(f *testing.F) {
	sample := createSampleDisk(f)
	f.Add(codec.Marshal(item{Request: new(newRequest(2)).toStored()}))
	f.Add(codec.Marshal(item{Update: &storedUpdate{ID: getEntryID(2), Progress: progress{Locations: make([]storedLocation, 1)}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := decodeItem(data)
		if err != nil || len(data) > recordFormat.MaxPayloadSize {
			return
		}
		disk := sample.Clone()
		file, err := disk.Open(logFileName)
		testutil.RequireSuccess(t, err)
		writer := frameWriter{file: file, end: getContentSize(int64(len(readFile(t, disk, logFileName))))}
		writer.writeItem(*decoded)
		writer.writeItem(newCommitItem(0, sampleCursor))
		testutil.RequireSuccess(t, writer.flush())
		checkLog(t, disk)
	})
}
