package hashindex

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"testing"

	"meridian.example/meridian/internal/storage/framing"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

// The test source has batchSize entries per cursor, with the values 0, 1, 2 and so on.
const batchSize = 256

func deriveKey(value uint64) [32]byte {
	return sha256.Sum256(binary.BigEndian.AppendUint64(nil, value))
}

func replaySource(x *Index, end uint64) error {
	entries := make([]Entry, batchSize)
	for x.GetCursor() < end {
		for index := range entries {
			value := x.GetCursor()*batchSize + uint64(index)
			entries[index] = Entry{deriveKey(value), value}
		}
		if err := x.Add(entries, x.GetCursor()+1); err != nil {
			return err
		}
	}
	return nil
}

func openIndex(t testing.TB, directory vfs.FS, options Options, end uint64) *Index {
	t.Helper()
	x, err := Open(directory, options)
	if err == nil {
		err = replaySource(x, end)
	}
	if err != nil {
		t.Fatal(err)
	}
	return x
}

// checkLookups samples present and absent keys after replaying the source up to
// end. It returns the lowest cursor that damage caused, or end.
func checkLookups(t *testing.T, x *Index, end uint64) (lowestCursor uint64) {
	t.Helper()
	lowestCursor = end
	for expected := x.options.FirstCursor * batchSize; expected < (end+1)*batchSize; {
		if err := replaySource(x, end); err != nil {
			t.Fatal(err)
		}
		value, isFound, err := x.Find(deriveKey(expected))
		if errors.Is(err, ErrCorrupt) {
			lowestCursor = min(lowestCursor, x.GetCursor())
			continue
		}
		if err != nil || isFound != (expected < end*batchSize) || isFound && value != expected {
			t.Fatalf("key %d at cursor %d: value %d, isFound %t, error %v", expected, end, value, isFound, err)
		}
		expected += 61
	}
	return lowestCursor
}

func TestWorkAndFilesAreBounded(t *testing.T) {
	disk := memfs.New(1)
	x := openIndex(t, disk, Options{}, 0)
	for cursor := uint64(1); cursor <= 1100; cursor++ {
		previous := disk.GetUsage()
		err := replaySource(x, cursor)
		if usage := disk.GetUsage(); err != nil || usage.CallCount-previous.CallCount > 2*batchSize*mergeWorkFactor/entriesPerPage ||
			usage.OpenFileCount > 0 || len(x.runs) > 20 || usage.ByteCount > int64(3*cursor*batchSize*entrySize) {
			t.Fatalf("cursor %d: usage %+v after %+v, %d runs, error %v", cursor, usage, previous, len(x.runs), err)
		}
	}
	if cursor := checkLookups(t, x, 1100); cursor != 1100 {
		t.Fatalf("cursor fell to %d without a fault", cursor)
	}
}

func TestNewestValueWinsWithClusteredKeys(t *testing.T) {
	x, random := openIndex(t, memfs.New(1), Options{}, 0), rand.New(rand.NewPCG(1, 0))
	createKey := func(number int) (key [32]byte) {
		binary.BigEndian.PutUint32(key[5:], uint32(number))
		return key
	}
	expectedValues := make([]uint64, 20_000)
	for cursor := uint64(1); cursor <= 500; cursor++ {
		entries := make([]Entry, random.IntN(200))
		for index := range entries {
			number := random.IntN(len(expectedValues))
			expectedValues[number] = random.Uint64()
			entries[index] = Entry{createKey(number), expectedValues[number]}
		}
		if err := x.Add(entries, cursor); err != nil {
			t.Fatal(err)
		}
	}
	for number, expected := range expectedValues {
		if value, isFound, err := x.Find(createKey(number)); err != nil || value != expected || isFound != (expected != 0) {
			t.Fatalf("key %d has value %d, expected %d; error %v", number, value, expected, err)
		}
	}
	if x.Add(nil, 500) == nil {
		t.Fatal("Add accepted a repeated cursor")
	}
}

