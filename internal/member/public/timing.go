package public

import (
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
func (t *timing) recordWelcome(ledgerClock *clock.Clock, group uint8, bounds clock.Bounds) {
	t.bounds[group], t.hasReported[group] = bounds, true
	if !t.isSynchronized && !slices.Contains(t.hasReported[:], false) {
		t.isSynchronized = true
		ledgerClock.Adjust(clock.ComputeMedian(t.listCorrections(ledgerClock)))
	}
}

// listCorrections returns the correction that each group asks for, or nil before all have reported.
func (t *timing) listCorrections(ledgerClock *clock.Clock) []time.Duration {
	if !t.isSynchronized {
		return nil
	}
	corrections := make([]time.Duration, ledger.GroupCount)
	for group, bounds := range t.bounds {
		corrections[group] = ledgerClock.GetCorrection(bounds)
	}
	return corrections
}

// correctClock runs once per round. It applies in full the correction that all
// three groups ask for, and moves on toward their median by at most 5% of a round.
// It returns the sum of both.
func (t *timing) correctClock(ledgerClock *clock.Clock, roundDuration time.Duration) time.Duration {
	corrections := t.listCorrections(ledgerClock)
	if corrections == nil {
		return 0
	}
	median := clock.ComputeMedian(corrections)
	unanimous := max(slices.Min(corrections), 0) + min(slices.Max(corrections), 0)
	applied := unanimous + clock.LimitCorrection(median-unanimous, roundDuration/20)
	ledgerClock.Adjust(applied)
	return applied
}
