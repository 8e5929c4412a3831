package outbox

import (
	"errors"
	"slices"
	"syscall"
	"testing"

	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

const workloadChangeCount = 6

// runWorkload appends pairs of requests, completes the older ones and compacts the
// log. It ignores errors, and adds each acknowledged request to acknowledged at once.
func runWorkload(disk *memfs.FS, acknowledged *[]int) {
	o, err := Open(Options{FS: disk, LedgerID: testLedgerID})
	for start := 0; start < 2*workloadChangeCount && err == nil; start += 2 {
		o.needsRewrite = o.needsRewrite || start == 4
		if err := o.Append(0, newRequests(start, start+2)...); err == nil {
			*acknowledged = append(*acknowledged, start, start+1)
		}
		completeRange(o, max(0, start-2), start)
		if start == 6 {
			disk.CloseFiles()
			if o, err = Open(Options{FS: disk, LedgerID: testLedgerID}); err == nil {
				completeRange(o, 0, start)
			}
		}
	}
}

func expectRecovery(t *testing.T, disk *memfs.FS, acknowledged []int) {
	t.Helper()
	disk.LosePower()
	o := openOutbox(t, disk)
	expectRequests(t, o, acknowledged...)
	for start := 0; start < 2*workloadChangeCount; start += 2 {
		_, firstErr := o.FindRequest(getEntryID(start))
		if _, secondErr := o.FindRequest(getEntryID(start + 1)); !errors.Is(firstErr, secondErr) {
			t.Fatalf("the change from request %d is partial: %v, %v", start, firstErr, secondErr)
		}
	}
	appendRange(t, o, 100, 101)
	expectRequests(t, o, acknowledged...)
}

func TestPowerLossBeforeEveryCall(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		var acknowledged []int
		disk := memfs.New(seed)
		disk.SetInjector(func(memfs.Call) memfs.Fault {
			expectRecovery(t, disk.Clone(), acknowledged)
			return memfs.FaultNone
		})
		runWorkload(disk, &acknowledged)
		if len(acknowledged) != 2*workloadChangeCount {
			t.Fatalf("only requests %v were acknowledged", acknowledged)
		}
	}
}

func TestFailureOfEveryCall(t *testing.T) {
	t.Parallel()
	reference := memfs.New(0)
	runWorkload(reference, new([]int))
	for _, fault := range []memfs.Fault{memfs.FaultLost, memfs.FaultApplied, memfs.FaultWriteback, memfs.FaultNoDescriptors} {
		for firstIndex := range reference.GetUsage().CallCount {
			for _, distance := range []int{0, 1, 2, 5} {
				var acknowledged []int
				disk := memfs.New(uint64(firstIndex))
				disk.SetInjector(func(call memfs.Call) memfs.Fault {
					if call.Index == firstIndex || call.Index == firstIndex+distance {
						return fault
					}
					return memfs.FaultNone
				})
				runWorkload(disk, &acknowledged)
				expectRecovery(t, disk.Clone(), acknowledged)
			}
		}
	}
}

func TestFullDiskRefusesAndRecovers(t *testing.T) {
	t.Parallel()
	reference := memfs.New(1)
	unlimited := openOutbox(t, reference)
	appendRange(t, unlimited, 0, 2)
	initialSize := reference.GetUsage().ByteCount
	appendRange(t, unlimited, 2, 5)
	for spareSize := range reference.GetUsage().ByteCount - initialSize {
		disk := memfs.New(1)
		o := openOutbox(t, disk)
		appendRange(t, o, 0, 2)
		disk.SetCapacity(disk.GetUsage().ByteCount + spareSize)
		for range 2 {
			if err := o.Append(0, newRequests(2, 5)...); !errors.Is(err, syscall.ENOSPC) {
				t.Fatalf("Append with %d spare bytes: %v", spareSize, err)
			}
		}
		expectRequests(t, o, 0, 1)
		expectRequests(t, openOutbox(t, disk.Clone()), 0, 1)
		disk.SetCapacity(memfs.Unlimited)
		appendRange(t, o, 5, 6)
		disk.LosePower()
		if count := openOutbox(t, disk).GetPendingCount(); count != 3 {
			t.Fatalf("%d entries are pending, expected 3", count)
		}
	}
}

func TestFlippedBitInEveryByte(t *testing.T) {
	t.Parallel()
	original := createSampleDisk(t)
	for _, name := range []string{logFileName, historyFileName} {
		for offset := range int64(len(readFile(t, original, name))) {
			disk := original.Clone()
			testutil.RequireSuccess(t, disk.FlipBit(name, 8*offset+offset%8))
			expectSample(t, openOutbox(t, disk))
		}
	}
}

