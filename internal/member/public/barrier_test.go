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
		{"at the tip", time.Second, 1, 50, 104},
		{"below the tip", time.Second, 1, 48, 101},
		{"above the tip", time.Second, 1, 51, 0},
		{"short rounds", 250 * time.Millisecond, 1, 50, 108},
		{"recent change of the duration", time.Second, 96, 50, 115},
		{"old change of the duration", time.Second, 60, 50, 104},
	} {
		configuration := &ledger.Configuration{StartRound: test.startRound, Parameters: ledger.Parameters{RoundDuration: test.roundDuration}}
		tip := ledger.Tip{Height: 50, Round: 100, Configuration: configuration}
		var b barrier
		b.recordHeight(0, 0, false)
		b.recordHeight(1, 1000, false)
		b.recordHeight(1, test.height, true)
		if b.updateRound(tip); b.round != 0 {
			t.Errorf("%s: round is %d with two groups, expected 0", test.name, b.round)
		}
		b.recordHeight(2, 0, false)
		if b.updateRound(tip); b.round != test.expectedRound {
			t.Errorf("%s: round is %d, expected %d", test.name, b.round, test.expectedRound)
		}
	}
}

func TestOnlyTheFirstConfirmedHeightHasTheLongerWindow(t *testing.T) {
	tip := ledger.Tip{Height: 50, Round: 100, Configuration: &ledger.Configuration{StartRound: 1, Parameters: ledger.DefaultParameters()}}
	for firstHeight, expectedRound := range map[uint64]uint64{49: 103, 50: 104} {
		var b barrier
		b.recordHeight(0, 50, false)
		b.recordHeight(1, firstHeight, true)
		b.recordHeight(2, 50, false)
		b.updateRound(tip)
		if b.round != expectedRound {
			t.Errorf("round is %d if a worker started at height %d, expected %d", b.round, firstHeight, expectedRound)
		}
	}
}

func TestRolledBackServersDoNotLowerTheBarrier(t *testing.T) {
	s := newCurrentFixture(t)
	tip := s.Ledger.Tip
	s.Ledger.Tip, s.PausedGroups = s.Ledger.Tips[0], allGroups
	s.startNode(s.options.Keys[0])
	s.runRounds(3)
	if round := s.getView().BarrierRound; round != computeBarrierRound(tip, tip.Height, false) {
		t.Errorf("the barrier is round %d, expected the end of the attempt window of round %d", round, tip.Round)
	}
}
