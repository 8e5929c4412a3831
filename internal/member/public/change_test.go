package public

import (
	"slices"
	"testing"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/node/nodetest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/delivery"
	"meridian.example/meridian/internal/protocol/protocoltest"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// newSubmittedConnection returns a connection of s that has submitted round 5 under configuration 0.
func newSubmittedConnection(s *fixture) *connection {
	c := &connection{links: s.links, worker: new(workerRecord), sentRound: 5}
	s.links.history.addSubmission(submittedRound{RoundTraffic: RoundTraffic{Round: 5}, workers: [ledger.GroupCount]*workerRecord{c.worker}})
	return c
}

func TestRoundThatAChangeVoidsBlamesNoWorker(t *testing.T) {
	for sequence, expectedCount := range []int{1, 0} {
		c := newSubmittedConnection(newFixture(t))
		blamed := c.links.history.recordOutcome(c, 5, protocol.BlameGroup(0), uint64(sequence))
		testutil.RequireEqual(t, "number of blamed workers", len(blamed), expectedCount)
	}
}

func TestChangeArrivesInStripesInAnyOrder(t *testing.T) {
	for _, isStripeFirst := range []bool{false, true} {
		s := newFixture(t)
		s.Ledger.AppendChange(&ledger.Change{Parameters: new(s.Ledger.Tip.Configuration.Parameters.WithRoundDuration(ledger.MaxRoundDuration))})
		announcement, stripe := protocoltest.EncodeDelivery(s.Ledger.Blocks[0], delivery.Stripe{Count: 1})
		peer := &nodetest.Connection{Handler: newSubmittedConnection(s)}
		frames := []node.Frame{{Kind: protocol.KindSummary, Body: append(protocol.EncodeHeader(protocol.Report{Height: 1}), announcement...)}, {Kind: protocol.KindStripe, Body: stripe}}
		if isStripeFirst {
			slices.Reverse(frames)
		}
		for index, frame := range frames {
			testutil.RequireSuccess(t, peer.DeliverFrame(frame.Kind, frame.Body))
			testutil.RequireEqual(t, "configuration sequence", s.links.chain.getState().tip.Configuration.Sequence, uint64(index))
		}
	}
}

// A removed server can still accept the old key, so not every group refuses the member.
func TestDisconnectedMemberWithANewerKeyStartsCatchUpAtOnce(t *testing.T) {
	s := newFixture(t)
	l := s.links
	l.monitor.disconnectedRounds = 1
	testutil.RequireEqual(t, "catch-up signal with the newest key", l.takeCatchUpSignal(l.chain.getState()), false)
	l.pool.configure(loadIdentity(append(s.options.Keys, s.Ledger.DeriveSigningKey("next")), s.Ledger.Genesis, nil, s.Ledger.Tip.Configuration))
	testutil.RequireEqual(t, "catch-up signal with an older key", l.takeCatchUpSignal(l.chain.getState()), true)
}
