package worker

import (
	"math"
	"slices"
	"time"

	"meridian.example/meridian/internal/node"
)

const (
	// maxSampleCount bounds the stripes of one content whose acknowledgment is awaited.
	maxSampleCount = 32
	// minSampleCount is the number of stripes from which a content measures the link, and not single receivers.
	minSampleCount = 3
	// sampleTimeout is the time after its last stripe at which a content is given up.
	sampleTimeout = 8 * time.Second
)

// sampledStripe is a stripe whose acknowledgment is awaited.
type sampledStripe struct {
	queue node.SendQueue
	// endOffset is the connection's count of bytes with the stripe, and position that of the content's stripes.
	endOffset uint64
	position  int
	// acknowledgmentTime is monotonic, and 0 until the receiver has the whole stripe.
	dueTime, roundTrip, acknowledgmentTime time.Duration
}

// transfer is the fan-out of one content.
type transfer struct {
	round uint64
	// sentSize bytes in sentCount stripes have left from startTime to endTime. Every sampleInterval-th is a sample.
	startTime, endTime                  time.Duration
	sentSize, sentCount, sampleInterval int
	samples                             []sampledStripe
}

// throughputMeter measures the rate at which the link delivers each content, from the acknowledgments of the members' kernels.
type throughputMeter struct {
	transfers []transfer
	checkTime time.Duration
	// rate is the result for the latest content, in bytes per second, or 0.
	rate float64
	isAssumed bool
	// neededRate is the rate at which the link carries every round.
	neededRate float64
}

// addSample smooths the rate of a slow link, unless the link has clearly recovered.
func (m *throughputMeter) addSample(rate float64) {
	if !m.isAssumed && m.rate > 0 && m.rate < m.neededRate && rate < recoveryFactor*m.neededRate {
		rate = (2*m.rate + rate) / 3
	}
	m.rate, m.isAssumed = rate, false
}

var recoveryFactor = tune("REC", 1.25)

// addStripe precedes the sending of a stripe, which is one of pendingCount. queue may be nil.
func (m *throughputMeter) addStripe(stripe pendingStripe, queue node.SendQueue, state node.SendState, pendingCount int, now time.Duration) {
	if len(m.transfers) == 0 || m.transfers[len(m.transfers)-1].round < stripe.round {
		m.transfers = appendBounded(m.transfers, transfer{round: stripe.round, startTime: now, sampleInterval: 1 + pendingCount/maxSampleCount})
	}
	t := &m.transfers[len(m.transfers)-1]
	t.sentSize, t.sentCount, t.endTime = t.sentSize+len(stripe.body), t.sentCount+1, now
	if t.sentCount%t.sampleInterval == 0 && isReceiving(state) && state.MinRoundTrip <= maxProbedRoundTrip {
		t.samples = append(t.samples, sampledStripe{queue: queue, endOffset: state.AcknowledgedBytes + state.PendingBytes + uint64(len(stripe.body)), position: t.sentSize, roundTrip: state.MinRoundTrip, dueTime: now + 2*state.MinRoundTrip + deliveryTimeout})
	}
}

func (m *throughputMeter) hasStarted(round uint64) bool {
	return len(m.transfers) > 0 && m.transfers[len(m.transfers)-1].round >= round
}

// update polls the acknowledgments. The contents from pendingRound on have stripes that have not left.
func (m *throughputMeter) update(pendingRound uint64, now time.Duration) {
	if now < m.checkTime {
		return
	}
	m.checkTime = now + stallCheckInterval
	m.transfers = slices.DeleteFunc(m.transfers, func(t transfer) bool {
		for index := range t.samples {
			if s := &t.samples[index]; s.acknowledgmentTime == 0 && s.queue.GetSendState().AcknowledgedBytes >= s.endOffset {
				s.acknowledgmentTime = now
			}
		}
		if t.round >= pendingRound {
			return false
		}
		if len(t.samples) < minSampleCount || now > t.endTime+sampleTimeout {
			m.rate = 0
			return true
		}
		rate, isComplete := t.computeRate()
		if isComplete {
			m.addSample(rate)
		}
		return isComplete
	})
}

// computeRate returns the median rate up to the acknowledged samples among the last two thirds, once those are
// half. A third of the members can thus neither delay the result nor lower it much.
func (t *transfer) computeRate() (rate float64, isComplete bool) {
	var rates []float64
	timelyCount := 0
	samples := t.samples[len(t.samples)/3:]
	for _, s := range samples {
		if s.acknowledgmentTime != 0 {
			if s.acknowledgmentTime <= s.dueTime {
				timelyCount++
			}
			rates = append(rates, float64(s.position)/max(s.acknowledgmentTime-t.startTime-2*s.roundTrip, burstInterval).Seconds())
		}
	}
	if 2*len(rates) < len(samples) {
		return 0, false
	}
	if 2*timelyCount >= len(samples) {
		return math.Inf(1), true
	}
	slices.Sort(rates)
	return rates[len(rates)/2], true
}
