package store

import (
	"bytes"
	"errors"
	"sync"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/storage/framing"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestReopenAtEveryHeight(t *testing.T) {
	t.Parallel()
	for retainBlocks, blockCount := range map[uint64]uint64{0: 135, 1: 50, 16: 50, 264: 340} {
		disk := memfs.New(1)
		for height := range blockCount {
			s := openStore(t, disk, Options{IndexEntries: true, RetainBlocks: retainBlocks})
			testutil.RequireEqual(t, "height", s.Tip().Height, height)
			appendBlocks(t, s, height+1)
			if height%21 == 0 {
				testutil.RequireEqual(t, "damaged block count", checkAnswers(t, s), 0)
			}
			testutil.RequireSuccess(t, s.Close())
		}
		testutil.RequireEqual(t, "open file count", disk.GetUsage().OpenFileCount, 0)
	}
}

func TestRetentionBoundsResources(t *testing.T) {
	disk := memfs.New(1)
	callCounts := map[memfs.Operation]int{}
	disk.SetInjector(func(call memfs.Call) memfs.Fault {
		callCounts[call.Operation]++
		return memfs.FaultNone
	})
	s := openStore(t, disk, Options{IndexEntries: true, RetainBlocks: 16})
	generator := newBlockGenerator(s.Tip(), 40, ledger.MaxPayloadSize)
	const blockCount, blockSize = 1000, 43_000
	for height := uint64(1); height <= blockCount; height++ {
		testutil.RequireSuccess(t, s.Append(generator.generateBlock()))
		usage, retainedCount := disk.GetUsage(), height+1-s.FirstHeight()
		if usage.ByteCount > 27*blockSize || usage.OpenFileCount != 1 || retainedCount < min(height, 16) {
			t.Fatalf("height %d has usage %+v and %d blocks", height, usage, retainedCount)
		}
	}
	testutil.RequireEqual(t, "fsync count", callCounts[memfs.OperationSync]+callCounts[memfs.OperationSyncDirectory], 0)
	if writeCount := callCounts[memfs.OperationWrite]; writeCount > blockCount*1.1 {
		t.Fatalf("%d appends made %d writes", blockCount, writeCount)
	}
}

func TestSyncedAppendMakesTwoCalls(t *testing.T) {
	disk := createDisk(t, Options{}, 10)
	s := openStore(t, disk, Options{})
	testutil.RequireSuccess(t, s.Sync())
	initialCount := disk.GetUsage().CallCount
	testutil.RequireSuccess(t, errors.Join(appendNextBlock(s), s.Sync()))
	testutil.RequireEqual(t, "call count", disk.GetUsage().CallCount-initialCount, 2)
}

func TestHeightsOutsideTheStore(t *testing.T) {
	options := Options{IndexEntries: true, RetainBlocks: 16}
	s := openStore(t, createDisk(t, options, 100), Options{IndexEntries: true})
	for height, expected := range map[uint64]error{0: ErrNotFound, 80: ErrPruned, 81: nil, 100: nil, 101: ErrNotFound} {
		_, err := s.ReadBlock(height)
		requireError(t, err, expected)
	}
	for _, height := range []int{1, 80, 101} {
		_, isFound, err := s.FindEntry(getChain().Blocks[height-1].Entries[0].ID())
		testutil.RequireSuccess(t, err)
		testutil.RequireEqual(t, "isFound", isFound, false)
	}
	requireError(t, s.Repair(getChain().Blocks[0]), ErrPruned)
	requireError(t, s.Repair(getChain().Blocks[100]), ErrNotFound)
}

func TestReadEncoded(t *testing.T) {
	disk := createDisk(t, Options{RetainBlocks: 40}, 40)
	flipFrameBit(t, disk, getChain().Blocks[29], 100)
	s := openStore(t, disk, Options{})
	encode := func(height int) []byte { return encodeFrame(t, getChain().Blocks[height-1])[framing.HeaderSize:] }
	pairSize := len(encode(10)) + len(encode(11))
	for _, test := range []struct{ from, maxBytes, expectedCount int }{
		{1, 0, 1}, {10, pairSize - 1, 1}, {10, pairSize, 2}, {1, 1 << 20, 29}, {31, 1 << 20, 10}, {41, 1 << 20, 0},
	} {
		blocks, err := s.ReadEncoded(uint64(test.from), test.maxBytes)
		testutil.RequireSuccess(t, err)
		testutil.RequireEqual(t, "block count", len(blocks), test.expectedCount)
		for index, block := range blocks {
			testutil.RequireEqual(t, "encoding equality", bytes.Equal(block, encode(test.from+index)), true)
		}
	}
	_, err := s.ReadEncoded(30, 1<<20)
	requireError(t, err, ErrCorrupt)
}

