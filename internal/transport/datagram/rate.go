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
	// A loss above heavyLossFraction, both in a report and over about lossWindowLength datagrams, is not random.
	heavyLossFraction, lossWindowLength = 0.02, 256
	// The demand is the mean rate of the messages over about demandWindow, times demandMargin.
	demandWindow, demandMargin = 4 * time.Second, 1.25
	// decreaseFactor and growthFactor are beta and C of CUBIC (RFC 9438).
	decreaseFactor, growthFactor = 0.7, 0.4
	// catchUpFactor is the growth per round trip of a rate that is too low for a free path.
	catchUpFactor = 1.5
	// catchUpDelay follows heavy loss. Without it, all sessions of an overloaded link would catch up whenever its queue is empty.
	catchUpDelay = 3 * time.Second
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

// rateController sends at a fixed rate until the path is congested. Light loss is taken as random,
// unless the path has a queue: the rate then falls, but not below the demand. Heavy loss lowers it further.
type rateController struct {
	// minRate <= rate <= maxRate, in bytes per second.
	rate, maxRate                   float64
	smoothedRoundTrip, minRoundTrip time.Duration
	minRoundTripTime                time.Time
	requests                        []request // oldest first
	// reported holds the counters of the latest report.
	reported     report
	lossFraction float64
	// demand is in bytes per second, as of demandTime.
	demand     float64
	demandTime time.Time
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

func (c *rateController) recordMessage(size int, now time.Time) {
	c.demand = c.demand*math.Exp(-now.Sub(c.demandTime).Seconds()/demandWindow.Seconds()) + demandMargin*float64(size)/demandWindow.Seconds()
	c.demandTime = now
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
	sentCount := float64(r.sequenceNumber - c.reported.sequenceNumber)
	loss := min(max(1-(float64(r.receivedCount)-float64(c.reported.receivedCount))/sentCount, 0), 1)
	c.lossFraction = loss + (c.lossFraction-loss)*math.Exp(-sentCount/lossWindowLength)
	c.reported = r
	hasQueue, isLossHeavy := roundTrip > c.minRoundTrip+queueDelayThreshold, min(loss, c.lossFraction) > heavyLossFraction
	switch {
	case sendTime.Before(c.decreaseTime):
	case isLossHeavy && hasQueue:
		c.decreaseRate(decreaseFactor*max(0.5, 1-loss), now)
	case isLossHeavy:
		c.decreaseRate(decreaseFactor, now)
	case !hasQueue && c.rate < 2*c.demand && (c.lossFraction < heavyLossFraction || now.Sub(c.decreaseTime) > catchUpDelay):
		// Messages are piling up although the path is free, so the rate grows as in slow start.
		c.rate = min(c.maxRate, c.rate*math.Pow(catchUpFactor, min(1, float64(now.Sub(c.reportTime))/float64(c.smoothedRoundTrip))))
		c.peakRate, c.reducedRate, c.growthDuration = max(c.peakRate, c.rate), c.rate, 0
	case !hasQueue || c.rate < c.demand:
		c.increaseRate(now.Sub(c.reportTime))
	case loss > 0:
		c.decreaseRate(max(decreaseFactor, c.demand/c.rate), now)
	}
	c.reportTime = now
}
