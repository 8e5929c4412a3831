package worker

import (
	"testing"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/testutil"
)

// unmeasuredConnection has the send state of a system without TCP_INFO.
type unmeasuredConnection struct{ node.Connection }

func (unmeasuredConnection) GetSendState() node.SendState { return node.SendState{IsConnected: true} }

func TestWindowStaysOpenWithoutAcknowledgmentCounts(t *testing.T) {
	var window stallWindow
	for range 10 {
		window.addStripe(unmeasuredConnection{}, unmeasuredConnection{}.GetSendState(), maxStalledDuration, 0)
	}
	testutil.RequireEqual(t, "isOpen", window.isOpen(acknowledgmentDelay), true)
}
