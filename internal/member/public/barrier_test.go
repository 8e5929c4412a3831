package public

import (
	"testing"
	"time"

	"meridian.example/meridian/ledger"
)

func TestBarrierRoundCoversEveryEarlierWindow(t *testing.T) {
	for _, test := range []struct {
		name                              string
		roundDuration                     time.Duration
		startRound, height, expectedRound uint64
	}{
		{"empty chain", time.Second, 1, 0, 1},
		{"at the tip", time.Second, 1, 50, 103},
		{"below the tip", time.Second, 1, 48, 101},
		{"above the tip", time.Second, 1, 51, 0},
		{"short rounds", 250 * time.Millisecond, 1, 50, 108},
		{"recent change of the duration", time.Second, 96, 50, 115},
		{"old change of the duration", time.Second, 60, 50, 103},
	} {
		configuration := &ledger.Configuration{StartRound: test.startRound, Parameters: ledger.Parameters{RoundDuration: test.roundDuration}}
		tip := ledger.Tip{Height: 50, Round: 100, Configuration: configuration}
		var b barrier
		b.recordHeight(0, 0)
		b.recordHeight(1, 1000)
		b.recordHeight(1, test.height)
		if b.updateRound(tip); b.round != 0 {
			t.Errorf("%s: round is %d with two groups, expected 0", test.name, b.round)
		}
		b.recordHeight(2, 0)
		if b.updateRound(tip); b.round != test.expectedRound {
			t.Errorf("%s: round is %d, expected %d", test.name, b.round, test.expectedRound)
		}
	}
}

func TestRolledBackServersDoNotLowerTheBarrier(t *testing.T) {
	s := newCurrentFixture(t)
	tip := s.Ledger.Tip
	s.Ledger.Tip, s.PausedGroups = s.Ledger.Tips[0], allGroups
	s.startNode(s.options.Keys[0])
	s.runRounds(3)
	if round := s.getView().BarrierRound; round != computeBarrierRound(tip, tip.Height) {
		t.Errorf("the barrier is round %d, expected the end of the attempt window of round %d", round, tip.Round)
	}
}
