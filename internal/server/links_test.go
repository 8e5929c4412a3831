package server

import (
	"io"
	"strings"
	"syscall"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/node/nodetest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/server/liveness"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestRestartOfASilentPeerCausesOneRedial(t *testing.T) {
	h, peer := startAggregator(t, ledgertest.New(ledgertest.Options{})), ledger.ServerID{Group: 1}
	h.silencePeers(liveness.FailureTimeout)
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

func (h *harness) getAlarmMessage(kind telemetry.AlarmKind) (message string) {
	for _, alarm := range h.recorder.ListAlarms() {
		if alarm.Kind == kind {
			message += alarm.Message
		}
	}
	return message
}

func (h *harness) requireAlarmText(kind telemetry.AlarmKind, expectedText string) {
	h.t.Helper()
	if message := h.getAlarmMessage(kind); !strings.Contains(message, expectedText) {
		h.t.Fatalf("alarm %s is %q, expected %q in it", kind, message, expectedText)
	}
}

func TestFailedDialsNameThePeerAndTheCause(t *testing.T) {
	h, peer := startAggregator(t, ledgertest.New(ledgertest.Options{})), ledger.ServerID{Group: 1, Index: 2}
	h.options.Host = refusingHost{h.host, h.findLink(peer).peer.Address}
	h.findLink(peer).outbound.HandleClose(io.EOF)
	h.advanceClock(silenceTimeout)
	testutil.RequireEqual(t, "alarm during a restart", h.getAlarmMessage(telemetry.AlarmUnreachableServer), "")
	h.advanceClock(unreachableTimeout)
	h.requireAlarmText(telemetry.AlarmUnreachableServer, "server-1-2 at "+h.findLink(peer).peer.Address+" is unreachable: connection refused")
	h.options.Host = h.host
	h.advanceClock(2 * reportInterval)
	testutil.RequireEqual(t, "alarm after the return", h.getAlarmMessage(telemetry.AlarmUnreachableServer), "")
}

// refusingHost fails the links to one address.
type refusingHost struct {
	*nodetest.Host
	address string
}

func (h refusingHost) Dial(endpoint node.Endpoint, handler node.Handler) node.Connection {
	if endpoint.Address != h.address {
		return h.Host.Dial(endpoint, handler)
	}
	handler.HandleClose(syscall.ECONNREFUSED)
	return new(nodetest.Connection)
}
