package datagram

import (
	"math"
	"slices"
	"time"
)

const (
	// minRate is about the rate of a TCP connection with the smallest window on a long path.
	minRate = 8 * Size
	// initialRoundTrip applies until the first report.
	initialRoundTrip = 500 * time.Millisecond
	// queueDelayThreshold above the least round trip shows a queue at the bottleneck.
	queueDelayThreshold = 20 * time.Millisecond
	// Without a queue, a loss is taken as random up to toleratedLossCount datagrams and
	// one more in toleratedLossInterval.
	toleratedLossCount, toleratedLossInterval = 2, 40
	// decreaseFactor and growthFactor are beta and C of CUBIC (RFC 9438).
	decreaseFactor, growthFactor = 0.7, 0.4
	// maxGrowthStep bounds the time for which one report shows a free path.
	maxGrowthStep = time.Second
	// minRoundTripLifetime lets the least round trip follow a change of the route.
	minRoundTripLifetime = time.Minute
	// maxRequestCount unanswered requests are remembered.
	maxRequestCount = 32
)

// request is a datagram that awaits a report.
type request struct {
	sequenceNumber uint32
	sendTime       time.Time
}

// rateController sends at a fixed rate until the path is congested. Like TCP, it treats any loss
// behind a queue as congestion. Unlike TCP, it ignores light loss without one.
type rateController struct {
	// minRate <= rate <= maxRate, in bytes per second.
	rate, maxRate                   float64
	smoothedRoundTrip, minRoundTrip time.Duration
	minRoundTripTime                time.Time
	requests                        []request // oldest first
	// reported holds the counters of the latest report.
	reported report
	// decreaseTime keeps one congestion event from lowering the rate twice.
	decreaseTime time.Time
	// That decrease went from peakRate to reducedRate. The rate has since grown for
	// growthDuration, up to the report at reportTime.
	peakRate, reducedRate float64
	growthDuration        time.Duration
	reportTime            time.Time
}

// getTimeout returns the time after which a request counts as unanswered.
func (c *rateController) getTimeout() time.Duration {
	if c.smoothedRoundTrip == 0 {
		return initialRoundTrip
	}
	return c.smoothedRoundTrip + c.smoothedRoundTrip/4 + queueDelayThreshold
}

// recordRequest halves the rate if no request has been answered for two timeouts.
func (c *rateController) recordRequest(sequenceNumber uint32, now time.Time) {
	if len(c.requests) > 0 && now.Sub(c.requests[0].sendTime) > 2*c.getTimeout() && now.Sub(c.decreaseTime) > c.getTimeout() {
		c.decreaseRate(0.5, now)
	}
	if len(c.requests) == maxRequestCount {
		c.requests = slices.Delete(c.requests, 1, 2) // The oldest shows how long the silence has lasted.
	}
	c.requests = append(c.requests, request{sequenceNumber, now})
}

func (c *rateController) decreaseRate(factor float64, now time.Time) {
	c.peakRate, c.reducedRate = c.rate, max(minRate, factor*c.rate)
	c.rate, c.decreaseTime, c.growthDuration = c.reducedRate, now, 0
}

// increaseRate follows CUBIC's curve: fast towards peakRate, slow around it, and fast beyond.
func (c *rateController) increaseRate(step time.Duration) {
	c.growthDuration += min(step, maxGrowthStep)
	factor := growthFactor * Size / c.smoothedRoundTrip.Seconds()
	seconds := c.growthDuration.Seconds() - math.Cbrt((c.peakRate-c.reducedRate)/factor)
	c.rate = min(max(c.rate, c.peakRate+factor*seconds*seconds*seconds), c.maxRate)
}

// applyReport ignores a report that answers no outstanding request.
func (c *rateController) applyReport(r report, now time.Time) {
	index := slices.IndexFunc(c.requests, func(q request) bool { return q.sequenceNumber == r.sequenceNumber })
	if index < 0 {
		return
	}
	sendTime := c.requests[index].sendTime
	c.requests = slices.Delete(c.requests, 0, index+1)
	roundTrip := max(now.Sub(sendTime), time.Microsecond)
	if c.smoothedRoundTrip == 0 {
		c.smoothedRoundTrip = roundTrip
	}
	c.smoothedRoundTrip += (roundTrip - c.smoothedRoundTrip) / 4
	if roundTrip <= c.minRoundTrip || now.Sub(c.minRoundTripTime) > minRoundTripLifetime {
		c.minRoundTrip, c.minRoundTripTime = roundTrip, now
	}
	sentCount := int64(r.sequenceNumber - c.reported.sequenceNumber)
	lostCount := min(sentCount, sentCount-int64(r.receivedCount)+int64(c.reported.receivedCount))
	c.reported = r
	hasQueue := roundTrip > c.minRoundTrip+queueDelayThreshold
	switch isCongested := lostCount > 0 && hasQueue || lostCount > toleratedLossCount+sentCount/toleratedLossInterval; {
	case sendTime.Before(c.decreaseTime):
	case isCongested && hasQueue:
		c.decreaseRate(decreaseFactor*max(0.5, 1-float64(lostCount)/float64(sentCount)), now)
	case isCongested:
		c.decreaseRate(decreaseFactor, now)
	case !hasQueue || c.rate < c.maxRate/4: // At a low rate, it competes with flows that keep the queue full.
		c.increaseRate(now.Sub(c.reportTime))
	}
	c.reportTime = now
}
