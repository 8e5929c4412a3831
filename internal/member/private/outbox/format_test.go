package outbox

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/member/private/release"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/framing"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

var sampleCursor = Cursor{
	Height: 2, RecoveryHeight: 2,
	// The earlier formats have this as a debt of 18 rounds and an outage of 10.
	Release:  release.State{CarriedRound: 2},
	Coverage: Coverage{Gaps: []Gap{{FirstHeight: 1, LastHeight: 2, LastTime: 3, KeyFileID: 4}}, ReleasedHeight: 5, IndexedHeight: 6, IndexedTime: 7, PrunedHorizon: 8, KeyHorizon: 9},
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
	if pending := o.TakePending(); len(pending) != 1 || pending[0].EntryID != getEntryID(2) || !reflect.DeepEqual(o.GetCursor(), sampleCursor) {
		t.Fatalf("pending requests are %v at cursor %+v", pending, o.GetCursor())
	}
}

func TestFormatVersion2IsUpgraded(t *testing.T) {
	t.Parallel()
	disk := memfs.New(1)
	for _, name := range []string{logFileName, historyFileName} {
		testutil.RequireSuccess(t, vfs.WriteFile(disk, name, must.Get(os.ReadFile(filepath.Join("testdata", "v2", name)))))
	}
	for range 2 {
		o := openOutbox(t, disk)
		expectSample(t, o)
		testutil.RequireEqual(t, "format of the log", o.reader.format, frameFormat)
		testutil.RequireEqual(t, "IsUpgraded", o.IsUpgraded(), true)
	}
	testutil.RequireEqual(t, "IsUpgraded from version 1", openOutbox(t, loadVersion1Disk(t)).IsUpgraded(), true)
	testutil.RequireEqual(t, "IsUpgraded of a new outbox", openOutbox(t, createSampleDisk(t)).IsUpgraded(), false)
}

func TestFormatVersion7(t *testing.T) {
	t.Parallel()
	disk := createSampleDisk(t)
	o, cursor := openOutbox(t, disk), sampleCursor
	cursor.RecoveryHeight, cursor.RunHeight = 1, 3
	cursor.Runs = []Run{{Recipient: "customs", ID: 4, FirstUnsaved: 5, Saved: []SavedPosition{{Position: 6, Sequence: 7, EntryCount: 8, IsForeign: true}}}}
	o.SetCursor(cursor)
	record := &Request{RecordID: ledger.Hash{1}, Aliases: []ledger.Hash{{2}}, Progress: Progress{Attempts: 3, Collisions: 4, CheckedSecretID: 5, SavedMask: 1, IsPartlySaved: true}, Submission: Submission{
		Kind: KindSealed, ID: ledger.Hash{6}, OrderingKey: ledger.Hash{7}, Fingerprint: ledger.Hash{8}, IsBatch: true, Recipients: []string{"carrier", "customs"}, Round: 9,
		SubmittedAt: 10, UncheckedTime: 11, Seeds: [][32]byte{{12}}, Tag: seal.RequestTag{13}, Salt: seal.IDSalt{14}, Fields: seal.Fields{Subject: "TSTU4100237"}, Body: []byte("gate in"),
	}}
	testutil.RequireSuccess(t, errors.Join(o.Append(0, record), o.Cancel(record.Number), o.Close()))
	record.IsCancelRequested = true
	restored := memfs.New(1)
	for _, name := range []string{logFileName, acknowledgedFileName, historyFileName} {
		testutil.CheckGoldenFile(t, filepath.Join("testdata", "v7", name), readFile(t, disk, name))
		testutil.RequireSuccess(t, vfs.WriteFile(restored, name, must.Get(os.ReadFile(filepath.Join("testdata", "v7", name)))))
	}
	o = openOutbox(t, restored)
	expectRequests(t, o, 0, 1, 2)
	if read := must.Get(o.FindRequest(record.Aliases[0])); !reflect.DeepEqual(read, record) || !reflect.DeepEqual(o.GetCursor(), cursor) {
		t.Errorf("the request is %+v at cursor %+v, expected %+v at %+v", read, o.GetCursor(), record, cursor)
	}
}

func TestFormatVersions3And4AreUpgraded(t *testing.T) {
	t.Parallel()
	for _, logVersion := range []string{"v3", "v4"} {
		restored := memfs.New(1)
		for name, version := range map[string]string{logFileName: logVersion, historyFileName: "v2"} {
			testutil.RequireSuccess(t, vfs.WriteFile(restored, name, must.Get(os.ReadFile(filepath.Join("testdata", version, name)))))
		}
		for range 2 {
			o := openOutbox(t, restored)
			expectSample(t, o)
			testutil.RequireEqual(t, "IsUpgraded", o.IsUpgraded(), false)
			testutil.RequireEqual(t, "IsIncomplete without the count", o.IsIncomplete(), logVersion == "v4")
		}
	}
}

func TestOpenRefusesForeignOrIncompleteDirectory(t *testing.T) {
	t.Parallel()
	disk := createSampleDisk(t)
	if _, err := Open(Options{FS: disk}); err == nil {
		t.Error("Open accepts the outbox of another ledger")
	}
	options, newerFormat := Options{FS: disk, LedgerID: testLedgerID}, frameFormat
	newerFormat.Version++
	testutil.RequireSuccess(t, vfs.WriteFile(disk, logFileName, newerFormat.Append(nil, 0, nil)))
	if _, err := Open(options); !errors.Is(err, framing.ErrVersion) {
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
		if _, err := o.ReadRequest(pending.Number); err != nil {
			t.Fatal(err)
		}
	}
}

func FuzzLog(f *testing.F) {
	sample := createSampleDisk(f)
	f.Add(readFile(f, sample, logFileName))
	f.Add(readFile(f, loadVersion1Disk(f), logFileName))
	f.Fuzz(func(t *testing.T, data []byte) {
		disk := sample.Clone()
		testutil.RequireSuccess(t, vfs.WriteFile(disk, logFileName, data))
		checkLog(t, disk)
	})
}

// FuzzContent passes the checksums, which FuzzLog's mutations rarely do.
func FuzzContent(f *testing.F) {
	sample := createSampleDisk(f)
	f.Add(codec.Marshal(content{Cancellation: &storedCancellation{Number: 3}}))
	f.Add(codec.Marshal(content{Update: &storedUpdate{Number: 3, Progress: Progress{Outcome: OutcomePending}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := decodeContent(data)
		if err != nil || len(data) > frameFormat.MaxPayloadSize {
			return
		}
		disk := sample.Clone()
		file, err := disk.Open(logFileName)
		testutil.RequireSuccess(t, err)
		writer := frameWriter{file: file, end: getContentSize(int64(len(readFile(t, disk, logFileName))))}
		writer.writeFrame(*decoded)
		writer.writeFrame(content{Commit: &storedCommit{Cursor: sampleCursor}})
		testutil.RequireSuccess(t, writer.flush())
		checkLog(t, disk)
	})
}

func FuzzVersion1Content(f *testing.F) {
	o := new(Outbox)
	file, err := loadVersion1Disk(f).Open(logFileName)
	testutil.RequireSuccess(f, err)
	reader := o.newVersion1Reader(file, logFileName)
	seed, err := reader.readCopy(0, 0)
	testutil.RequireSuccess(f, err)
	for ; err == nil; seed, err = reader.readCopy(0, seed.End()) {
		f.Add(seed.Payload)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := o.decodeVersion1Content(data); err != nil && !errors.Is(err, framing.ErrCorrupt) {
			t.Fatalf("error is %v, expected ErrCorrupt", err)
		}
	})
}
