package outbox

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

func TestLossOfTheLastTransactionsIsReported(t *testing.T) {
	t.Parallel()
	original := memfs.New(1)
	o := openOutbox(t, original)
	for number := range 30 {
		appendRange(t, o, number, number+1)
	}
	lastOffset := o.logSize
	testutil.RequireSuccess(t, o.Cancel(1))
	original.LosePower()
	intact := readFile(t, original, logFileName)
	logs := [][]byte{slices.Clone(intact)}
	for copyIndex := range copyCount {
		logs[0][getFileOffset(copyIndex, lastOffset)]++
	}
	for size := 0; size < len(intact); size += 101 {
		logs = append(logs, intact[:size])
	}
	for _, log := range logs {
		disk := original.Clone()
		testutil.RequireSuccess(t, vfs.WriteFile(disk, logFileName, log))
		_, checkErr := CheckLog(disk, testLedgerID)
		if _, err := Open(Options{FS: disk, LedgerID: testLedgerID}); !errors.Is(err, ErrDamaged) || !errors.Is(checkErr, ErrDamaged) {
			t.Fatalf("with %d of %d bytes, Open returns %v and CheckLog %v, expected ErrDamaged", len(log), len(intact), err, checkErr)
		}
	}

	testutil.RequireSuccess(t, errors.Join(vfs.WriteFile(original, logFileName, intact[:len(intact)/2]), original.Remove(acknowledgedFileName)))
	for number := 100; number < 102; number++ {
		o = openOutbox(t, original)
		testutil.RequireEqual(t, "IsIncomplete", o.IsIncomplete(), true)
		appendRange(t, o, number, number+1)
		expectRequests(t, o, 1, 100)
	}
}

func TestNoDiskFailureMakesAnOutboxIncomplete(t *testing.T) {
	t.Parallel()
	failEveryCall(memfs.New(1), func(disk *memfs.FS) {
		if o, err := Open(Options{FS: disk, LedgerID: testLedgerID}); err == nil {
			_, _ = o.Append(0, newRequests(0, 1)...), o.Append(0, newRequests(1, 2)...)
		}
	}, func(disk *memfs.FS) {
		testutil.RequireEqual(t, "IsIncomplete", openOutbox(t, disk).IsIncomplete(), false)
	})
}

func TestCopiedOutboxIsIncompleteUntilCleared(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	useOutbox := func(name string, isIncomplete bool, use func(*Outbox) error) {
		t.Helper()
		directory := must.Get(vfs.OpenDirectory(filepath.Join(root, name)))
		o := must.Get(Open(Options{FS: directory, LedgerID: testLedgerID, ReadFileIdentity: func(fileName string) (string, error) {
			return vfs.ReadFileIdentity(filepath.Join(root, name, fileName))
		}}))
		testutil.RequireEqual(t, "IsIncomplete of "+name, o.IsIncomplete(), isIncomplete)
		testutil.RequireEqual(t, "IsIntactCopy of "+name, o.IsIntactCopy(), isIncomplete)
		testutil.RequireSuccess(t, errors.Join(use(o), o.Close(), directory.Close()))
	}
	useOutbox("original", false, func(o *Outbox) error { return o.Append(0, newRequests(0, 1)...) })
	testutil.RequireSuccess(t, os.Rename(filepath.Join(root, "original"), filepath.Join(root, "moved")))
	useOutbox("moved", false, (*Outbox).Sync)
	testutil.RequireSuccess(t, os.CopyFS(filepath.Join(root, "copy"), os.DirFS(filepath.Join(root, "moved"))))
	useOutbox("copy", true, func(o *Outbox) error { return o.Append(0, newRequests(1, 2)...) })
	useOutbox("copy", true, (*Outbox).ClearIncomplete)
	useOutbox("copy", false, (*Outbox).Sync)
}

func TestTruncatedCopyIsDamaged(t *testing.T) {
	t.Parallel()
	disk, identity := memfs.New(1), "original"
	options := Options{FS: disk, LedgerID: testLedgerID, ReadFileIdentity: func(string) (string, error) { return identity, nil }}
	o := must.Get(Open(options))
	appendRange(t, o, 0, 1)
	truncated := readFile(t, disk, logFileName)
	appendRange(t, o, 1, 2)
	testutil.RequireSuccess(t, errors.Join(o.Close(), vfs.WriteFile(disk, logFileName, truncated)))
	identity = "copy"
	_, err := Open(options)
	testutil.RequireErrorContains(t, err, "acknowledged transactions")
}
