package aggregator_test

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/protocol"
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

func TestNoRoundWaitsTwiceForAnEjectedWorker(t *testing.T) {
	slow := ledger.ServerID{} // It has no members.
	for name, test := range map[string]struct {
		isEjected bool
		// listAge is the number of rounds since the latest list of slow that has met the timeout.
		listAge        uint64
		itemCount      int
		expectedBundle bool
	}{
		"ejected and overdue":        {true, 2, 0, true},
		"ejected, overdue and large": {true, 2, 1, false},
		"ejected and timely":         {true, 1, 0, false},
		"overdue":                    {false, 2, 0, false},
	} {
		n := newNetwork(t, 1)
		n.committee[0] = 1
		elected, configuration := n.aggregators[ledger.ServerID{Index: 1}], n.round.Configuration
		elected.IsEjected = func(id ledger.ServerID) bool { return id == slow && test.isEjected }
		age := time.Duration(test.listAge) * configuration.Parameters.RoundDuration
		n.clock.Adjust(-age)
		_ = elected.HandleList(&protocol.AuditList{Round: roundNumber - test.listAge, Worker: slow.Index, Items: make([]byte, test.itemCount*protocol.AuditItemSize)}) // It has no signature.
		n.clock.Adjust(age)
		n.submitAttempts(3)
		n.filter = func(p packet) bool { return p.sender != slow || p.message.AuditList == nil }
		n.runUntilIdle()
		hasBundle := slices.ContainsFunc(n.sent, func(p packet) bool { return p.sender == elected.Self && p.message.AuditBundle != nil })
		testutil.RequireEqual(t, "bundle without the list of a worker that is "+name, hasBundle, test.expectedBundle)
	}
}
