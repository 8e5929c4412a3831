package server

import (
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/server/liveness"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestRestartOfASilentPeerCausesOneRedial(t *testing.T) {
	h, peer := startAggregator(t, ledgertest.New(ledgertest.Options{})), ledger.ServerID{Group: 1}
	h.host.Elapsed += liveness.FailureTimeout
	for _, step := range []struct {
		incarnation   uint64
		expectsRedial bool
	}{{0, false}, {1, true}, {1, false}} {
		previous := h.findLink(peer).outbound
		h.host.Elapsed += redialInterval
		h.deliverMessage(peer, protocol.Message{Heartbeat: &protocol.Heartbeat{Sent: protocol.Timestamp{Incarnation: step.incarnation}}})
		h.maintainLinks(h.host.Now())
		testutil.RequireEqual(t, "has a new connection", h.findLink(peer).outbound != previous, step.expectsRedial)
	}
}
