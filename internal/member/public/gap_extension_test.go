package public

import (
	"math"
	"slices"
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

func TestFetchAfterARaisedRetentionDoesNotShowThePruneLimit(t *testing.T) {
	var expectedTrace []string
	for _, pruneLimit := range []uint64{math.MaxUint64, 40, 0} {
		s := newFixture(t)
		restartNode := func(retainedCount uint64) {
			s.disk.CloseFiles()
			options := newOptions(s.Ledger, s.disk)
			options.Host, options.RetainBlocks, options.GetPruneLimit = s.Host, retainedCount, func() uint64 { return pruneLimit }
			s.Node = must.Get(Open(options))
			s.runRounds(6)
		}
		restartNode(10)
		s.runUntilHeight(70, s.processIgnoringErrors)
		earlierCount := s.countBlockRequests()
		restartNode(50)
		fetchCount := s.countBlockRequests()
		testutil.RequireEqual(t, "the raised retention causes a fetch", fetchCount > earlierCount, true)
		restartNode(50)
		testutil.RequireEqual(t, "request count after another restart", s.countBlockRequests(), fetchCount)
		for height := s.Store().GetFirstRetainedHeight(); height <= s.Store().Tip().Height; height++ {
			must.Get(s.Store().ReadBlock(height))
		}
		if expectedTrace == nil {
			expectedTrace = s.Trace
		}
		testutil.RequireEqual(t, "the traces are equal", slices.Equal(s.Trace, expectedTrace), true)
	}
}