func TestStartFromCheckpoint(t *testing.T) {
	for _, height := range []uint64{45, 50} {
		disk := memfs.New(1)
		s := openStore(t, disk, Options{Checkpoint: getChain().GetCheckpoint(height), IndexEntries: true})
		for _, tipHeight := range []uint64{height, 100} {
			checkpoint, err := s.GetCheckpoint()
			testutil.RequireSuccess(t, err)
			tip, err := checkpoint.Verify(getChain().Genesis)
			testutil.RequireSuccess(t, err)
			testutil.RequireEqual(t, "checkpoint height", tip.Height, tipHeight)
			testutil.RequireEqual(t, "first height", s.FirstHeight(), height+1)
			appendBlocks(t, s, 100)
			testutil.RequireEqual(t, "repaired count", len(repairStore(t, s)), 0)
			s = openStore(t, disk, Options{IndexEntries: true})
		}
	}
}

func TestOpenRefusesForeignFiles(t *testing.T) {
	disk := createDisk(t, Options{}, 10)
	name, otherGenesis := listPaths(disk, blocksSuffix)[0], ledgertest.New(ledgertest.Options{Seed: 2}).Genesis
	_, err := Open(disk, Options{Genesis: otherGenesis})
	requireError(t, err, ErrWrongLedger)
	_, err = Open(memfs.New(1), Options{Genesis: otherGenesis, Checkpoint: getChain().GetCheckpoint(3)})
	testutil.RequireEqual(t, "refusal of a foreign checkpoint", err != nil, true)

	newerLayout := disk.Clone()
	testutil.RequireSuccess(t, newerLayout.Rename(name, "v2"+name[2:]))
	newerFormat := BlockFormat
	newerFormat.Version++
	testutil.RequireSuccess(t, vfs.WriteFile(disk, name, newerFormat.Append(readFile(t, disk, name), 11, nil)))
	for _, newer := range []*memfs.FS{newerLayout, disk} {
		byteCount := newer.GetUsage().ByteCount
		_, err = Open(newer, Options{Genesis: getChain().Genesis})
		requireError(t, err, framing.ErrVersion)
		testutil.RequireEqual(t, "byte count", newer.GetUsage().ByteCount, byteCount)
	}
}

func TestAppendRefusesInvalidArguments(t *testing.T) {
	chain, s := getChain(), openStore(t, createDisk(t, Options{}, 3), Options{})
	for _, indexes := range [][2]int{{2, 2}, {4, 4}, {3, 4}} {
		if s.Append(chain.Blocks[indexes[0]], chain.Tips[indexes[1]]) == nil {
			t.Fatalf("Append accepted block and tip indexes %v", indexes)
		}
	}
	testutil.RequireSuccess(t, errors.Join(appendNextBlock(s), s.Close()))
	requireError(t, appendNextBlock(s), ErrReadOnly)
}

func TestConcurrentReadsDuringAppends(t *testing.T) {
	directory, err := vfs.OpenDirectory(t.TempDir())
	testutil.RequireSuccess(t, err)
	s := openStore(t, directory, Options{IndexEntries: true, RetainBlocks: 16})
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			for s.Tip().Height < 400 && !t.Failed() {
				height := s.FirstHeight()
				_, readErr := s.ReadEncoded(height, 1<<20)
				_, _, findErr := s.FindEntry(getChain().Blocks[height-height%13].Entries[0].ID())
				damagedHeights, scrubErr := s.Scrub(4)
				if readErr != nil && !errors.Is(readErr, ErrPruned) || findErr != nil || scrubErr != nil || len(damagedHeights) > 0 {
					t.Errorf("height %d: damaged heights %v, errors %v", height, damagedHeights, errors.Join(readErr, findErr, scrubErr))
				}
			}
		})
	}
	appendBlocks(t, s, 400)
	readers.Wait()
	testutil.RequireSuccess(t, errors.Join(s.Sync(), s.Close(), directory.Close()))
}
