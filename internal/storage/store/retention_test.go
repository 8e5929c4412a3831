package store

import (
	"encoding/binary"
	"errors"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestPruningWaitsForReaders(t *testing.T) {
	var limit uint64
	disk, options := memfs.New(1), Options{IndexEntries: true, RetainBlocks: 16, GetPruneLimit: func() uint64 { return limit }}
	s := openStore(t, disk, options)
	appendBlocks(t, s, 100)
	testutil.RequireSuccess(t, s.Close())
	s = openStore(t, disk, options)
	testutil.RequireEqual(t, "first height after Open", s.FirstHeight(), 1)
	for _, step := range []struct{ limit, expectedFirstHeight uint64 }{{7, 1}, {8, 9}, {39, 33}, {100, 89}} {
		limit = step.limit
		testutil.RequireSuccess(t, appendNextBlock(s))
		testutil.RequireEqual(t, "first height", s.FirstHeight(), step.expectedFirstHeight)
		testutil.RequireEqual(t, "damaged block count", checkAnswers(t, s), 0)
	}
}

func TestPruningObeysALimitThatFallsBeforeItsAnnouncement(t *testing.T) {
	var limit, pruningHeight, lastPruningHeight uint64 = 100, 0, 0
	s := openStore(t, memfs.New(1), Options{IndexEntries: true, RetainBlocks: 16, GetPruneLimit: func() uint64 { return limit }, SetPruningHeight: func(height uint64) {
		if height > 8 {
			limit = 0
		}
		pruningHeight, lastPruningHeight = height, max(lastPruningHeight, height)
	}})
	appendBlocks(t, s, 100)
	testutil.RequireEqual(t, "first height, current and highest announcement", [3]uint64{s.FirstHeight(), pruningHeight, lastPruningHeight}, [3]uint64{9, 0, 16})
}

func TestSizeLimitHoldsAcrossCapacityChanges(t *testing.T) {
	t.Parallel()
	const maxSize = 4_000_000
	chain, disk := ledgertest.New(ledgertest.Options{}).NewChain(), memfs.New(1)
	options := Options{Genesis: chain.Genesis, IndexEntries: true, SizeLimit: SizeLimit{maxSize, true}}
	entries := ledgertest.NewEntries("full", 80, ledger.MaxPayloadSize)
	for _, capacity := range []int{20, 80, 20} {
		s, parameters := openStore(t, disk, options), chain.Tip.Configuration.Parameters
		parameters.RoundCapacity = capacity
		block := chain.AppendChange(&ledger.Change{Parameters: &parameters})
		testutil.RequireSuccess(t, appendAndIndex(s, block, chain.Tip))
		for range 4000 / capacity {
			for _, entry := range entries {
				binary.BigEndian.PutUint64(entry.Payload, chain.Tip.Height)
			}
			block = chain.AppendBlock(entries[:capacity]...)
			testutil.RequireSuccess(t, appendAndIndex(s, block, chain.Tip))
			if size := disk.GetUsage().ByteCount; size > maxSize {
				t.Fatalf("the store has %d bytes at height %d, expected at most %d", size, chain.Tip.Height, maxSize)
			}
		}
		if size := disk.GetUsage().ByteCount; size < maxSize*2/3 || chain.Tip.Height+1-s.FirstHeight() < s.GetRetainBlocks() {
			t.Fatalf("the store has only %d bytes from height %d to %d", size, s.FirstHeight(), chain.Tip.Height)
		}
		testutil.RequireSuccess(t, s.Close())
	}
}

func TestDefaultSizeLimitKeepsAnExistingFullCopy(t *testing.T) {
	disk := createDisk(t, Options{RetainBlocks: 32}, 30)
	for _, step := range []struct{ isDefault, isPruned bool }{{true, false}, {false, true}, {true, true}} {
		s := openStore(t, disk, Options{SizeLimit: SizeLimit{1, step.isDefault}})
		appendBlocks(t, s, s.Tip().Height+40)
		testutil.RequireEqual(t, "isPruned", s.FirstHeight() > 1, step.isPruned)
		testutil.RequireEqual(t, "hasWindow", s.GetRetainBlocks() > 0, step.isPruned)
		disk = memfs.New(1)
		testutil.RequireSuccess(t, s.CopyFiles(t.Context(), disk, 0, nil))
	}
}

func TestSkipToSurvivesEachFault(t *testing.T) {
	checkpoint, options := getChain().GetCheckpoint(85), Options{IndexEntries: true, AllowsRetries: true}
	for callIndex, hasFailed := 0, true; hasFailed; callIndex++ {
		disk := memfs.New(1)
		s := openStore(t, disk, options)
		disk.FailCall(callIndex, memfs.FaultApplied)
		err := s.SkipTo(checkpoint)
		disk.SetInjector(nil)
		if err != nil {
			testutil.RequireSuccess(t, s.SkipTo(checkpoint))
		}
		hasFailed = err != nil || callIndex < 40 // A failed read only causes a rewrite.
		appendBlocks(t, s, 90)
		testutil.RequireEqual(t, "damaged block count", checkAnswers(t, s), 0)
		testutil.RequireSuccess(t, s.Sync())
		disk.LosePower()
		s = openStore(t, disk, options)
		testutil.RequireEqual(t, "heights", [2]uint64{s.FirstHeight(), s.Tip().Height}, [2]uint64{86, 90})
		testutil.RequireEqual(t, "damaged block count after the power loss", checkAnswers(t, s), 0)
		testutil.RequireErrorContains(t, s.SkipTo(checkpoint), "expected 0")
	}
}

// repeatWithFailures runs action on copies of original, and fails each of its disk calls in turn.
// It passes the disk to check after a power loss.
func repeatWithFailures(original *memfs.FS, action, check func(disk *memfs.FS)) {
	for skipCount, callCount := 0, 1; skipCount <= callCount; skipCount++ {
		disk := original.Clone()
		callCount = 0
		disk.SetInjector(func(call memfs.Call) memfs.Fault {
			if call.Operation != memfs.OperationRead {
				callCount++
			}
			if callCount > skipCount {
				return memfs.FaultLost
			}
			return memfs.FaultNone
		})
		action(disk)
		disk.SetInjector(nil)
		disk.LosePower()
		check(disk)
	}
}

func TestLoweredRetentionPrunesAtOnce(t *testing.T) {
	t.Parallel()
	options := Options{Genesis: getChain().Genesis, RetainBlocks: 32}
	repeatWithFailures(createDisk(t, Options{}, 208), func(disk *memfs.FS) { _, _ = Open(disk, options) }, func(disk *memfs.FS) {
		s := openStore(t, disk, options)
		testutil.RequireEqual(t, "height", s.Tip().Height, 208)
		testutil.RequireEqual(t, "first height", s.FirstHeight(), 177)
		appendBlocks(t, s, 220)
		testutil.RequireEqual(t, "first height after 12 more blocks", s.FirstHeight(), 185)
		testutil.RequireEqual(t, "damaged block count", checkAnswers(t, s), 0)
	})
}

func extendStore(s *Store) error {
	extension, err := s.OpenExtension(s.GetFirstRetainedHeight())
	for err == nil && extension != nil && !extension.IsComplete() {
		index := extension.GetNextHeight() - 1
		err = extension.Append(getChain().Blocks[index], getChain().Tips[index])
	}
	if err != nil || extension == nil {
		return err
	}
	return extension.Commit()
}

func TestRaisedRetentionExtendsTheStore(t *testing.T) {
	t.Parallel()
	for retainedCount, expectedFirstHeight := range map[uint64]uint64{0: 1, 31: 6, 20: 17} {
		options := Options{Genesis: getChain().Genesis, IndexEntries: true, RetainBlocks: retainedCount}
		repeatWithFailures(createDisk(t, Options{IndexEntries: true, RetainBlocks: 9}, 36), func(disk *memfs.FS) {
			if s, err := Open(disk, options); err == nil {
				_ = extendStore(s)
			}
		}, func(disk *memfs.FS) {
			for range 2 {
				s := openStore(t, disk, options)
				testutil.RequireSuccess(t, extendStore(s))
				testutil.RequireEqual(t, "first height", s.FirstHeight(), expectedFirstHeight)
				// The power loss may have torn blocks that the extension had not synced.
				repairStore(t, s)
				testutil.RequireSuccess(t, errors.Join(s.Sync(), s.Close()))
			}
		})
	}
}
