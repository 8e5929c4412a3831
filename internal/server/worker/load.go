package worker

import (
	"math"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/capacity"
)

const (
	// maxUsualLag is the number of certified blocks that a distant member can lack at its late part.
	maxUsualLag = 2
	// minDelayCount is the number of consecutive submissions that make a delay lasting.
	minDelayCount = 4
)

// IsRoundUsed reports whether the certified stride lets members submit in round number.
func (w *Worker) IsRoundUsed(number uint64) bool {
	limits, _ := w.schedule.GetLimits(number)
	return limits.IsUsed(number)
}

// recordDelay counts the consecutive blocks at which the session's late part, the latest of
// which has header, was overdue or showed that its member lags. The caller holds the mutex.
func (s *Session) recordDelay(header protocol.SubmissionHeader) {
	switch w := s.worker; {
	case header.Round > w.closedRound && header.Height+maxUsualLag >= w.height:
		s.delayCount = 0
	case s.delayHeight != w.height:
		s.delayCount, s.delayHeight = s.delayCount+1, w.height
	}
}

// listDelayedMembers returns the value of AuditList.DelayedMembers for round number. Under a
// stride that is all members, if the server has needed over a round duration for their round.
func (w *Worker) listDelayedMembers(number uint64) (members []uint32) {
	limits, _ := w.schedule.GetLimits(number)
	isSaturated := w.options.IsSaturated != nil && w.options.IsSaturated()
	isSaturated = (w.fanout.stripes.takeLongestWait() > w.identity.Configuration.Parameters.RoundDuration || isSaturated) && limits.StrideShift > 0
	return w.listRecentMembers(number, func(s *Session) bool { return isSaturated || s.delayCount >= minDelayCount })
}

// GetLinkRate returns the declared or assumed bytes per second of the server's link, or 0 without one.
func (w *Worker) GetLinkRate() float64 { return w.fanout.stripes.linkRate }

// configureLink follows a change of the identity.
func (w *Worker) configureLink() {
	rate := w.options.FanoutRate
	if rate > 0 && w.options.IsRateAssumed {
		rate = max(rate, capacity.GetRequiredLinkRate(w.identity.Configuration, w.identity.Self.Group))
	}
	w.fanout.stripes.setLinkRate(rate)
}

// GetSpareRate returns the bytes per second that rounds leave on the link after the loss of
// another server. That is the fixed budget for catch-up.
func (w *Worker) GetSpareRate() float64 {
	if w.identity == nil || w.GetLinkRate() == 0 {
		return math.Inf(1)
	}
	return linkEfficiency*w.GetLinkRate() - capacity.GetLinkLoad(w.identity.Configuration, w.identity.Self.Group, 1)
}
