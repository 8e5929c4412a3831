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
	// The link is congested if, of cohortSize consecutive stripes, overdueLimit are overdue or
	// lossyLimit have lost over 1/lossDivisor of their bytes. That many bad paths have a common cause.
	cohortSize, overdueLimit, lossyLimit = 48, 36, 10
	lossDivisor                          = 25
	// rateCut applies at each repeated congestion, and a gain after each round.
	rateCut, cautiousGain, fastGain = 0.88, 1.03, 1.1
	// cautiousRounds is the number of rounds after a congestion in which cautiousGain applies.
	cautiousRounds = 12
)

// pathEstimate is what one connection's stripes have shown.
type pathEstimate struct {
	// delay is about the least recent time from a stripe's departure to its acknowledgment, or 0.
	delay time.Duration
	// retransmittedBytes is the connection's count at the end of its latest stripe.
	retransmittedBytes uint64
}

type stripeCohort struct{ size, overdueCount, lossyCount int }

type stripeDelivery struct {
	connection node.SendQueue
	path       *pathEstimate
	cohort     *stripeCohort
	sendTime   time.Duration
	size       int
}

// linkEstimate tracks the rate at which the worker's link carries stripes without a queue.
// It uses only TCP acknowledgments, which do not depend on what a member writes.
type linkEstimate struct {
	// rate is in bytes per second. It is 0, and stays so, if there is no link to protect.
	rate     float64
	inFlight []stripeDelivery
	// cohort takes the next stripe, unless it is nil. firstCohort began the latest round.
	cohort, firstCohort *stripeCohort
	// resumeTime is the monotonic time at which the queue of the latest congestion has drained.
	resumeTime time.Duration
	// cautiousCount is the number of rounds until fastGain applies again.
	cautiousCount int
}

func (l *linkEstimate) getDuration(byteCount int) time.Duration {
	if l.rate == 0 {
		return 0
	}
	return time.Duration(float64(byteCount) / l.rate * float64(time.Second))
}

func (l *linkEstimate) addDelivery(stripe pendingStripe, now time.Duration) {
	queue, isMeasurable := stripe.connection.(node.SendQueue)
	if !isMeasurable || l.rate == 0 {
		return
	}
	if l.cohort == nil || l.cohort.size == cohortSize {
		l.cohort = &stripeCohort{}
	}
	l.cohort.size++
	l.inFlight = append(l.inFlight, stripeDelivery{queue, stripe.path, l.cohort, now, len(stripe.body)})
}

// checkDeliveries samples each stripe in flight once it is acknowledged or overdue.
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
			// The path may have become longer. That is likely if even the round's first stripes,
			// which met no queue, were overdue.
			growth := usualDelay / 32
			if 2*l.firstCohort.overdueCount > cohortSize {
				growth = age / 4
			}
			d.path.delay = min(usualDelay+growth, time.Second)
			d.cohort.overdueCount++
		default:
			return false
		}
		if state.RetransmittedBytes > d.path.retransmittedBytes+uint64(d.size/lossDivisor) {
			d.cohort.lossyCount++
		}
		d.path.retransmittedBytes = state.RetransmittedBytes
		l.checkCohort(d, now)
		return true
	})
}

// checkCohort reacts to a congestion that began after the previous one.
func (l *linkEstimate) checkCohort(d stripeDelivery, now time.Duration) {
	if d.cohort.overdueCount < overdueLimit && d.cohort.lossyCount < lossyLimit || d.sendTime < l.resumeTime {
		return
	}
	// A single congestion is more often a stall of the machine.
	if l.cautiousCount >= cautiousRounds-1 {
		l.rate = max(l.rate*rateCut, minLinkRate)
	}
	l.resumeTime, l.cohort, l.cautiousCount = now+queueTolerance, nil, cautiousRounds
}

// beginRound probes for more capacity, unless a round of byteCount bytes is too short to test it.
func (l *linkEstimate) beginRound(byteCount int) {
	l.firstCohort = &stripeCohort{}
	l.cohort = l.firstCohort
	gain := fastGain
	if l.cautiousCount > 0 {
		l.cautiousCount, gain = l.cautiousCount-1, cautiousGain
	}
	if l.getDuration(byteCount) > 2*queueTolerance {
		l.rate = min(l.rate*gain, maxLinkRate)
	}
}
