package admission

import (
	"math/rand/v2"
	"testing"

	"meridian.example/meridian/ledger"
)

func TestDrainEndsWhateverTheBlocksHold(t *testing.T) {
	const backlogCount = 1000
	p := ledger.DefaultParameters()
	for name, test := range map[string]struct {
		voidRoundCount          uint64
		countBefore, countAfter uint32
		expectedBlockCount      int
	}{
		"failover":     {MinPauseRounds - 1, 40, 80, 0},
		"idle ledger":  {59, 0, 80, 0},
		"steady drain": {59, 36, 72, 59},
		"full blocks":  {59, 80, 80, 119},
		"empty blocks": {59, 80, 0, 21},
	} {
		var (
			drain   Drain
			backlog Backlog
		)
		header, generator := ledger.Header{Admission: getUnthrottled(p)}, rand.New(rand.NewPCG(1, 0))
		appendBlock := func(voidRoundCount uint64, entryCount uint32) {
			header.Height, header.Round, header.EntryCount = header.Height+1, header.Round+voidRoundCount+1, entryCount
			drain = drain.Append(&header, p)
		}
		appendBlock(0, test.countBefore)
		appendBlock(test.voidRoundCount, 0)
		blockCount := 0
		for ; backlog.GetLimit(drain, backlogCount, generator) < backlogCount; blockCount++ {
			if limit := backlog.GetLimit(drain, backlogCount, generator); backlog.GetLimit(drain, backlogCount+1, generator) != limit+1 {
				t.Fatalf("%s: a new entry does not raise the limit of %d", name, limit)
			}
			appendBlock(0, test.countAfter)
		}
		if blockCount != test.expectedBlockCount {
			t.Errorf("%s: entries are held for %d blocks, expected %d", name, blockCount, test.expectedBlockCount)
		}
	}
}

func TestBacklogThatJoinsLateGetsOneShare(t *testing.T) {
	drain := Drain{ResumeRound: 70, HeldRounds: 18, Speed: 2}
	if limit := new(Backlog).GetLimit(drain, 100, rand.New(rand.NewPCG(1, 1))); limit != 10 {
		t.Errorf("limit is %d of 100 entries, expected 10", limit)
	}
}
