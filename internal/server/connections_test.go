package server

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/node/nodetest"
	"meridian.example/meridian/internal/protocol/protocoltest"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/internal/testutil"
)

func TestKeyLimitClosesOldestConnection(t *testing.T) {
	fixture := protocoltest.NewChain().Fixture
	h := startAggregator(t, fixture)
	other := h.connectPeer(fixture.Members[1].SigningKey)
	const excessCount = 2
	var connections []*nodetest.Connection
	for range maxConnectionsPerKey + excessCount {
		connections = append(connections, h.connectPeer(fixture.Members[0].SigningKey))
	}
	for index, connection := range append(connections, other) {
		testutil.RequireEqual(t, fmt.Sprintf("IsClosed of connection %d", index), connection.IsClosed, index < excessCount)
		connection.Handler.HandleClose(nil)
	}
	testutil.RequireEqual(t, "member connection count", h.CountMemberConnections(), 0)
	testutil.RequireEqual(t, "count of connected keys", len(h.inbound.byKey), len(h.incoming))
}

// deliverFromAllPeers sends a frame as a member, as every other replica, and on every
// open outgoing connection. Most of them may not carry it, so errors are expected.
func (h *harness) deliverFromAllPeers(kind node.Kind, body []byte) {
	connections := []*nodetest.Connection{h.connectPeer(h.fixture.Members[0].SigningKey)}
	for _, id := range h.fixture.Genesis.Configuration.ListReplicas()[1:] {
		connections = append(connections, h.incoming[id])
	}
	for _, connection := range append(connections, h.host.Dialed...) {
		if !connection.IsClosed {
			_ = connection.DeliverFrame(kind, body)
		}
	}
}

// TestSamplesReachTheChain shows that FuzzFrame's input gets past routing.
func TestSamplesReachTheChain(t *testing.T) {
	chain, expectedHeights := protocoltest.NewChain(), map[string]uint64{"Block": 1, "BlockResponse": 2}
	for _, sample := range protocoltest.ListSamples(chain) {
		h := startAggregator(t, chain.Fixture)
		h.deliverFromAllPeers(sample.Kind, sample.Body)
		testutil.RequireEqual(t, "height after "+sample.Name, h.GetStatus().Tip.Height, expectedHeights[sample.Name])
	}
}

// FuzzFrame checks that no frame stops a server, gives it an uncertified block, or
// makes it decrypt or sign without a quorum.
func FuzzFrame(f *testing.F) {
	chain := protocoltest.NewChain()
	for _, sample := range protocoltest.ListSamples(chain) {
		f.Add(false, uint8(sample.Kind), sample.Body)
		f.Add(true, uint8(sample.Kind), sample.Body)
	}
	f.Fuzz(func(t *testing.T, isAudited bool, kind uint8, body []byte) {
		h := startAggregator(t, chain.Fixture)
		if isAudited {
			h.finishAudit()
			reason, _ := h.aggregator.DiagnoseRound(protocoltest.Round)
			testutil.RequireEqual(t, "state of the round", reason, telemetry.VoidMissingTable)
		}
		h.deliverFromAllPeers(node.Kind(kind), body)
		h.advanceClock(time.Second)
		if tip := h.GetStatus().Tip; tip.Height > 0 {
			testutil.RequireEqual(t, "hash of the tip", tip.Hash, chain.Tips[tip.Height-1].Hash)
		}
	})
}
