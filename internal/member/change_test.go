package member

import (
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node/nodetest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// newSubmittedConnection returns a connection that has submitted round 5 under configuration 0.
func newSubmittedConnection(tip ledger.Tip) *connection {
	l := &links{host: new(nodetest.Host), chain: new(chain), configuration: tip.Configuration, key: []byte{1}}
	l.chain.state.Store(&chainState{tip: tip, blockHeight: tip.Height})
	c := &connection{links: l, worker: new(workerRecord), sentRound: 5}
	l.history = []submission{{RoundTraffic: RoundTraffic{Round: 5}, workers: [ledger.GroupCount]*workerRecord{c.worker}}}
	return c
}

func TestRoundThatAChangeVoidsBlamesNoWorker(t *testing.T) {
	for sequence, expectedLevel := range []int{1, 0} {
		c := newSubmittedConnection(ledger.Tip{Configuration: &ledger.Configuration{Sequence: uint64(sequence)}})
		c.links.recordOutcome(c, 5, protocol.BlameGroup(0))
		testutil.RequireEqual(t, "missLevel", c.worker.missLevel, expectedLevel)
	}
}

func TestChangeWithoutPayloadStartsCatchUpAtOnce(t *testing.T) {
	blocks := ledgertest.New(ledgertest.Options{}).NewChain()
	blocks.AppendChange(&ledger.Change{Parameters: new(ledger.DevelopmentParameters().WithRoundDuration(ledger.MaxRoundDuration))})
	c, summary := newSubmittedConnection(blocks.Genesis.Tip()), must.Get(blocks.Blocks[0].Summarize().MarshalBinary())
	peer, state := &nodetest.Connection{Handler: c}, c.links.chain.getState()
	testutil.RequireSuccess(t, peer.DeliverFrame(protocol.KindSummary, append(protocol.EncodeHeader(protocol.Report{Height: 1}), protocol.PadBody(summary, 4+len(summary))...)))
	testutil.RequireEqual(t, "catch-up signal before the payload frame", c.links.takeCatchUpSignal(state), false)
	testutil.RequireSuccess(t, peer.DeliverFrame(protocol.KindPayload, protocol.PadBody(nil, 100)))
	testutil.RequireEqual(t, "catch-up signal after an empty payload frame", c.links.takeCatchUpSignal(state), true)
}

// A removed server can still accept the old key, so not every group refuses the member.
func TestCutOffMemberWithANewerKeyStartsCatchUpAtOnce(t *testing.T) {
	l := newSubmittedConnection(ledgertest.New(ledgertest.Options{}).Genesis.Tip()).links
	l.keys, l.health.cutOffRounds = append(l.keys, l.key), 1
	testutil.RequireEqual(t, "catch-up signal with the newest key", l.takeCatchUpSignal(l.chain.getState()), false)
	l.keys = append(l.keys, []byte{2})
	testutil.RequireEqual(t, "catch-up signal with an older key", l.takeCatchUpSignal(l.chain.getState()), true)
}
