package transport

import (
	"slices"
	"sync/atomic"
	"time"
)

const (
	// pollInterval separates the reads within a frame, and those of a bulk transfer. It divides no usual round
	// duration, so some time reports are read with little delay. Other intervals are a power of two
	// times as long, so that the polls of all connections share their wake-ups.
	pollInterval = 9700 * time.Microsecond
	// An idle connection is read at least idlePollCount times a round, and one that expects input dueFactor times as often.
	idlePollCount, dueFactor = 6, 4
	// maxPollInterval bounds the time between the reads of a connection whose reply is not due yet.
	maxPollInterval = 25 * pollInterval
	// inputWindow is how long after some input more is expected.
	inputWindow = 2 * pollInterval
	// earlyPollInterval applies while a reply would be earlier than all recent ones. It also bounds the idle interval.
	earlyPollInterval = 8 * pollInterval
	// maxDirectReadCount bounds the consecutive reads that do not pass through the network poller, which also delivers RunTimer's expiries.
	maxDirectReadCount = 4
)

// pollSchedule decides when a connection of a ShapedHost is read. It depends only on the
// times of the connection's own frames. Waking the process is the cost of a poll, so
// polls are frequent only while a reply is due.
type pollSchedule struct {
	host *ShapedHost
	// isPeriodic is false for a bulk transfer, whose input is always due.
	isPeriodic bool
	// replyTime is when the reply to the latest write can first arrive, or 0 once
	// input has followed that time. Both times are monotonic.
	replyTime atomic.Int64
	inputTime time.Duration
	// isOverdue is true from a write that precedes the previous reply until the next input.
	isOverdue atomic.Bool
	// isInputDue is the handler's prediction after the latest frame.
	isInputDue bool
	// replyLags are the times from replyTime to the latest replies, newest first.
	replyLags [4]time.Duration
	// pollTime is the monotonic time of the next poll.
	pollTime        time.Duration
	directReadCount int
}

// expectReply records a write whose reply can first arrive at replyTime.
func (p *pollSchedule) expectReply(replyTime time.Duration) {
	p.isOverdue.Store(p.replyTime.Swap(int64(replyTime)) != 0)
}

func (p *pollSchedule) recordInput(now time.Duration) {
	p.inputTime = now
	p.isOverdue.Store(false)
	if replyTime := p.replyTime.Load(); replyTime != 0 && int64(now) >= replyTime && p.replyTime.CompareAndSwap(replyTime, 0) {
		copy(p.replyLags[1:], p.replyLags[:])
		p.replyLags[0] = now - time.Duration(replyTime)
	}
}

// getDelay returns the time until the next poll. The polls of all connections of a
// process fall on one grid.
func (p *pollSchedule) getDelay(now time.Duration, isInsideFrame bool) time.Duration {
	idleInterval := earlyPollInterval
	for idleInterval > pollInterval && idlePollCount*idleInterval > time.Duration(p.host.roundDuration.Load()) {
		idleInterval /= 2
	}
	earliest, interval := now, max(idleInterval/dueFactor, pollInterval)
	switch replyTime := time.Duration(p.replyTime.Load()); {
	case !p.isPeriodic || isInsideFrame:
		interval = pollInterval
	case p.isInputDue || p.isOverdue.Load() || now-p.inputTime < inputWindow:
	case replyTime == 0:
		interval = idleInterval
	default:
		earliest = min(max(now, replyTime), now+maxPollInterval)
		if earliest+earlyPollInterval+inputWindow < replyTime+slices.Min(p.replyLags[:]) {
			interval = earlyPollInterval
		}
	}
	return earliest.Truncate(interval) + interval - now
}

// waitForInput returns once s.pollOnce has reported true.
func (p *pollSchedule) waitForInput(s polledSocket) error {
	if p.directReadCount++; p.directReadCount > maxDirectReadCount {
		p.pollTime = 0
	} else if s.pollOnce() {
		return nil
	}
	p.directReadCount = 0
	return p.host.poller.waitForInput(s, p)
}

// enablePolling stops arriving segments from waking the process. The peer is
// expected to send the first frame.
func (s *socket) enablePolling(host *ShapedHost, isPeriodic bool) error {
	s.polling = &pollSchedule{host: host, isPeriodic: isPeriodic}
	s.polling.replyTime.Store(int64(host.Now()))
	return s.raiseLowWaterMark()
}

// pollInput is like s.raw.Read, but does not depend on readiness notifications.
func (s *socket) pollInput() error {
	if err := s.polling.waitForInput(s); err != nil {
		return err
	}
	s.polling.recordInput(s.polling.host.Now())
	return s.readError
}

// pollOnce reports whether it has obtained input or set readError. Otherwise it sets the next poll's time.
func (s *socket) pollOnce() (isDone bool) {
	err := s.raw.Read(func(descriptor uintptr) bool {
		isDone = s.readAvailable(descriptor)
		return true
	})
	if err != nil {
		s.readError = err
		return true
	}
	now := s.polling.host.Now()
	s.polling.pollTime = now + s.polling.getDelay(now, s.isInsideFrame || s.records.headerSize > 0)
	return isDone
}