func TestLossOfEverySector(t *testing.T) {
	t.Parallel()
	const sectorSize, requestCount = 4096, 60
	original := memfs.New(1)
	o := openOutbox(t, original)
	appendRange(t, o, 0, requestCount/2)
	completeRange(o, 0, requestCount/2)
	testutil.RequireSuccess(t, o.compactLog())
	appendRange(t, o, requestCount/2, requestCount)
	for _, name := range []string{logFileName, historyFileName} {
		for offset := 0; offset < len(readFile(t, original, name)); offset += sectorSize {
			disk := original.Clone()
			data := readFile(t, disk, name)
			clear(data[offset:min(offset+sectorSize, len(data))])
			testutil.RequireSuccess(t, vfs.WriteFile(disk, name, data))
			restored := openOutbox(t, disk)
			for index := range requestCount {
				expectRequests(t, restored, index)
			}
		}
	}
}

// newPageCrossingLog returns a disk with requestCount requests. The transaction of the
// next two requests crosses the end of the first page.
func newPageCrossingLog(t *testing.T) (disk *memfs.FS, requestCount int) {
	disk = memfs.New(1)
	for o := openOutbox(t, disk); ; requestCount++ {
		probe := openOutbox(t, disk.Clone())
		if appendRange(t, probe, requestCount, requestCount+2); probe.logSize > pageSize {
			return disk, requestCount
		}
		appendRange(t, o, requestCount, requestCount+1)
	}
}

// Only at the start of a page does a write to the first copy need space.
func TestFullDiskAtPageBoundary(t *testing.T) {
	t.Parallel()
	original, count := newPageCrossingLog(t)
	reference := original.Clone()
	appendRange(t, openOutbox(t, reference), count, count+2)
	for capacity := original.GetUsage().ByteCount; capacity < reference.GetUsage().ByteCount; capacity += 7 {
		disk := original.Clone()
		o := openOutbox(t, disk)
		disk.SetCapacity(capacity)
		if err := o.Append(0, newRequests(count, count+2)...); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("Append with capacity %d: %v", capacity, err)
		}
		expectPendingCount(t, disk.Clone(), count)
		disk.SetCapacity(memfs.Unlimited)
		appendRange(t, o, count+2, count+3)
		disk.LosePower()
		expectRequests(t, expectPendingCount(t, disk, count+1), count-1, count+2)
	}
}

func expectPendingCount(t *testing.T, disk *memfs.FS, expected int) *Outbox {
	t.Helper()
	o := openOutbox(t, disk)
	if count := o.GetPendingCount(); count != expected {
		t.Fatalf("%d entries are pending, expected %d", count, expected)
	}
	return o
}

func TestTornTailAtEveryLength(t *testing.T) {
	t.Parallel()
	disk := memfs.New(1)
	appendRange(t, openOutbox(t, disk), 0, 1)
	checkTornTails(t, disk, 1)
	disk, count := newPageCrossingLog(t)
	checkTornTails(t, disk, count)
}

// checkTornTails interrupts a transaction after each byte that it writes to either copy.
// Truncation alone would leave the first copy whole.
func checkTornTails(t *testing.T, disk *memfs.FS, count int) {
	o := openOutbox(t, disk)
	before, start := readFile(t, disk, logFileName), o.logSize
	acknowledged := readFile(t, disk, acknowledgedFileName) // An interrupted transaction is not counted.
	appendRange(t, o, count, count+2)
	after := readFile(t, disk, logFileName)
	for copyIndex := range copyCount {
		for offset := start; offset < o.logSize; offset++ {
			size := int(getFileOffset(copyIndex, offset))
			torn := slices.Concat(after[:size], before[min(size, len(before)):])
			testutil.RequireSuccess(t, errors.Join(vfs.WriteFile(disk, logFileName, torn), vfs.WriteFile(disk, acknowledgedFileName, acknowledged)))
			appendRange(t, expectPendingCount(t, disk, count), count+2, count+3)
			expectRequests(t, expectPendingCount(t, disk, count+1), count-1, count+2)
		}
	}
}

func TestLossOfBothCopiesIsReported(t *testing.T) {
	t.Parallel()
	for _, isCompacted := range []bool{false, true} {
		disk := memfs.New(1)
		o := openOutbox(t, disk)
		appendRange(t, o, 0, 1)
		appendRange(t, o, 1, 2)
		if isCompacted {
			testutil.RequireSuccess(t, o.compactLog())
		}
		data := readFile(t, disk, logFileName)
		for copyIndex := range copyCount {
			clear(data[getFileOffset(copyIndex, o.live.requests[0].offset):][:100])
		}
		testutil.RequireSuccess(t, vfs.WriteFile(disk, logFileName, data))
		if _, err := Open(Options{FS: disk, LedgerID: testLedgerID}); !errors.Is(err, ErrDamaged) {
			t.Errorf("isCompacted %t: Open returns %v, expected ErrDamaged", isCompacted, err)
		}
		if !slices.Equal(data, readFile(t, disk, logFileName)) {
			t.Error("Open modified the damaged log")
		}
	}
}
