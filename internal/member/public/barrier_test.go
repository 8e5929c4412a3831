package public

import (
	"testing"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

func TestBarrierRoundCoversEveryEarlierWindow(t *testing.T) {
	headers := []ledger.Header{
		{Height: 47, Round: 90, IsVersion2: true}, {Height: 48, Round: 108, NamedRounds: 0b111},
		{Height: 49, Round: 109, NamedRounds: 0b100011}, {Height: 50, Round: 110, NamedRounds: 0b1010001},
	}
	state := &chainState{tip: ledger.Tip{Height: 50, Round: 110, Configuration: &ledger.Configuration{Parameters: ledger.DefaultParameters()}}}
	for index := range headers {
		state.headers = state.headers.appendHeader(&headers[index])
	}
	for name, test := range map[string]struct{ height, expectedRound uint64 }{
		"empty chain": {0, 1}, "at the tip": {50, 117}, "below the tip": {49, 115}, "without a gap": {48, 111}, "above the tip": {51, 0},
		"header of an earlier release": {47, 110}, "below the retained headers": {20, 110},
	} {
		var b barrier
		b.recordHeight(0, 0)
		b.recordHeight(1, 1000)
		b.recordHeight(1, test.height)
		if b.updateRound(state); b.round != 0 {
			t.Errorf("%s: round is %d with two groups, expected 0", name, b.round)
		}
		b.recordHeight(2, 0)
		if b.updateRound(state); b.round != test.expectedRound {
			t.Errorf("%s: round is %d, expected %d", name, b.round, test.expectedRound)
		}
	}
}

func TestRolledBackServersDoNotLowerTheBarrier(t *testing.T) {
	s := newCurrentFixture(t)
	tip := s.Ledger.Tip
	s.Ledger.Tip, s.PausedGroups = s.Ledger.Tips[0], allGroups
	s.startNode(s.options.Keys[0])
	s.runRounds(3)
	if round := s.getView().BarrierRound; round != tip.Round+protocol.GetAttemptWindow(tip.Configuration.Parameters.RoundDuration) {
		t.Errorf("the barrier is round %d, expected the end of the attempt window of round %d", round, tip.Round)
	}
}
