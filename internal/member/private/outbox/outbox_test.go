package outbox

import (
	"errors"
	"fmt"
	"reflect"
	"sync"
	"testing"
	"testing/synctest"

	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

var testLedgerID = ledger.Hash{7}

func openOutbox(t testing.TB, disk *memfs.FS) *Outbox {
	t.Helper()
	opened, err := Open(Options{FS: disk, LedgerID: testLedgerID})
	testutil.RequireSuccess(t, err)
	return opened
}

func newRequest(number int) Request {
	text := fmt.Sprint("request ", number)
	fingerprint := ledger.ComputeHash("test", []byte(text))
	return Request{IdempotencyKey: text, Fingerprint: fingerprint, Drafts: []Draft{{KeySeed: fingerprint, Payload: []byte(text)}}}
}

func newRequests(start, end int) (requests []Request) {
	for number := start; number < end; number++ {
		requests = append(requests, newRequest(number))
	}
	return requests
}

var entryIDs = map[int]ledger.Hash{}

func getEntryID(number int) ledger.Hash {
	if _, isCached := entryIDs[number]; !isCached {
		entryIDs[number] = new(newRequest(number)).toStored().Entries[0].ID
	}
	return entryIDs[number]
}

func appendRange(t testing.TB, o *Outbox, start, end int) []Record {
	t.Helper()
	records, err := o.Append(newRequests(start, end))
	testutil.RequireSuccess(t, err)
	return records
}

func completeRange(o *Outbox, start, end int) {
	for number := start; number < end; number++ {
		o.CountAttempt(getEntryID(number))
		o.SetLocation(getEntryID(number), store.Location{Height: uint64(number + 1), Round: 9, Index: 2})
	}
	o.SetCursor(Cursor{Height: uint64(end)})
	o.FlushProgress()
}

// expectRequests requires that each request is complete, or pending with its
// payload and with the cursor still below the height that completeRange gives it.
func expectRequests(t *testing.T, o *Outbox, numbers ...int) {
	t.Helper()
	for _, number := range numbers {
		found, err := o.FindRecord(getEntryID(number))
		testutil.RequireSuccess(t, err)
		draft, err := o.ReadDraft(getEntryID(number))
		testutil.RequireSuccess(t, err)
		expected, height := newRequest(number).Drafts[0], found.Locations[0].Height
		isComplete := height == uint64(number+1) && draft.KeySeed == expected.KeySeed
		isPending := height == 0 && reflect.DeepEqual(draft, expected) && o.GetCursor().Height <= uint64(number)
		if !isComplete && !isPending {
			t.Fatalf("request %d has height %d and payload %q at cursor %d", number, height, draft.Payload, o.GetCursor().Height)
		}
	}
}

func TestRefusedBatchLeavesNothing(t *testing.T) {
	o, err := Open(Options{FS: memfs.New(1), MaxQueuedEntries: 4})
	testutil.RequireSuccess(t, err)
	appendRange(t, o, 0, 1)
	draft := newRequest(9).Drafts[0]
	for name, test := range map[string]struct {
		requests []Request
		expected error
	}{
		"no entry":        {[]Request{{}}, ErrInvalidRequest},
		"81 entries":      {[]Request{{Drafts: make([]Draft, 81)}}, ErrInvalidRequest},
		"empty payload":   {[]Request{{Drafts: []Draft{{}}}}, ErrInvalidRequest},
		"large payload":   {[]Request{{Drafts: []Draft{{Payload: make([]byte, 1025)}}}}, ErrInvalidRequest},
		"duplicate entry": {[]Request{{Drafts: []Draft{draft, draft}}}, ErrInvalidRequest},
		"stored key":      {[]Request{{IdempotencyKey: "request 0", Drafts: []Draft{draft}}}, ErrConflict},
		"key in batch":    {[]Request{{IdempotencyKey: "request 1", Drafts: []Draft{draft}}}, ErrConflict},
		"stored entry":    {[]Request{{Drafts: newRequest(0).Drafts}}, ErrConflict},
		"over the limit":  {newRequests(2, 5), ErrFull},
	} {
		if _, err := o.Append(append(newRequests(1, 2), test.requests...)); !errors.Is(err, test.expected) || o.GetPendingCount() != 1 {
			t.Errorf("%s: error %v with %d entries pending, expected %v with 1", name, err, o.GetPendingCount(), test.expected)
		}
	}
	appendRange(t, o, 0, 4)
	appendRange(t, o, 0, 4) // a repetition needs no space
	testutil.RequireSuccess(t, o.Close())
	if _, err := o.Append(newRequests(0, 1)); !errors.Is(err, ErrClosed) {
		t.Errorf("Append after Close: %v", err)
	}
}

func TestHistoryLeavesMemoryAndKeepsIdempotency(t *testing.T) {
	const requestCount, batchSize = 3000, 100
	disk := memfs.New(1)
	o := openOutbox(t, disk)
	for start := 0; start < requestCount; start += batchSize {
		appendRange(t, o, start, start+batchSize)
		completeRange(o, start, start+batchSize)
		if len(o.requests) > minCompletedCount+batchSize {
			t.Fatalf("%d requests are in memory", len(o.requests))
		}
	}
	testutil.RequireSuccess(t, o.Close())
	disk.LosePower()
	for _, path := range disk.ListPaths() {
		_ = disk.FlipBit(path, 999) // the power loss may have emptied an index file
	}

	o = openOutbox(t, disk)
	for number, found := range appendRange(t, o, 0, requestCount) {
		if found.Locations[0].Height != uint64(number+1) || found.Attempts != 1 {
			t.Fatalf("the repetition of request %d returns %+v", number, found)
		}
	}
	before := disk.GetUsage()
	o.SetCursor(Cursor{Height: 1 << 20})
	o.FlushProgress()
	testutil.RequireSuccess(t, o.Sync())
	if after := disk.GetUsage(); after != before || after.OpenFileCount != 1 {
		t.Errorf("an idle outbox changed its usage from %+v to %+v", before, after)
	}
}

func TestConcurrentAppendsShareOneFsync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := memfs.New(1)
		o := openOutbox(t, disk)
		appendRange(t, o, 0, 1)
		syncCount, release := 0, make(chan struct{})
		disk.SetInjector(func(call memfs.Call) memfs.Fault {
			if call.Operation == memfs.OperationSync {
				syncCount++
				<-release
			}
			return memfs.FaultNone
		})
		var callers sync.WaitGroup
		for number := 1; number <= 20; number++ {
			callers.Go(func() { appendRange(t, o, number, number+2) })
		}
		synctest.Wait()
		close(release)
		callers.Wait()
		if syncCount != 2 || o.GetPendingCount() != 22 {
			t.Errorf("%d fsyncs and %d entries, expected 2 and 22", syncCount, o.GetPendingCount())
		}
	})
}
