package public

import (
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node/nodetest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// newSubmittedConnection returns a connection of s that has submitted round 5 under configuration 0.
func newSubmittedConnection(s *fixture) *connection {
	c := &connection{links: s.links, worker: new(workerRecord), sentRound: 5}
	s.links.history.addSubmission(submission{RoundTraffic: RoundTraffic{Round: 5}, workers: [ledger.GroupCount]*workerRecord{c.worker}})
	return c
}

func TestRoundThatAChangeVoidsBlamesNoWorker(t *testing.T) {
	for sequence, expectedCount := range []int{1, 0} {
		c := newSubmittedConnection(newFixture(t))
		blamed := c.links.history.recordOutcome(c, 5, protocol.BlameGroup(0), uint64(sequence))
		testutil.RequireEqual(t, "number of blamed workers", len(blamed), expectedCount)
	}
}

func TestChangeWithoutPayloadStartsCatchUpAtOnce(t *testing.T) {
	s := newFixture(t)
	blocks := s.Ledger
	blocks.AppendChange(&ledger.Change{Parameters: new(blocks.Tip.Configuration.Parameters.WithRoundDuration(ledger.MaxRoundDuration))})
	c, summary := newSubmittedConnection(s), must.Get(blocks.Blocks[0].Summarize().MarshalBinary())
	peer, state := &nodetest.Connection{Handler: c}, c.links.chain.getState()
	testutil.RequireSuccess(t, peer.DeliverFrame(protocol.KindSummary, append(protocol.EncodeHeader(protocol.Report{Height: 1}), protocol.PadBody(summary, 4+len(summary))...)))
	testutil.RequireEqual(t, "catch-up signal before the payload frame", c.links.takeCatchUpSignal(state), false)
	testutil.RequireSuccess(t, peer.DeliverFrame(protocol.KindPayload, protocol.PadBody(nil, 100)))
	testutil.RequireEqual(t, "catch-up signal after an empty payload frame", c.links.takeCatchUpSignal(state), true)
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
