package worker

import (
	"cmp"
	"slices"
	"time"

	"meridian.example/meridian/internal/node"
)

const (
	// minLinkRate and maxLinkRate are 40 Mbit/s and 40 Gbit/s, in bytes per second.
	minLinkRate, maxLinkRate = 5e6, 5e9
	// queueTolerance is the delay, beyond one retransmission, that a stripe may have.
	queueTolerance = 25 * time.Millisecond
	// A stripe is lossy if over 1/lossDivisor of its bytes were retransmitted.
	lossDivisor = 25
	// minSampleCount is the least number of stripes that can show a congestion.
	minSampleCount = 48
	// After each round, one of these factors applies to the rate.
	severeCut, mildCut, cautiousGain, fastGain = 0.75, 0.9, 1.015, 1.12
	// cautiousRounds is the number of rounds after a congestion in which cautiousGain applies.
	cautiousRounds = 12
	// usualRateRounds is the number of rounds that the usual rate depends on.
	usualRateRounds = 15
)

// pathEstimate is what one connection's stripes have shown.
type pathEstimate struct {
	// delay is about the least recent time from a stripe's departure to its acknowledgment, or 0.
	delay time.Duration
	// retransmittedBytes is the connection's count at the end of its latest stripe.
	retransmittedBytes uint64
}

// roundSample counts the stripes of one round. Only a whole round tells a congested link from
// slow members, whose stripes are next to each other.
type roundSample struct {
	stripeCount, overdueCount, lossyCount int
	// firstOverdueCount is overdueCount among the first minSampleCount stripes, which met no queue.
	firstOverdueCount int
	// isSlow is true if the round's stripes take most of its time. Before that, a lower rate
	// costs little, and paths whose usual delay grew would hide a standing queue.
	isSlow bool
}

type stripeDelivery struct {
	connection  node.SendQueue
	path        *pathEstimate
	sample      *roundSample
	index, size int
	sendTime    time.Duration
}

// linkEstimate tracks the rate at which the worker's link carries stripes without a queue.
// It uses only TCP acknowledgments, which do not depend on what a member writes.
type linkEstimate struct {
	// rate is in bytes per second. It is 0, and stays so, if there is no link to protect.
	rate     float64
	inFlight []stripeDelivery
	// sample is nil before the first round.
	sample *roundSample
	// cautiousCount is the number of rounds until fastGain applies again.
	cautiousCount int
	// recentRates are the estimates of the latest rounds, oldest first.
	recentRates []float64
}

func (l *linkEstimate) getDuration(byteCount int) time.Duration {
	if l.rate == 0 {
		return 0
	}
	return time.Duration(float64(byteCount) / l.rate * float64(time.Second))
}

func (l *linkEstimate) addDelivery(stripe pendingStripe, now time.Duration) {
	if queue, isMeasurable := stripe.connection.(node.SendQueue); isMeasurable && l.rate > 0 {
		l.inFlight = append(l.inFlight, stripeDelivery{queue, stripe.path, l.sample, l.sample.stripeCount, len(stripe.body), now})
		l.sample.stripeCount++
	}
}

// checkDeliveries counts each stripe in flight once it is acknowledged or overdue.
func (l *linkEstimate) checkDeliveries(now time.Duration) {
	l.inFlight = slices.DeleteFunc(l.inFlight, func(d stripeDelivery) bool {
		age, usualDelay := now-d.sendTime, cmp.Or(d.path.delay, time.Second)
		if age < d.path.delay/2 {
			return false
		}
		state := d.connection.GetSendState()
		switch {
		case state.IsAcknowledged:
			d.path.delay = min(usualDelay, age)
		case age > 2*usualDelay+queueTolerance:
			d.recordOverdue(usualDelay, age)
		default:
			return false
		}
		if state.RetransmittedBytes > d.path.retransmittedBytes+uint64(d.size/lossDivisor) {
			d.sample.lossyCount++
		}
		d.path.retransmittedBytes = state.RetransmittedBytes
		return true
	})
}

// recordOverdue also allows for a path that has become longer. That is likely if even the
// round's first stripes were overdue.
func (d stripeDelivery) recordOverdue(usualDelay, age time.Duration) {
	d.sample.overdueCount++
	if d.index < minSampleCount {
		d.sample.firstOverdueCount++
	}
	if !d.sample.isSlow {
		return
	}
	growth := usualDelay / 32
	if 2*d.sample.firstOverdueCount > minSampleCount {
		growth = age / 4
	}
	d.path.delay = min(usualDelay+growth, time.Second)
}

// beginRound adjusts the rate to the previous round, whose stripes had byteCount bytes.
// maxDuration is the time between two rounds.
func (l *linkEstimate) beginRound(byteCount int, maxDuration time.Duration) {
	s, factor := l.sample, fastGain
	l.sample = &roundSample{isSlow: l.getDuration(byteCount) > maxDuration/2}
	if s == nil || s.stripeCount < minSampleCount {
		return
	}
	switch {
	case 2*s.lossyCount > s.stripeCount || 8*s.overdueCount > 7*s.stripeCount:
		factor, l.cautiousCount = severeCut, cautiousRounds
	case 6*s.lossyCount > s.stripeCount || 2*s.overdueCount > s.stripeCount:
		factor, l.cautiousCount = mildCut, cautiousRounds
	case l.cautiousCount > 0:
		factor, l.cautiousCount = cautiousGain, l.cautiousCount-1
	case l.getDuration(byteCount) < 2*queueTolerance:
		// The round was too short to test the rate.
		factor = 1
	}
	l.rate = min(max(l.rate*factor, minLinkRate), maxLinkRate)
	l.recentRates = append(slices.Delete(l.recentRates, 0, max(0, len(l.recentRates)+1-usualRateRounds)), l.rate)
}

// getUsualDuration is getDuration at the median recent rate, which neither a stall nor a probe moves.
func (l *linkEstimate) getUsualDuration(byteCount int) time.Duration {
	if len(l.recentRates) == 0 {
		return l.getDuration(byteCount)
	}
	usual := linkEstimate{rate: slices.Sorted(slices.Values(l.recentRates))[len(l.recentRates)/2]}
	return usual.getDuration(byteCount)
}
