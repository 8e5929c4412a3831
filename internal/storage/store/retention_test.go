package store

import (
	"testing"

	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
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
