package worker

import (
	"slices"
	"sync"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/delivery"
)

const (
	// burstInterval separates two bursts of stripes.
	burstInterval = 2 * time.Millisecond
	// maxBurstDuration bounds the link time that an overdue call makes up for.
	maxBurstDuration = 4 * burstInterval
	// maxReservation bounds the time for which more urgent frames delay stripes.
	maxReservation = 50 * time.Millisecond
	// linkEfficiency is the share of a link's rate that packet headers and acknowledgments leave.
	linkEfficiency = 0.92
)

// stripeClass orders stripes. Each class gets only the link time that the lower ones leave.
type stripeClass int

const (
	// classRegular is the load that the link is provisioned for.
	classRegular stripeClass = iota
	// classSurplus is whatever members ask for beyond that, after a fault or without a cause.
	classSurplus
	classCount
)

type pendingStripe struct {
	connection node.Connection
	content    *sharedContent
	round      uint64
	body       []byte
}

// stripeQueue spreads stripes over time. Each fits in its connection's congestion window,
// so TCP would send all at once. The link would drop them, and with them the messages
// between servers. It is safe for concurrent use. All times are monotonic.
type stripeQueue struct {
	mutex sync.Mutex
	// linkRate is in bytes per second, or 0 if there is no link to protect.
	linkRate float64
	pending  [classCount][]pendingStripe
	window   stallWindow
	streams  streamSet
	// summaries precede all stripes.
	summaries summaryQueue
	meter     throughputMeter
	// nextTime is when the next stripe is due.
	nextTime time.Duration
	// isBusy is true if only the link's rate has ended the latest sendDueStripes.
	isBusy bool
	// round is the latest one with a stripe.
	round uint64
}

func (q *stripeQueue) setLinkRate(linkRate float64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.linkRate = linkRate
}

// getDuration returns the link time of byteCount bytes. The caller holds the mutex, or is
// the only one to call setLinkRate.
func (q *stripeQueue) getDuration(byteCount int) time.Duration {
	if q.linkRate == 0 {
		return 0
	}
	return time.Duration(float64(byteCount) / (linkEfficiency * q.linkRate) * float64(time.Second))
}

// getSlowdown returns the ratio of the declared to the measured rate of a full link, and otherwise 1. The caller holds the mutex.
func (q *stripeQueue) getSlowdown() float64 {
	if q.meter.getLoad() <= 1 || q.meter.isFree() && !q.meter.isYielding {
		return 1
	}
	return max(1, linkEfficiency*q.linkRate/q.meter.rate)
}

// getMeasuredDuration is getDuration at the measured rate of a full link.
func (q *stripeQueue) getMeasuredDuration(byteCount int) time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return time.Duration(float64(q.getDuration(byteCount)) * q.getSlowdown())
}

func (q *stripeQueue) useMeter(action func(*throughputMeter)) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	action(&q.meter)
}

func (q *stripeQueue) addStripe(class stripeClass, stripe pendingStripe) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if class == classRegular && stripe.round != q.round || stripe.round > q.round {
		// Members hold a bounded number of announcements, so older stripes are of no use.
		q.round = stripe.round
		q.deleteStripes(func(old pendingStripe) bool { return old.round+delivery.MaxPendingCount < stripe.round })
	}
	q.pending[class] = append(q.pending[class], stripe)
}

// getRegularBacklog returns the link time of the queued stripes of classRegular, without those of the latest round.
func (q *stripeQueue) getRegularBacklog() time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	byteCount := 0
	for _, stripe := range q.pending[classRegular] {
		if stripe.round < q.round {
			byteCount += len(stripe.body)
		}
	}
	return q.getDuration(byteCount)
}

// dropContent removes the stripes of a candidate that was not decided.
func (q *stripeQueue) dropContent(content *sharedContent) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.deleteStripes(func(stripe pendingStripe) bool { return stripe.content == content })
}

func (q *stripeQueue) deleteStripes(isObsolete func(pendingStripe) bool) {
	for class := range q.pending {
		q.pending[class] = slices.DeleteFunc(q.pending[class], isObsolete)
	}
}

// reserveLink delays the stripes by the link time of byteCount other bytes.
func (q *stripeQueue) reserveLink(byteCount int, now time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.nextTime = max(q.nextTime, min(max(q.nextTime, now)+q.getDuration(byteCount), now+maxReservation))
}

// sendDueStripes sends the stripes that are due within burstInterval of now, and reports whether any remain.
func (q *stripeQueue) sendDueStripes(now time.Duration) (hasPending bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.nextTime += q.streams.advanceTime(now)
	if !q.isBusy {
		q.nextTime = max(q.nextTime, now)
	}
	q.nextTime = max(q.nextTime, now-maxBurstDuration)
	hasPending = q.sendDueSummaries(now)
	isStalled := !q.window.isOpen(now)
	isOpen := !hasPending && !isStalled
	for class := range classCount {
		pending := q.pending[class]
		for isOpen && len(pending) > 0 && q.nextTime <= now+burstInterval {
			if isOpen = !q.meter.isHolding(pending[0].round) && q.sendStripe(pending[0], len(pending), now); isOpen {
				pending[0], pending = pendingStripe{}, pending[1:]
			}
		}
		q.pending[class], hasPending = pending, hasPending || len(pending) > 0
	}
	q.isBusy = isOpen && hasPending
	q.meter.pollAcknowledgments(len(q.pending[classRegular]) > 0 && q.pending[classRegular][0].round == q.meter.round, isStalled, now)
	return hasPending
}

// sendStripe sends the first of pendingCount stripes. It fails if that would be a stream, and other streams fill the link.
func (q *stripeQueue) sendStripe(stripe pendingStripe, pendingCount int, now time.Duration) (isSent bool) {
	duration := q.getDuration(len(stripe.body))
	if queue, isMeasurable := stripe.connection.(node.SendQueue); isMeasurable && duration > 0 {
		state, slowdown := queue.GetSendState(), q.getSlowdown()
		switch {
		case state.PacingRate == 0:
			duration = time.Duration(float64(duration) * max(1, slowdown/q.meter.getProbeFactor()))
			q.window.addStripe(queue, state, duration, now)
		case q.streams.addStream(time.Duration(float64(duration)*slowdown), min(1, slowdown*state.PacingRate/(linkEfficiency*q.linkRate))):
			duration = 0
		default:
			return false
		}
		q.meter.addStripe(stripe, queue, state, pendingCount, now)
	}
	q.nextTime += duration
	stripe.connection.Send(node.Frame{Kind: protocol.KindStripe, Body: stripe.body, IsPublic: stripe.content != nil && stripe.content.IsEncrypted})
	return true
}

// SendStripes sends the stripes that are due, and returns the delay until its next call. Unlike
// the other methods of Worker it is safe for concurrent use, so a busy server does not delay it.
func (w *Worker) SendStripes() time.Duration {
	if w.fanout.stripes.sendDueStripes(w.options.Host.Now()) {
		return burstInterval
	}
	delay := time.Hour
	w.fanout.stripes.useMeter(func(m *throughputMeter) {
		if len(m.transfers) > 0 {
			delay = stallCheckInterval
		}
	})
	return delay
}

// startStripes follows the queueing of stripes.
func (w *Worker) startStripes() {
	if w.options.RequestStripes != nil {
		w.options.RequestStripes()
	} else {
		w.SendStripes()
	}
}

// ReserveLink delays stripes by the link time of byteCount more urgent bytes.
func (w *Worker) ReserveLink(byteCount int) {
	w.fanout.stripes.reserveLink(byteCount, w.options.Host.Now())
}
