package datagram

import (
	"cmp"
	"math"
	"time"
)

const (
	// The rates are in bytes per second. minRate is about that of a TCP connection with the smallest window on a long path.
	minRate, initialRate, maxRate = 12e3, 3e6, 12.5e6
	// queueDelayThreshold above the least transit time shows a queue at the bottleneck.
	queueDelayThreshold = 15 * time.Millisecond
	// After a queue, or one of growthDelayThreshold that the error of the send times could hide, the rate does not
	// grow for growthPause. An overflow costs a round, and only a round's largest frame shows how full the queue is.
	growthDelayThreshold, growthPause = 5 * time.Millisecond, 2 * time.Second
	// A loss is congestion if it exceeds maxRandomLoss, or maxQueuedLoss behind a queue, both in a report
	// and over about lossWindowLength datagrams. Above overloadLoss it is an overload.
	maxQueuedLoss, maxRandomLoss, overloadLoss, lossWindowLength = 0.02, 0.05, 0.12, 256
	// The demand is the mean rate of the frames over about demandWindow. A rate below demandMargin times that is too low.
	// At the target, which is targetFactor times the demand and at least initialRate, a round's frames take a small part of it.
	demandWindow, demandMargin, targetFactor = 4 * time.Second, 1.25, 6
	// An overload takes the rate to overloadFactor times the demand at once. A member sends for at most half of the time.
	overloadFactor = 2.5
	// A rate is also too low if frames have been waiting for maxBusyDuration.
	maxBusyDuration = 2 * time.Second
	// decreaseFactor is beta of CUBIC (RFC 9438). growthFactor, in bytes per second to the fourth, follows
	// from its C at a round trip of 250 ms.
	decreaseFactor, growthFactor = 0.7, 2300
	// catchUpFactor is the growth per catchUpInterval of a rate that is too low for a free path.
	catchUpFactor, catchUpInterval = 1.5, 250 * time.Millisecond
	// catchUpDelay follows heavy loss. Without it, all sessions of an overloaded link would catch up whenever its queue is empty.
	catchUpDelay = 3 * time.Second
	// maxGrowthStep bounds the time for which one report shows a free path.
	maxGrowthStep = time.Second
	// The least transit time is that of one to two transitPeriods, so it follows the route and the clocks' drift.
	transitPeriod = 30 * time.Second
	// Fewer than minGrowthCount shards in one report are no evidence of a free path.
	minGrowthCount = 4
)

// pathSample is what one report shows about the datagrams that no earlier one has decided.
type pathSample struct {
	count, lostCount, shardCount int
	// needsRepair is true if the loss has exceeded a block's parity. isFast is the report's.
	needsRepair, isFast bool
	// sendTime is that of the oldest. queueDelay is the longest, and too long by up to sendTimeError.
	sendTime, queueDelay, sendTimeError time.Duration
}

// rateController raises the rate until the path has a queue. It lowers it at heavy loss, and at a loss behind
// a queue that parity does not cover. If all links are fast, other flows have caused the queue, and a lower
// rate would send the same bytes and expose them for longer. The rate then leaves the target only in an overload.
type rateController struct {
	// minRate <= rate <= maxRate.
	rate float64
	// minTransitTimes are those of the period until transitPeriodEnd, and of the previous one.
	minTransitTimes  [2]time.Duration
	transitPeriodEnd time.Duration
	lossFraction     float64
	// demand is in bytes per second, as of demandTime.
	demand     float64
	demandTime time.Duration
	maxFrameSize int
	// busyTime is the time since which frames have been waiting, or 0.
	busyTime time.Duration
	// decreaseTime keeps one congestion event from lowering the rate twice. growthTime is the end of growthPause.
	decreaseTime, growthTime time.Duration
	// That decrease went from peakRate, which is 0 before the first queue, to reducedRate. The rate has
	// since grown for growthDuration, up to sampleTime.
	peakRate, reducedRate      float64
	growthDuration, sampleTime time.Duration
}

func (c *rateController) recordDemand(size int, now time.Duration) {
	c.demand = c.demand*math.Exp(-(now-c.demandTime).Seconds()/demandWindow.Seconds()) + float64(size)/demandWindow.Seconds()
	c.demandTime, c.busyTime, c.maxFrameSize = now, cmp.Or(c.busyTime, now), max(size, c.maxFrameSize-c.maxFrameSize/16)
}

