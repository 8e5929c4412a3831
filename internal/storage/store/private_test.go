package store

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestPrivateReadDoesNotReportDamage(t *testing.T) {
	t.Parallel()
	disk := createDisk(t, Options{}, 4)
	s := openStore(t, disk, Options{HasPrivateReads: true})
	flipFrameBit(t, disk, getChain().Blocks[2], 100)
	_, err := s.ReadBlock(3)
	requireError(t, err, ErrCorrupt)
	for _, expectedHeights := range []string{"[]", "[3]"} {
		heights, err := s.Scrub(2)
		testutil.RequireSuccess(t, err)
		testutil.RequireEqual(t, "damaged heights", fmt.Sprint(heights), expectedHeights)
	}
}

// A read of each kind of file blocks until the ledger loop's calls have returned.
func TestWritesDoNotWaitForReaders(t *testing.T) {
	t.Parallel()
	options := Options{IndexEntries: true, HasPrivateReads: true}
	intact := createDisk(t, options, 180)
	damaged := intact.Clone()
	testutil.RequireSuccess(t, damaged.FlipBit(listPaths(damaged, ".run")[0], 0))
	for _, original := range []*memfs.FS{intact, damaged} {
		for _, suffix := range []string{".run", blocksSuffix, offsetsSuffix} {
			disk := original.Clone()
			s := openStore(t, disk, options)
			var hasBlocked atomic.Bool
			disk.SetInjector(func(call memfs.Call) memfs.Fault {
				if call.Operation == memfs.OperationRead && strings.HasSuffix(call.Path, suffix) && !hasBlocked.Swap(true) {
					requireWritesReturn(t, s)
				}
				return memfs.FaultNone
			})
			for range 2 {
				testutil.RequireEqual(t, "damaged block count", checkAnswers(t, s), 0)
			}
			testutil.RequireEqual(t, "height", s.Tip().Height, 181)
		}
	}
}

func TestReadsTakeNoLockOfTheWriter(t *testing.T) {
	t.Parallel()
	s := openStore(t, createDisk(t, Options{}, 100), Options{IndexEntries: true, HasPrivateReads: true})
	for _, mutex := range []*sync.Mutex{&s.verifierMutex, &s.writeMutex, &s.scrubberMutex} {
		mutex.Lock()
		defer mutex.Unlock()
	}
	testutil.RequireEqual(t, "damaged block count", checkAnswers(t, s), 0)
}

func requireWritesReturn(t *testing.T, s *Store) {
	result := make(chan error, 1)
	go func() {
		_, err := s.Scrub(200)
		result <- errors.Join(err, s.Append(getChain().Blocks[180], getChain().Tips[180]), s.Sync(), s.Repair(getChain().Blocks[9]))
	}()
	select {
	case err := <-result:
		testutil.RequireSuccess(t, err)
	case <-time.After(30 * time.Second):
		t.Fatal("Scrub, Append, Sync or Repair waits for a reader")
	}
}

func TestIndexTakesTheVerifiedSummaryOfTheTip(t *testing.T) {
	disk, blocks := memfs.New(1), getChain().Blocks[:5]
	s := openStore(t, disk, Options{IndexEntries: true})
	var summaries []*ledger.Summary
	for _, block := range blocks {
		testutil.RequireSuccess(t, s.Append(block, must.Get(s.Tip().Extend(block))))
		summaries = append(summaries, block.Summarize())
	}
	otherBranch, readCount := *summaries[4], 0
	otherBranch.Header.Round, otherBranch.EntryIDs = otherBranch.Header.Round+1, nil
	must.Get(s.UpdateIndex(&otherBranch))
	next := getChain().Blocks[len(blocks)]
	testutil.RequireSuccess(t, s.Append(next, must.Get(s.Tip().Extend(next))))
	summaries = append(summaries, next.Summarize())
	disk.SetInjector(func(call memfs.Call) memfs.Fault {
		if call.Operation == memfs.OperationRead {
			readCount++
		}
		return memfs.FaultNone
	})
	hasMore, err := s.UpdateIndex(summaries...)
	testutil.RequireEqual(t, "result and number of reads", fmt.Sprint(hasMore, err, readCount), "false <nil> 0")
	testutil.RequireEqual(t, "the fixture's block 5 has entries", len(summaries[4].EntryIDs) > 0, true)
	for _, summary := range summaries {
		for index, id := range summary.EntryIDs {
			location, _, err := s.FindEntry(id)
			testutil.RequireSuccess(t, err)
			testutil.RequireEqual(t, "location", location, Location{summary.Header.Height, summary.Header.Round, index})
		}
	}
}
