package worker

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/delivery"
)

const (
	// burstInterval separates two bursts of stripes.
	burstInterval = 2 * time.Millisecond
	// maxBurstDuration bounds the link time that a late call makes up for.
	maxBurstDuration = 4 * burstInterval
	// maxReservation bounds the time for which messages between servers delay stripes.
	maxReservation = 50 * time.Millisecond
)

type pendingStripe struct {
	connection node.Connection
	path       *pathEstimate
	content    *delivery.Content
	round      uint64
	body       []byte
}

// stripeQueue spreads stripes over time, in order. Each fits in its connection's congestion
// window, so TCP would send all at once. The slowest link would drop them, and with them
// the messages between servers.
type stripeQueue struct {
	link    linkEstimate
	pending []pendingStripe
	// nextTime is the monotonic time at which pending[0] is due.
	nextTime time.Duration
	// isIdle is true if the latest sendDueStripes left no stripe.
	isIdle bool
	// roundByteCount is the size of all stripes of round, the latest one with any.
	round          uint64
	roundByteCount int
	// maxRoundDuration is the time between two used rounds. A round's stripes leave within it
	// whatever the estimate is, so a wrong estimate cannot starve the members.
	maxRoundDuration time.Duration
}

func (q *stripeQueue) addStripe(stripe pendingStripe) {
	if stripe.round > q.round {
		q.link.beginRound(q.roundByteCount, q.maxRoundDuration)
		q.round, q.roundByteCount = stripe.round, 0
		// Members hold a bounded number of announcements, so older stripes are of no use.
		q.pending = slices.DeleteFunc(q.pending, func(old pendingStripe) bool { return old.round+delivery.MaxPendingCount < stripe.round })
	}
	if stripe.round == q.round {
		q.roundByteCount += len(stripe.body)
	}
	q.pending = append(q.pending, stripe)
}

// dropContent removes the stripes of a candidate that was not decided.
func (q *stripeQueue) dropContent(content *delivery.Content) {
	q.pending = slices.DeleteFunc(q.pending, func(stripe pendingStripe) bool { return stripe.content == content })
}

// getRoundDuration returns how long the stripes of one round occupy the link.
func (q *stripeQueue) getRoundDuration() time.Duration { return q.link.getDuration(q.roundByteCount) }

// sendDueStripes sends the stripes that are due within burstInterval of the monotonic time now.
func (q *stripeQueue) sendDueStripes(now time.Duration) {
	q.link.checkDeliveries(now)
	if q.isIdle {
		q.nextTime = max(q.nextTime, now)
	}
	q.nextTime = max(q.nextTime, now-maxBurstDuration)
	for len(q.pending) > 0 && q.nextTime <= now+burstInterval {
		next := q.pending[0]
		q.pending[0], q.pending = pendingStripe{}, q.pending[1:]
		q.nextTime += min(q.link.getDuration(len(next.body)), q.maxRoundDuration*time.Duration(len(next.body))/time.Duration(q.roundByteCount))
		next.connection.Send(node.Frame{Kind: protocol.KindStripe, Body: next.body})
		q.link.addDelivery(next, now)
	}
	q.isIdle = len(q.pending) == 0
}

// isActive reports whether sendDueStripes must be called again after burstInterval.
func (q *stripeQueue) isActive() bool { return len(q.pending) > 0 }
