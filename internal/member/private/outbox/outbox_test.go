package outbox

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

var testLedgerID = ledger.Hash{7}

func openOutbox(t testing.TB, disk vfs.FS) *Outbox {
	t.Helper()
	opened, err := Open(Options{FS: disk, LedgerID: testLedgerID})
	testutil.RequireSuccess(t, err)
	return opened
}

func getEntryID(number int) ledger.Hash { return computeNumberKey("test-entry", uint64(number)) }

func newRequest(number int) *Request {
	id, body := getEntryID(number), fmt.Append(nil, "request ", number)
	return &Request{
		Entries: []Entry{{ID: id, KeySeed: id, Payload: body}}, RecordID: id,
		Submission: Submission{ID: id, IdempotencyKey: ledger.ComputeHash("test-key", body), Body: body},
	}
}

func newRequests(start, end int) (requests []*Request) {
	for number := start; number < end; number++ {
		requests = append(requests, newRequest(number))
	}
	return requests
}

func appendRange(t testing.TB, o *Outbox, start, end int) {
	t.Helper()
	testutil.RequireSuccess(t, o.Append(0, newRequests(start, end)...))
}

func completeRange(o *Outbox, start, end int) {
	for number := start; number < end; number++ {
		id := getEntryID(number)
		if found := o.live.byKey[shortKey(id[:])]; found != nil {
			o.UpdateProgress(found.number, func(p *Progress) {
				p.Attempts++
				p.MarkCertified(id, Location{Height: uint64(number + 1), Round: 9, Index: 2}, 0)
			})
		}
	}
	o.SetCursor(Cursor{Height: uint64(end)})
	o.FlushProgress()
}

// expectRequests requires that each request is complete, or pending with its
// payload and with the cursor still below the height that completeRange gives it.
func expectRequests(t *testing.T, o *Outbox, numbers ...int) {
	t.Helper()
	for _, number := range numbers {
		found, err := o.FindRequest(getEntryID(number))
		testutil.RequireSuccess(t, err)
		expected, entry, height := newRequest(number).Entries[0], found.Entries[0], found.Progress.Location.Height
		isComplete := height == uint64(number+1) && entry.KeySeed == expected.KeySeed
		isPending := height == 0 && reflect.DeepEqual(entry, expected) && o.GetCursor().Height <= uint64(number)
		if !isComplete && !isPending || !bytes.Equal(found.Body, expected.Payload) {
			t.Fatalf("request %d has height %d, body %q and payload %q at cursor %d", number, height, found.Body, entry.Payload, o.GetCursor().Height)
		}
	}
}

func TestRefusedChangeLeavesNothing(t *testing.T) {
	t.Parallel()
	o := must.Get(Open(Options{FS: memfs.New(1), MaxQueuedEntries: 4}))
	appendRange(t, o, 0, 1)
	for name, test := range map[string]struct {
		requests []*Request
		expected error
	}{
		"stored key":        {newRequests(0, 1), ErrDuplicate},
		"key in the change": {newRequests(1, 2), ErrDuplicate},
		"over the limit":    {newRequests(2, 5), ErrFull},
	} {
		if err := o.Append(0, append(newRequests(1, 2), test.requests...)...); !errors.Is(err, test.expected) || o.GetPendingCount() != 1 {
			t.Errorf("%s: error %v with %d entries pending, expected %v with 1", name, err, o.GetPendingCount(), test.expected)
		}
	}
	appendRange(t, o, 1, 4)
	testutil.RequireSuccess(t, o.Append(0)) // a repetition needs no space
	testutil.RequireSuccess(t, o.Close())
	if err := o.Append(0, newRequests(9, 10)...); !errors.Is(err, ErrClosed) {
		t.Errorf("Append after Close: %v", err)
	}
}

func TestHistoryLeavesMemoryAndKeepsIdempotency(t *testing.T) {
	t.Parallel()
	const requestCount, stepSize = 3000, 100
	disk := memfs.New(1)
	o := openOutbox(t, disk)
	for start := 0; start < requestCount; start += stepSize {
		appendRange(t, o, start, start+stepSize)
		completeRange(o, start, start+stepSize)
		if len(o.live.requests) > minFinishedCount+stepSize {
			t.Fatalf("%d requests are in memory", len(o.live.requests))
		}
	}
	testutil.RequireSuccess(t, o.Close())
	disk.LosePower()
	for _, path := range disk.ListPaths() {
		_ = disk.FlipBit(path, 999) // the power loss may have emptied an index file
	}

	o = openOutbox(t, disk)
	for number, repeated := range newRequests(0, requestCount) {
		found := must.Get(o.FindRequest(repeated.IdempotencyKey)).Progress
		if found.Location.Height != uint64(number+1) || found.Attempts != 1 {
			t.Fatalf("the idempotency key of request %d returns %+v", number, found)
		}
	}
	before := disk.GetUsage()
	o.SetCursor(Cursor{Height: 1 << 20})
	o.FlushProgress()
	if after := disk.GetUsage(); after != before || after.OpenFileCount != 1 {
		t.Errorf("an idle outbox changed its usage from %+v to %+v", before, after)
	}
}

func TestHistoryDropsOnlyArchivedBodies(t *testing.T) {
	t.Parallel()
	archived := map[ledger.Hash]bool{getEntryID(0): true}
	o := must.Get(Open(Options{FS: memfs.New(1), IsArchived: func(id ledger.Hash) bool { return archived[id] }}))
	appendRange(t, o, 0, 3)
	completeRange(o, 0, 3)
	testutil.RequireSuccess(t, o.compactLog())
	archived[getEntryID(1)] = true // the archive trails the chain
	testutil.RequireSuccess(t, o.compactLog())
	testutil.RequireEqual(t, "requests in the log", len(o.live.requests), 0)
	for number, expected := range []string{"", "", "request 2"} {
		testutil.RequireEqual(t, "body", string(must.Get(o.FindRequest(getEntryID(number))).Body), expected)
	}
}

func TestConcurrentAppendsShareOneFsync(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := memfs.New(1)
		o := openOutbox(t, disk)
		appendRange(t, o, 0, 1)
		syncCounts, release := map[string]int{}, make(chan struct{})
		disk.SetInjector(func(call memfs.Call) memfs.Fault {
			if call.Operation == memfs.OperationSync {
				syncCounts[strings.TrimSuffix(call.Path, vfs.TemporarySuffix)]++
				<-release
			}
			return memfs.FaultNone
		})
		var callers sync.WaitGroup
		for index := 2; index < 42; index++ {
			callers.Go(func() {
				if err := o.Append(0, newRequests(index/2, index/2+1)...); err != nil && !errors.Is(err, ErrDuplicate) {
					t.Error(err)
				}
			})
		}
		synctest.Wait()
		close(release)
		callers.Wait()
		if !maps.Equal(syncCounts, map[string]int{logFileName: 2, acknowledgedFileName: 2}) || o.GetPendingCount() != 21 {
			t.Errorf("fsyncs %v and %d entries, expected 2 for each file and 21", syncCounts, o.GetPendingCount())
		}
	})
}
