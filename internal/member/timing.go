package member

import (
	"fmt"
	"slices"
	"time"

	"meridian.example/meridian/internal/protocol/clock"
	"meridian.example/meridian/ledger"
)

// timing is what the groups have reported about ledger time since the start.
type timing struct {
	// bounds[g] follows from the latest report of group g.
	bounds [ledger.GroupCount]clock.Bounds
	// hasReported[g] is true after the first welcome of group g.
	hasReported [ledger.GroupCount]bool
	// isSynchronized is true once every group has reported.
	isSynchronized bool
}

// recordWelcome adds a welcome of group. The first ones of all three set the clock
// to their median, however far off the machine's clock is.
func (l *links) recordWelcome(group uint8, bounds clock.Bounds) {
	t := &l.timing
	t.bounds[group], t.hasReported[group] = bounds, true
	if !t.isSynchronized && !slices.Contains(t.hasReported[:], false) {
		t.isSynchronized = true
		l.clock.Adjust(clock.ComputeMedian(l.listCorrections()))
	}
}

func (l *links) listCorrections() []time.Duration {
	corrections := make([]time.Duration, ledger.GroupCount)
	for group, bounds := range l.timing.bounds {
		corrections[group] = l.clock.GetCorrection(bounds)
	}
	return corrections
}

// correctClock runs once per round. It applies in full the correction that all
// three groups ask for, and moves on toward their median by at most 5% of a round.
// It returns the sum of both.
func (l *links) correctClock() time.Duration {
	if !l.timing.isSynchronized {
		return 0
	}
	corrections := l.listCorrections()
	median := clock.ComputeMedian(corrections)
	unanimous := max(slices.Min(corrections), 0) + min(slices.Max(corrections), 0)
	applied := unanimous + clock.LimitCorrection(median-unanimous, l.getRoundDuration()/20)
	l.clock.Adjust(applied)
	for group, correction := range l.listCorrections() {
		if correction.Abs() > l.getRoundDuration()/4 {
			l.raiseAlarm(AlarmClock, fmt.Sprintf("the time of group %s differs from this node's ledger time by %v",
				l.configuration.Groups[group].Name, correction.Round(time.Millisecond)))
		}
	}
	return applied
}