// getWindowRate returns the least rate of a client, which sends only in windows.
func (c *rateController) getWindowRate(now time.Duration) float64 {
	rate := float64(c.maxFrameSize) / windowDuration.Seconds()
	if c.busyTime != 0 && now-c.busyTime > 2*windowDuration {
		rate *= 2
	}
	return min(rate, maxRate)
}

const windowDuration = 180 * time.Millisecond

func (c *rateController) measureQueueDelay(transitTime, now time.Duration) time.Duration {
	if now >= c.transitPeriodEnd+transitPeriod || c.transitPeriodEnd == 0 {
		c.minTransitTimes[0] = transitTime
	}
	if now >= c.transitPeriodEnd {
		c.minTransitTimes, c.transitPeriodEnd = [2]time.Duration{transitTime, c.minTransitTimes[0]}, now+transitPeriod
	}
	c.minTransitTimes[0] = min(c.minTransitTimes[0], transitTime)
	return transitTime - min(c.minTransitTimes[0], c.minTransitTimes[1])
}

func (c *rateController) decreaseRate(rate float64, now time.Duration) {
	c.peakRate, c.reducedRate = c.rate, min(max(minRate, rate), c.rate)
	c.rate, c.decreaseTime, c.growthDuration = c.reducedRate, now, 0
}

// increaseRate follows CUBIC's curve: fast towards peakRate, slow around it, and fast beyond.
func (c *rateController) increaseRate(step time.Duration) {
	c.growthDuration += min(step, maxGrowthStep)
	seconds := c.growthDuration.Seconds() - math.Cbrt((c.peakRate-c.reducedRate)/growthFactor)
	c.rate = min(max(c.rate, c.peakRate+growthFactor*seconds*seconds*seconds), maxRate)
}

// catchUp raises the rate as slow start does, up to limit.
func (c *rateController) catchUp(step time.Duration, limit float64) {
	c.rate = min(limit, c.rate*math.Pow(catchUpFactor, min(1, float64(step)/float64(catchUpInterval))))
	if c.peakRate > 0 {
		c.peakRate, c.reducedRate, c.growthDuration = max(c.peakRate, c.rate), c.rate, 0
	}
}

func (c *rateController) hasBacklog(now time.Duration) bool {
	return c.busyTime != 0 && now-c.busyTime > maxBusyDuration
}

func (c *rateController) applySample(sample pathSample, now time.Duration) {
	if sample.count == 0 {
		return
	}
	// One outage is no overload, so this precedes the sample. With a backlog, a lower rate does send fewer bytes.
	floor, ceiling := 0.0, maxRate
	if sample.isFast && c.lossFraction > overloadLoss {
		ceiling = overloadFactor * c.demand
	} else if sample.isFast && !c.hasBacklog(now) {
		floor = min(max(targetFactor*c.demand, initialRate), maxRate)
	}
	loss := float64(sample.lostCount) / float64(sample.count)
	c.lossFraction = loss + (c.lossFraction-loss)*math.Exp(-float64(sample.count)/lossWindowLength)
	hasQueue, lastingLoss := sample.queueDelay > queueDelayThreshold+sample.sendTimeError, min(loss, c.lossFraction)
	if sample.queueDelay > max(queueDelayThreshold, growthDelayThreshold+sample.sendTimeError) {
		c.growthTime = now + growthPause
	}
	step, isTooSlow := now-c.sampleTime, c.rate < demandMargin*c.demand || c.hasBacklog(now)
	canCatchUp := c.lossFraction < maxQueuedLoss || now-c.decreaseTime > catchUpDelay
	switch {
	case sample.sendTime < c.decreaseTime:
	case hasQueue && (sample.needsRepair || lastingLoss > maxQueuedLoss) || lastingLoss > maxRandomLoss:
		c.decreaseRate(min(max(decreaseFactor*max(0.5, 1-loss)*c.rate, floor), ceiling), now)
	case sample.shardCount < minGrowthCount && !isTooSlow:
		return
	case hasQueue && c.peakRate == 0:
		c.decreaseRate(c.rate, now)
	case !hasQueue && (c.peakRate == 0 || isTooSlow && canCatchUp):
		c.catchUp(step, maxRate)
	case c.rate < floor && canCatchUp:
		c.catchUp(step, floor)
	case now >= c.growthTime || isTooSlow:
		c.increaseRate(step)
	}
	c.sampleTime = now
}
