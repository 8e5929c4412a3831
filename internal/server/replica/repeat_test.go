package replica

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/node/nodetest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/consensus"
	"meridian.example/meridian/ledger"
)

func TestProposalIsRepeatedOnlyAfterALaterEcho(t *testing.T) {
	fixture, echoTimes := ledgertest.New(ledgertest.Options{}), map[ledger.ServerID]time.Duration{}
	r := &Replica{tip: fixture.Genesis.Tip(), identity: protocol.FindIdentity(fixture.Genesis.Tip(), fixture.ServerKeys[0][:1])}
	r.Host, r.GetEchoTime = &nodetest.Host{Elapsed: time.Second}, func(id ledger.ServerID) time.Duration { return echoTimes[id] }
	h, peers := &height{sendTimes: map[repeatKey]time.Duration{}}, []ledger.ServerID{{Group: 1}, {Group: 2}}
	requireRecipients := func(isRepeat bool, expected []ledger.ServerID) {
		t.Helper()
		r.sendHeightMessage(h, &protocol.HeightMessage{Consensus: &consensus.Message{Proposal: new(consensus.Value)}}, isRepeat, slices.Clone(peers))
		if actual := r.output.Messages[len(r.output.Messages)-1].Recipients; !slices.Equal(actual, expected) {
			t.Fatalf("recipients are %v, expected %v", actual, expected)
		}
	}
	requireRecipients(false, peers)
	requireRecipients(true, nil)
	echoTimes[peers[1]] = r.Host.Now()
	requireRecipients(true, peers[1:])
	requireRecipients(false, peers)
}
