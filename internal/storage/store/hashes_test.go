package store

import (
	"fmt"
	"testing"

	"meridian.example/meridian/internal/storage/framing"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestRaisedRetentionKeepsTheHashesOfFetchedBlocks(t *testing.T) {
	for _, retainedCount := range []uint64{0, 31} {
		s := openStore(t, createDisk(t, Options{RetainBlocks: 9}, 36), Options{RetainBlocks: retainedCount, KeepsHashes: true})
		endHeight := s.FirstHeight()
		testutil.RequireSuccess(t, extendStore(s))
		testutil.RequireEqual(t, "store is extended", s.FirstHeight() < endHeight, true)
		for height := s.FirstHeight(); height < endHeight; height++ {
			isEqual, _, err := s.ComparePrunedHash(height, getChain().Tips[height-1].Hash)
			testutil.RequireSuccess(t, err)
			testutil.RequireEqual(t, "hash is recorded", isEqual, true)
		}
	}
}

func requireHashes(t *testing.T, s *Store, firstHeight, endHeight, damagedHeight uint64) {
	t.Helper()
	for height := firstHeight; height < endHeight; height++ {
		isEqual, isKnown, err := s.ComparePrunedHash(height, getChain().Tips[height-1].Hash)
		testutil.RequireSuccess(t, err)
		isIntact := height != damagedHeight
		testutil.RequireEqual(t, fmt.Sprint("isEqual and isKnown at height ", height), [2]bool{isEqual, isKnown}, [2]bool{isIntact, isIntact})
	}
}

func TestMissingHashesAreWrittenBeforeTheirBlocksAreRemoved(t *testing.T) {
	const damagedHeight, lastUnhashedHeight = 3, 100
	for _, segmentSpan := range []uint64{minSegmentSpan, 80} {
		disk := createDisk(t, Options{segmentSpan: segmentSpan}, lastUnhashedHeight)
		flipFrameBit(t, disk, getChain().Blocks[damagedHeight-1], framing.HeaderSize+ledger.HeaderSize-1)
		s := openStore(t, disk, Options{RetainBlocks: 9, KeepsHashes: true})
		appendBlocks(t, s, lastUnhashedHeight+60)
		testutil.RequireEqual(t, "pending removals", len(s.obsoleteNames) <= 1, true)
		requireHashes(t, s, 1, s.FirstHeight(), damagedHeight)
	}
}

func TestHashOfTheStartingCheckpointIsRecorded(t *testing.T) {
	s := openStore(t, memfs.New(1), Options{Checkpoint: getChain().GetCheckpoint(7), KeepsHashes: true})
	appendBlocks(t, s, 8)
	requireHashes(t, s, 7, 8, 0)
}
