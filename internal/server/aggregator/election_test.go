package aggregator_test

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// Workers notice an election at different times. The first lists can reach the participant minimum,
// and a bundle of only those would leave out the members of all other workers.
func TestNewAggregatorWaitsAQuarterRoundFromItsFirstList(t *testing.T) {
	silent, elected := ledger.ServerID{}, ledger.ServerID{Index: 1}
	n := newNetwork(t, 1)
	roundDuration := n.round.Configuration.Parameters.RoundDuration
	n.submitAttempts(3)
	n.filter = func(p packet) bool { return p.recipient != silent && p.sender != silent }
	n.runUntilIdle()
	n.clock.Adjust(roundDuration / 2)
	n.committee[0] = elected.Index
	n.runUntilIdle()
	hasBundleAfter := func(delay time.Duration) bool {
		n.clock.Adjust(delay)
		n.aggregators[elected].Tick()
		return slices.ContainsFunc(n.sent, func(p packet) bool { return p.sender == elected && p.message.AuditBundle != nil })
	}
	testutil.RequireEqual(t, "bundle within a quarter round", hasBundleAfter(roundDuration/4), false)
	testutil.RequireEqual(t, "bundle afterwards", hasBundleAfter(time.Millisecond), true)
}
