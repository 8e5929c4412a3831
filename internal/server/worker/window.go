package worker

import (
	"time"

	"meridian.example/meridian/internal/node"
)

const (
	// acknowledgmentDelay is the time, beyond a round trip, within which a working path
	// acknowledges the start of a stripe. A kernel can hold an acknowledgment for 40 ms.
	acknowledgmentDelay = 60 * time.Millisecond
	// stallTimeout is how long a stalled stripe counts, so that no receiver can keep the window closed.
	stallTimeout = 150 * time.Millisecond
	// maxStalledDuration is the link time of the stalled stripes that closes the window. At
	// full rate that takes a fifth of the receivers.
	maxStalledDuration = stallTimeout / 5
	// stallCheckInterval separates two checks of one stalled stripe.
	stallCheckInterval = 4 * burstInterval
)

// stallWindow holds stripes back while the link carries less than its declared rate. A stripe
// is stalled if none of it is acknowledged in time. The window estimates nothing and remembers
// nothing beyond stallTimeout, so the declared rate returns with the link.
type stallWindow struct{ sent []sentStripe }

type sentStripe struct {
	queue node.SendQueue
	// acknowledgedBytes is the connection's count before the stripe.
	acknowledgedBytes uint64
	linkDuration      time.Duration
	// stallTime is when the first acknowledgment is overdue. Both times are monotonic.
	stallTime, checkTime time.Duration
}

// isReceiving is false for a connection that is already stalled, which shows a dead receiver and nothing
// about the link, and for one whose system has not counted even the bytes of its handshake.
func isReceiving(state node.SendState) bool {
	return state.AcknowledgedBytes > 0 && (state.PendingBytes == 0 || state.SilentDuration < time.Second)
}

// addStripe precedes the sending of a stripe.
func (w *stallWindow) addStripe(queue node.SendQueue, state node.SendState, linkDuration, now time.Duration) {
	if isReceiving(state) {
		stallTime := now + min(state.MinRoundTrip, time.Second) + acknowledgmentDelay
		w.sent = append(w.sent, sentStripe{queue, state.AcknowledgedBytes, linkDuration, stallTime, stallTime})
	}
}

// isOpen reports whether further stripes may leave at now.
func (w *stallWindow) isOpen(now time.Duration) bool {
	var stalledDuration time.Duration
	kept := w.sent[:0]
	for _, stripe := range w.sent {
		if now >= stripe.stallTime+stallTimeout {
			continue
		}
		if now >= stripe.checkTime {
			if stripe.queue.GetSendState().AcknowledgedBytes != stripe.acknowledgedBytes {
				continue
			}
			stripe.checkTime = now + stallCheckInterval
		}
		if now >= stripe.stallTime {
			// One receiver does not close the window of a slow link.
			stalledDuration += min(stripe.linkDuration, maxStalledDuration/4)
		}
		kept = append(kept, stripe)
	}
	clear(w.sent[len(kept):])
	w.sent = kept
	return stalledDuration < maxStalledDuration
}
