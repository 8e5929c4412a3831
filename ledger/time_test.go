package ledger_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestLedgerTimeAcrossRoundDurations(t *testing.T) {
	chain := ledgertest.New(ledgertest.Options{}).NewChain()
	start := chain.Genesis.Configuration.StartTime
	testutil.RequireEqual(t, "time of the genesis", chain.Tip.GetTime(), start)
	blocks := []struct {
		round                       uint64
		newDuration, expectedOffset time.Duration
	}{
		{1, 0, 0},
		{10, 5 * time.Second, 9 * time.Second},
		{11, 250 * time.Millisecond, 10 * time.Second},
		{12, 0, 15 * time.Second},
		{20, 250 * time.Millisecond, 17 * time.Second},
		{24, time.Minute, 18 * time.Second},
		{26, 0, 78250 * time.Millisecond},
	}
	for _, block := range blocks {
		var change *ledger.Change
		if block.newDuration != 0 {
			change = chain.SignChange(chain.Tip.Configuration, &ledger.Change{Parameters: new(ledger.DefaultParameters().WithRoundDuration(block.newDuration))})
		}
		chain.CommitBlock(ledgertest.BuildBlock(chain.Tip, block.round, ledgertest.NewEntries("entry", 1, 0), change))
	}
	timeline := ledger.NewTimeline(chain.Genesis, chain.GetTransitions(chain.Tip.Height))
	for index, block := range blocks {
		expected := start.Add(block.expectedOffset)
		testutil.RequireEqual(t, "time of the tip", chain.Tips[index].GetTime(), expected)
		testutil.RequireEqual(t, "time of the receipt", chain.GetReceipt(uint64(index+1), 0).GetTime(chain.Genesis), expected)
		testutil.RequireEqual(t, "time of the round", timeline.GetTime(block.round), expected)
	}
}
