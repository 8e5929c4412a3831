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
	// The link is congested if congestedCount of cohortSize consecutive stripes are overdue.
	// That many slow paths have a common cause.
	cohortSize, congestedCount = 48, 36
	// rateCut applies at each repeated congestion, and a gain after each round.
	rateCut, cautiousGain, fastGain = 0.88, 1.03, 1.1
	// cautiousRounds is the number of rounds after a congestion in which cautiousGain applies.
	cautiousRounds = 12
)

// pathEstimate is what one connection's stripes have shown.
type pathEstimate struct {
	// delay is about the least recent time from a stripe's departure to its acknowledgment, or 0.
	delay time.Duration
}

type stripeCohort struct{ size, overdueCount int }

type stripeDelivery struct {
	connection node.SendQueue
	path       *pathEstimate
	cohort     *stripeCohort
	sendTime   time.Duration
}

// linkEstimate tracks the rate at which the worker's link carries stripes without a queue.
// It uses only TCP acknowledgments, whose timing a member does not control.
type linkEstimate struct {
	// rate is in bytes per second. It is 0, and stays so, if there is no link to protect.
	rate     float64
	inFlight []stripeDelivery
	// cohort takes the next stripe, unless it is nil.
	cohort *stripeCohort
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

func (l *linkEstimate) addDelivery(connection node.Connection, path *pathEstimate, now time.Duration) {
	queue, isMeasurable := connection.(node.SendQueue)
	if !isMeasurable || l.rate == 0 {
		return
	}
	if l.cohort == nil || l.cohort.size == cohortSize {
		l.cohort = &stripeCohort{}
	}
	l.cohort.size++
	l.inFlight = append(l.inFlight, stripeDelivery{queue, path, l.cohort, now})
}

// checkDeliveries samples each stripe in flight once it is acknowledged or overdue.
func (l *linkEstimate) checkDeliveries(now time.Duration) {
	l.inFlight = slices.DeleteFunc(l.inFlight, func(d stripeDelivery) bool {
		age, usualDelay := now-d.sendTime, cmp.Or(d.path.delay, time.Second)
		switch {
		case age < d.path.delay/2:
			return false
		case d.connection.IsAcknowledged():
			d.path.delay = min(usualDelay, age)
		case age > 2*usualDelay+queueTolerance:
			// The path may have become longer.
			d.path.delay = min(usualDelay+age/4, time.Second)
			l.recordOverdue(d, now)
		default:
			return false
		}
		return true
	})
}

func (l *linkEstimate) recordOverdue(d stripeDelivery, now time.Duration) {
	d.cohort.overdueCount++
	if d.cohort.overdueCount != congestedCount || d.sendTime < l.resumeTime {
		return
	}
	// A single congestion is more often a stall of the machine.
	if l.cautiousCount >= cautiousRounds-1 {
		l.rate = max(l.rate*rateCut, minLinkRate)
	}
	l.resumeTime, l.cohort, l.cautiousCount = now+2*queueTolerance, nil, cautiousRounds
}

// raiseRate probes for more capacity, unless a round of byteCount bytes is too short to test it.
func (l *linkEstimate) raiseRate(byteCount int) {
	gain := fastGain
	if l.cautiousCount > 0 {
		l.cautiousCount, gain = l.cautiousCount-1, cautiousGain
	}
	if l.getDuration(byteCount) > 2*queueTolerance {
		l.rate = min(l.rate*gain, maxLinkRate)
	}
}
