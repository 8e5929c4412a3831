package public

import (
	"time"

	"meridian.example/meridian/internal/protocol"
)

const (
	// maxReturnDelay is the longest one-way delay of a report on a path without a queue.
	maxReturnDelay = 400 * time.Millisecond
	// maxTimeoutRounds bounds the time that the smoothed delay adds to a timeout.
	maxTimeoutRounds = 12
	// maxDelayedBytes is the size of a last segment whose acknowledgment the peer may delay.
	maxDelayedBytes = 1500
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
	c.dueTime = c.waitTime + lead + min(lead, maxReturnDelay) + c.links.getSchedule().GetReportDeadline(parameters, round) + parameters.RoundDuration/16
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

// isUnreachable reports whether the worker's kernel has acknowledged nothing for most of a round, and for longer
// than the retransmission of a lost segment takes. On a long path the next early part leaves a round ahead,
// so two round trips suffice there if a report is missing too.
func (c *connection) isUnreachable(now, roundDuration time.Duration) bool {
	state := c.getSendState()
	timeout := max(roundDuration*3/4, 3*state.MinRoundTrip, minSilentDuration)
	if c.isLong() && c.unansweredCount > 1 {
		timeout = max(roundDuration/2, 2*state.MinRoundTrip)
	}
	return state.PendingBytes > 0 && min(state.SilentDuration, now-c.pendingTime) > timeout+c.extraTimeout
}

func (c *connection) isLong() bool { return c.getSendState().MinRoundTrip >= 2*minLongPathDelay }

// checkTimeouts makes the workers of one group suspect whose reports are overdue. After a stall
// of the member, a report may be waiting to be read.
func (p *workerPool) checkTimeouts(workers []*workerRecord, wasStalled bool, now time.Duration) {
	for _, w := range workers {
		c := w.connection
		if !w.isConnected() || c.isOverdue || c.unansweredCount == 0 {
			continue
		}
		isLate := now >= c.answerDeadline && (!c.isExcused && !wasStalled || c.unansweredCount > 1)
		if c.isOverdue = isLate || c.isUnreachable(now, p.getRoundDuration()); !c.isOverdue || !c.links.history.isActive(c) {
			continue
		}
		p.suspectWorker(w, now, func() { w.penaltyEnd = max(w.penaltyEnd, now+w.getSuspicionDuration(p.getRoundDuration())) })
		// When all servers are slow, the member thus changes once, and not in every round.
		for _, other := range workers {
			delay := &other.answerDelay
			delay.mean, delay.deviation = max(delay.mean, now-c.dueTime), max(delay.deviation, p.getRoundDuration()/2)
		}
	}
}
