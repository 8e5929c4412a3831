package worker

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/testutil"
)

// silentReceiver acknowledges nothing after its handshake.
type silentReceiver struct{ node.Connection }

func (silentReceiver) GetSendState() node.SendState {
	return node.SendState{IsConnected: true, AcknowledgedBytes: 1}
}

// Members must not delay the stripes of others on a healthy link. These are adjacent in the fan-out,
// which they achieve by their arrival times.
func TestKnownIssueSilentMembersCloseTheStallWindow(t *testing.T) {
	const silentCount, stripeDuration = 130, 250 * time.Microsecond
	errWindowClosed := errors.New("members that acknowledge nothing hold back all stripes")
	var window stallWindow
	for index := range time.Duration(silentCount) {
		window.addStripe(silentReceiver{}, silentReceiver{}.GetSendState(), stripeDuration, index*stripeDuration)
	}
	var closedDuration time.Duration
	for now := silentCount * stripeDuration; now < time.Second; now += time.Millisecond {
		if !window.isOpen(now) {
			closedDuration += time.Millisecond
		}
	}
	var result error
	if closedDuration > 0 {
		result = fmt.Errorf("%w for %v", errWindowClosed, closedDuration)
	}
	testutil.ExpectFailure(t, errWindowClosed, result)
}