func TestSyncedCursorSurvivesFailureOfEveryCall(t *testing.T) {
	t.Parallel()
	const syncedCursor, end = 57, 66
	original := memfs.New(1)
	openIndex(t, original, Options{}, syncedCursor)
	for _, fault := range []memfs.Fault{memfs.FaultLost, memfs.FaultApplied} {
		for skipCount, hasFailed := 0, true; hasFailed; skipCount++ {
			disk := original.Clone()
			x := openIndex(t, disk, Options{}, syncedCursor)
			if err := x.Sync(); err != nil {
				t.Fatal(err)
			}
			var failed memfs.Operation
			failingIndex := disk.GetUsage().CallCount + skipCount
			disk.SetInjector(func(call memfs.Call) memfs.Fault {
				if call.Index == failingIndex {
					failed = call.Operation
					return fault
				}
				return memfs.FaultNone
			})
			if err := replaySource(x, end); failed == memfs.OperationWrite && err == nil {
				t.Fatalf("call %d: Add ignored a failed write", skipCount)
			}
			if hasFailed = failed != ""; fault == memfs.FaultApplied && failed == memfs.OperationRead {
				continue // Both faults have the same effect on a read.
			}
			disk.SetInjector(nil)
			disk.SetSeed(uint64(skipCount))
			crashed := disk.Clone()
			checkLookups(t, x, end)
			crashed.LosePower()
			x = openIndex(t, crashed, Options{}, 0)
			// A file that cannot be read is discarded as damaged.
			if x.GetCursor() < syncedCursor && failed != memfs.OperationRead && failed != memfs.OperationOpen {
				t.Fatalf("call %d: cursor is %d, expected at least %d", skipCount, x.GetCursor(), syncedCursor)
			}
			checkLookups(t, x, end)
		}
	}
}

func TestPowerLossAndBitFlipsWithoutSync(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		disk := memfs.New(seed)
		for end := seed + 1; end < 100; end += 17 {
			x := openIndex(t, disk, Options{}, end)
			disk.FlipRandomBit()
			checkLookups(t, x, end)
			disk.LosePower()
		}
	}
}

func TestInputsReplaceTornMergeOutput(t *testing.T) {
	disk := memfs.New(1)
	x := openIndex(t, disk, Options{}, 72)
	if err := vfs.WriteFileAt(disk, x.runs[0].getName(), make([]byte, 50*pageSize), 0); err != nil || x.runs[0].level != 2 {
		t.Fatalf("runs are %v, error %v", x.runs, err)
	}
	if cursor := checkLookups(t, openIndex(t, disk, Options{}, 0), 72); cursor != 72 {
		t.Fatalf("cursor fell to %d", cursor)
	}
}

func TestTruncateIsDurable(t *testing.T) {
	for end := range uint64(22) {
		disk := memfs.New(end)
		x := openIndex(t, disk, Options{}, 22)
		if err := errors.Join(x.Sync(), x.Truncate(end)); err != nil {
			t.Fatal(err)
		}
		disk.LosePower()
		checkLookups(t, openIndex(t, disk, Options{}, 0), end)
	}
}

func TestPruneBoundsDiskUse(t *testing.T) {
	const retainedCount = 20
	disk := memfs.New(1)
	x := openIndex(t, disk, Options{MaxMergeSpan: retainedCount}, 0)
	for cursor := range uint64(200) {
		x.Prune(cursor)
		checkLookups(t, x, cursor+retainedCount)
		if size := disk.GetUsage().ByteCount; size > 2*retainedCount*batchSize*entrySize {
			t.Fatalf("index has %d bytes at cursor %d", size, cursor)
		}
	}
}

const goldenName = "0000000000000000-0000000000000001.run"

func TestFormatVersion1(t *testing.T) {
	disk := memfs.New(1)
	syncErr := openIndex(t, disk, Options{}, 1).Sync()
	actual, err := vfs.ReadFile(disk, goldenName)
	testutil.RequireSuccess(t, errors.Join(syncErr, err))
	testutil.CheckGoldenFile(t, "testdata/"+goldenName, actual)
}

// FuzzPage looks up and merges a run whose only page has a valid checksum.
func FuzzPage(f *testing.F) {
	f.Add([]byte{15: 1, 17: 1, 18: 2, 32: 0xff})
	f.Add([]byte{15: 1, 17: 1, 18: 200})
	f.Fuzz(func(t *testing.T, payload []byte) {
		disk, frame := memfs.New(1), make([]byte, pageSize)
		copy(frame[framing.HeaderSize:], payload)
		pageFormat.PutHeader(frame, 0)
		writeErr := vfs.WriteFile(disk, goldenName, frame)
		for _, end := range []uint64{0, 14} {
			_, isFound, err := openIndex(t, disk, Options{}, end).Find(deriveKey(1 << 40))
			if err := errors.Join(writeErr, err); err != nil || isFound {
				t.Fatalf("isFound is %t for an absent key; error %v", isFound, err)
			}
		}
	})
}
