package worker

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol/delivery"
)

const (
	// maxSampleCount bounds the stripes of one content whose acknowledgment is awaited.
	maxSampleCount = 32
	// minSampleCount is the number of stripes from which a content measures the link, and not single receivers.
	minSampleCount = 3
	// sampleTimeout is the time after its last stripe at which a content gives no result.
	sampleTimeout = 8 * time.Second
	// maxPollGap is the time between two polls from which the process has stalled, and not the link.
	maxPollGap = 100 * time.Millisecond
	// probeFactor times the measured rate of a full link is that of TCP stripes, so each content shows a recovery.
	// Streams keep the measured rate, because a loss costs them a round. yieldFactor leaves room for the messages between servers.
	probeFactor, yieldFactor = 2, 0.8
	// minProbeDuration is the time in which stripes at probeFactor times the rate of a link become overdue.
	minProbeDuration = 450 * time.Millisecond
	// minFirstLoad is the load from which a content shows an overload. A milder one delays the next contents until they do.
	minFirstLoad = 1.25
	// maxRateAge is the number of blocks for which a result counts.
	maxRateAge = 3
	// A result of recoveryFactor times the needed rate ends an overload at once. Lower ones are smoothed.
	recoveryFactor = 1.25
)

// sampledStripe is a stripe whose acknowledgment is awaited.
type sampledStripe struct {
	queue node.SendQueue
	// endOffset is the connection's count of bytes with the stripe, and position that of the content's stripes.
	endOffset uint64
	position  int
	roundTrip time.Duration
	// Both times are monotonic. acknowledgmentTime is 0 until the receiver has the whole stripe.
	sendTime, acknowledgmentTime time.Duration
}

// transfer is the fan-out of one content.
type transfer struct {
	round uint64
	// sentSize bytes in sentCount stripes have left from startTime to endTime. Every sampleInterval-th is a sample.
	startTime, endTime                  time.Duration
	sentSize, sentCount, sampleInterval int
	samples                             []sampledStripe
	// wasStalled is true if the stall window has held stripes back, which keeps their delays short on any link.
	wasStalled bool
	// isFree is true once the link has kept up with the first stripes. The others then test the declared rate.
	isFree bool
	// hasYielded is true if a stripe has left at yieldFactor. A link that keeps up then shows nothing.
	hasYielded bool
	// isOverlapping is true if the link still carried the previous content at startTime.
	isOverlapping bool
}

// throughputMeter measures the rate of a link that carries less than its declared one. Its inputs are
// the acknowledgments of the members' kernels for each content, and the overdue parts of a round. The
// mutex of its stripeQueue guards it. Rates are in bytes per second.
type throughputMeter struct {
	// transfers are oldest first, and round is that of the latest one.
	transfers []transfer
	round     uint64
	pollTime  time.Duration
	// rate is 0 unless the link has been the bottleneck, age blocks ago. isAssumed means that no result backs it.
	rate      float64
	age       int
	isAssumed bool
	// neededRate is the rate at which the link carries every round.
	neededRate float64
	// isYielding is true while a round is about to start or awaits its block.
	isYielding bool
}

// isHolding reports whether the content of round must not start yet.
func (m *throughputMeter) isHolding(round uint64) bool {
	return m.isYielding && m.getLoad() > 1 && round != m.round
}

func (m *throughputMeter) getProbeFactor() float64 {
	if m.isYielding {
		return yieldFactor
	}
	return probeFactor
}

// getLoad returns the link time of one round, in rounds, or 0.
func (m *throughputMeter) getLoad() float64 {
	if m.rate == 0 {
		return 0
	}
	return m.neededRate / m.rate
}

func (m *throughputMeter) addResult(rate float64) {
	if !m.isAssumed && m.getLoad() > 1 && rate > 0 && rate < recoveryFactor*m.neededRate {
		rate = (2*m.rate + rate) / 3
	}
	m.rate, m.age, m.isAssumed = rate, 0, false
}

// assumeOverload takes the link for half as fast as needed until the next result.
func (m *throughputMeter) assumeOverload() {
	if m.getLoad() <= 1 {
		m.rate, m.age, m.isAssumed = m.neededRate/2, 0, true
	}
}

func (m *throughputMeter) countBlock() {
	if m.age++; m.age > maxRateAge {
		m.rate = 0
	}
}

// addStripe precedes the sending of a stripe, the first of pendingCount, on a connection with state.
func (m *throughputMeter) addStripe(stripe pendingStripe, queue node.SendQueue, state node.SendState, pendingCount int, now time.Duration) {
	// Stripes that follow their content's transfer are those of a few late members, and do not measure the link.
	isOpen := len(m.transfers) > 0 && m.transfers[len(m.transfers)-1].round == stripe.round
	if !isOpen && stripe.round <= m.round && m.round <= stripe.round+delivery.MaxPendingCount {
		return
	}
	if !isOpen {
		if len(m.transfers) == 0 {
			m.pollTime = now
		}
		m.round, m.transfers = stripe.round, appendBounded(m.transfers, transfer{
			round: stripe.round, startTime: now, sampleInterval: 1 + pendingCount/maxSampleCount, isOverlapping: len(m.transfers) > 0,
		})
	}
	t := &m.transfers[len(m.transfers)-1]
	if state.PacingRate > 0 && len(t.samples) == 0 {
		// Streams come first, and leave at the measured rate, which would only confirm itself.
		t.startTime, t.endTime, t.sentSize = now, now, 0
		return
	}
	t.hasYielded = t.hasYielded || m.isYielding && m.getLoad() > 1
	t.sentSize, t.sentCount, t.endTime = t.sentSize+len(stripe.body), t.sentCount+1, now
	if t.sentCount%t.sampleInterval == 0 && len(t.samples) < 2*maxSampleCount && isReceiving(state) && state.MinRoundTrip <= maxProbedRoundTrip {
		endOffset := state.AcknowledgedBytes + state.PendingBytes + uint64(len(stripe.body))
		t.samples = append(t.samples, sampledStripe{queue: queue, endOffset: endOffset, position: t.sentSize, roundTrip: state.MinRoundTrip, sendTime: now})
	}
}

