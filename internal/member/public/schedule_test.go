package public

import (
	"testing"
	"time"

	"meridian.example/meridian/ledger"
)

func TestPauseCoversSendingAndMaintenance(t *testing.T) {
	s := &sender{seed: 280} // Maintenance is at 88% of a round.
	// All values are in milliseconds.
	for _, test := range []struct{ roundDuration, offset, expected int64 }{
		{1000, 0, 25}, {1000, 25, 0}, {1000, 864, 0}, {1000, 865, 20}, {1000, 885, 0}, {1000, 979, 0}, {1000, 980, 45},
		{100, 50, 0}, {100, 85, 22},
	} {
		configuration := &ledger.Configuration{Parameters: ledger.DefaultParameters().WithRoundDuration(time.Duration(test.roundDuration) * time.Millisecond)}
		now := configuration.StartTime.Add(time.Duration(test.offset) * time.Millisecond)
		if actual := s.getPauseDuration(configuration, now); actual.Milliseconds() != test.expected {
			t.Errorf("pause is %v for %+v", actual, test)
		}
	}
}

func TestClaimRoundAfterStepsOfTheClock(t *testing.T) {
	s := &sender{lastRound: 12, takenRound: 12}
	for _, step := range []struct {
		round                     uint64
		hasClockStepped, expected bool
	}{
		{12, false, false}, {13, false, true}, {3600, true, false}, {3601, false, true},
		{3601 - maxRewindRounds, true, false}, {3601, false, false}, {3602, false, true},
		{10, true, false}, {11, false, false}, {12, false, false}, {13, false, true}, {14, true, true},
	} {
		s.hasClockStepped = step.hasClockStepped
		if isClaimed := s.claimRound(step.round); isClaimed != step.expected {
			t.Errorf("claimRound = %t for %+v", isClaimed, step)
		}
		s.nextRound.Store(step.round + 1)
	}
}
