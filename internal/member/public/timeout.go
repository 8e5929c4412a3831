package public

import (
	"math/bits"
	"slices"
	"time"

	"meridian.example/meridian/internal/protocol"
)

const (
	// maxReturnDelay is the longest one-way delay of a report on a path without a queue.
	maxReturnDelay = 400 * time.Millisecond
	// maxTimeoutRounds bounds the time that the smoothed delay adds to a timeout.
	maxTimeoutRounds = 12
	// minSilentDuration exceeds two retransmission timeouts of a short path.
	minSilentDuration = 700 * time.Millisecond
)

// delayEstimate smooths the time by which reports arrive after they are due, as RFC 6298 does a round trip.
type delayEstimate struct{ mean, deviation time.Duration }

func (e *delayEstimate) addSample(delay time.Duration) {
	e.deviation += ((delay - e.mean).Abs() - e.deviation) / 4
	e.mean += (delay - e.mean) / 8
}

func (e *delayEstimate) getTimeout() time.Duration { return e.mean + 4*e.deviation }

// countOverdueAnswers returns 0 until the timeout, and then the number of unanswered submissions.
func (c *connection) countOverdueAnswers() int {
	if !c.isOverdue {
		return 0
	}
	return c.unansweredCount
}

func (c *connection) isResponsive() bool { return c.isOpen() && !c.isOverdue }

// startTimeout follows the oldest unanswered late part, which left lead before the start of round.
func (c *connection) startTimeout(round uint64, lead time.Duration) {
	parameters := c.links.pool.identity.configuration.Parameters
	returnDelay := min(max(lead, 2*c.getSendState().MinRoundTrip), maxReturnDelay)
	c.dueTime = c.waitTime + lead + returnDelay + c.links.getSchedule().GetReportDeadline(parameters, round) + parameters.RoundDuration/16
	c.extraTimeout = min(c.worker.answerDelay.getTimeout(), maxTimeoutRounds*parameters.RoundDuration)
	c.answerDeadline = c.dueTime + c.extraTimeout
}

// recordReport applies the arrival of a report. One without an answer shows that the worker runs and is behind.
func (c *connection) recordReport(isAnswer bool, now time.Duration) {
	if c.unansweredCount == 0 {
		return
	}
	if isAnswer {
		c.worker.answerDelay.addSample(max(0, now-c.dueTime))
		c.unansweredCount, c.isOverdue = 0, false
		return
	}
	interval := c.links.getSchedule().GetInterval(c.links.pool.identity.configuration.Parameters, c.sentRound)
	c.answerDeadline = max(c.answerDeadline, min(now+interval*3/2, c.waitTime+protocol.MaxBacklogRounds*interval))
}

// getSilence returns the time for which the worker's kernel has acknowledged nothing of an unanswered submission.
func (c *connection) getSilence(now time.Duration) (silence, roundTrip time.Duration) {
	state := c.getSendState()
	if state.PendingBytes == 0 || c.unansweredCount == 0 {
		return 0, state.MinRoundTrip
	}
	return min(state.SilentDuration, now-c.pendingTime) - c.extraTimeout, state.MinRoundTrip
}

// isUnreachable reports whether the silence has lasted for most of a round, and for longer than the retransmission of a lost segment.
func (c *connection) isUnreachable(now, roundDuration time.Duration) bool {
	silence, roundTrip := c.getSilence(now)
	return silence > max(roundDuration*3/4, 5*roundTrip, minSilentDuration)
}

// isProbablyUnreachable is the earlier sign on a long path, where the next early part leaves a round
// ahead. A loss can cause it too, but rarely at two groups at once.
func (c *connection) isProbablyUnreachable(now, roundDuration time.Duration) bool {
	if c.unansweredCount <= 1 {
		return false // which saves the system calls of nearly every check
	}
	silence, roundTrip := c.getSilence(now)
	return c.isLong() && silence > max(roundDuration/2, 2*roundTrip)
}

func (c *connection) isLong() bool { return c.getSendState().MinRoundTrip >= 2*minLongPathDelay }

// checkTimeouts makes the workers suspect whose reports are overdue. After a stall of the
// member, a report may be waiting to be read.
func (p *workerPool) checkTimeouts(wasStalled bool, now time.Duration) {
	roundDuration := p.getRoundDuration()
	connected := slices.DeleteFunc(slices.Concat(p.workers[:]...), func(w *workerRecord) bool { return !w.isConnected() })
	var silentGroups uint8
	for _, w := range connected {
		if w.connection.isProbablyUnreachable(now, roundDuration) {
			silentGroups |= 1 << w.id.Group
		}
	}
	for _, w := range connected {
		c := w.connection
		if c.isOverdue || c.unansweredCount == 0 {
			continue
		}
		isLate := now >= c.answerDeadline+c.links.getOverloadTimeout() && (!c.isExcused && !wasStalled || c.unansweredCount > 1)
		isSilent := c.isUnreachable(now, roundDuration) || bits.OnesCount8(silentGroups) > 1 && c.isProbablyUnreachable(now, roundDuration)
		c.isOverdue = isLate || isSilent && !c.links.isOverloadShared()
		if c.isOverdue && c.links.history.isActive(c) {
			p.recordTimeout(w, now)
		}
	}
}

// recordTimeout also gives the group's other workers more time. When all servers are slow, the
// member thus changes once, and not in every round.
func (p *workerPool) recordTimeout(w *workerRecord, now time.Duration) {
	p.suspectWorker(w, now, func() { w.penaltyEnd = max(w.penaltyEnd, now+w.getSuspicionDuration(p.getRoundDuration())) })
	for _, other := range p.workers[w.id.Group] {
		delay := &other.answerDelay
		delay.mean, delay.deviation = max(delay.mean, now-w.connection.dueTime), max(delay.deviation, p.getRoundDuration()/2)
	}
}
