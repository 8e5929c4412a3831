package store

import (
	"testing"

	"meridian.example/meridian/internal/testutil"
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