// pollAcknowledgments completes the transfers. isSending means that stripes of the latest one have not
// left, and isStalled that the stall window is closed.
func (m *throughputMeter) pollAcknowledgments(isSending, isStalled bool, now time.Duration) {
	if isSending && isStalled && len(m.transfers) > 0 {
		m.transfers[len(m.transfers)-1].wasStalled = true
	}
	if now > m.pollTime+maxPollGap && m.getLoad() <= 1 {
		m.transfers = nil
	}
	if now < m.pollTime+stallCheckInterval {
		return
	}
	m.pollTime = now
	m.transfers = slices.DeleteFunc(m.transfers, func(t transfer) bool {
		for index := range t.samples {
			if s := &t.samples[index]; s.acknowledgmentTime == 0 && s.queue.GetSendState().AcknowledgedBytes >= s.endOffset {
				s.acknowledgmentTime = now
			}
		}
		if isSending && t.round == m.round {
			return false
		}
		if len(t.samples) < minSampleCount || now > t.endTime+sampleTimeout {
			return true
		}
		rate, isComplete := t.computeRate(m.getLoad() > 1)
		if isComplete {
			m.completeTransfer(t, rate)
		}
		return isComplete
	})
	if last := len(m.transfers) - 1; last >= 0 && now >= m.transfers[last].startTime+minProbeDuration {
		m.transfers[last].isFree = m.transfers[last].isFree || m.transfers[last].hasKeptUp(now)
	}
}

// completeTransfer takes the result of computeRate.
func (m *throughputMeter) completeTransfer(t transfer, rate float64) {
	sendRate := float64(t.sentSize) / (t.endTime - t.startTime).Seconds()
	switch isThrottled := m.getLoad() > 1 && !t.isFree && sendRate < m.neededRate/recoveryFactor; {
	case t.hasYielded && rate == 0, (t.hasYielded || t.isOverlapping) && m.getLoad() > 1 && rate > m.rate/2 && rate < m.rate:
		m.age = 0 // The worker itself has slowed the transfer.
	case m.getLoad() <= 1 && rate*minFirstLoad > m.neededRate:
		m.addResult(0)
	case rate == 0 && isThrottled:
		m.addResult(sendRate) // The link has kept up, but not with the rate of every round.
	default:
		m.addResult(rate)
	}
}

// hasKeptUp reports whether at least two samples are due at now, and three quarters of those were timely.
func (t *transfer) hasKeptUp(now time.Duration) bool {
	dueCount, timelyCount := 0, 0
	for _, s := range t.samples {
		if dueTime := s.sendTime + 2*s.roundTrip + deliveryTimeout; dueTime <= now {
			if dueCount++; s.acknowledgmentTime != 0 && s.acknowledgmentTime <= dueTime {
				timelyCount++
			}
		}
	}
	return dueCount >= 2 && 4*timelyCount >= 3*dueCount && !t.wasStalled
}

// isFree is that field of the latest transfer.
func (m *throughputMeter) isFree() bool {
	return len(m.transfers) > 0 && m.transfers[len(m.transfers)-1].isFree
}

// computeRate returns the median rate up to the acknowledged samples among the last two thirds, once those are half.
// It returns 0 if half were timely: the link has then kept up. A third of the receivers can thus cause no result.
// Unless isOverloaded, it leaves out the delay of the fastest sample, which a large stripe has on any link.
func (t *transfer) computeRate(isOverloaded bool) (rate float64, isComplete bool) {
	minDelay, maxDelay, baseDelay := sampleTimeout, sampleTimeout, time.Duration(0)
	for _, s := range t.samples {
		if s.acknowledgmentTime != 0 {
			minDelay = min(minDelay, s.acknowledgmentTime-s.sendTime)
		}
	}
	if t.wasStalled {
		maxDelay = minDelay + acknowledgmentDelay/2
	}
	if !isOverloaded {
		baseDelay = minDelay
	}
	var rates []float64
	samples, timelyCount := t.samples[len(t.samples)/3:], 0
	for _, s := range samples {
		if s.acknowledgmentTime == 0 {
			continue
		}
		if s.acknowledgmentTime <= s.sendTime+min(maxDelay, 2*s.roundTrip+deliveryTimeout) {
			timelyCount++
		}
		rates = append(rates, float64(s.position)/max(s.acknowledgmentTime-t.startTime-max(baseDelay, 2*s.roundTrip), burstInterval).Seconds())
	}
	if 2*len(rates) < len(samples) || 2*timelyCount >= len(samples) {
		return 0, 2*len(rates) >= len(samples)
	}
	slices.Sort(rates)
	return rates[len(rates)/2], true
}
