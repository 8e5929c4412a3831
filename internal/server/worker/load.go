package worker

import (
	"math"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/capacity"
	"meridian.example/meridian/ledger"
)

const (
	// maxUsualLag is the number of certified blocks that a distant member can lack at its late part.
	maxUsualLag = 2
	// minDelayCount is the number of consecutive submissions that make a delay lasting.
	minDelayCount = 4
	// minSpareShare is the share of a link that catch-up gets even if rounds need all of it.
	minSpareShare = 1.0 / 30
	// probeInterval is the number of rounds of a stride after which stripes try the declared rate again.
	probeInterval = 10
	// minOverloadGap is the number of rounds without a block that no failover explains.
	minOverloadGap = 5
)

// overloadState selects the pace of stripes during an overload. The worker's mutex guards it.
type overloadState struct {
	// blockRound and hasStride describe the latest header. overdueMembers have missed a round since.
	blockRound     uint64
	hasStride      bool
	overdueMembers map[uint32]bool
	// Under a stride, the stripes of the rounds from probeRound on leave at the declared rate.
	probeRound uint64
	// spreadDuration is that of new stripes.
	spreadDuration time.Duration
}

func (o *overloadState) recordHeader(header *ledger.Header) {
	o.blockRound, o.hasStride, o.overdueMembers = header.Round, header.StrideShift > 0, nil
}

func (o *overloadState) recordOverduePart(member uint32) {
	if o.overdueMembers == nil {
		o.overdueMembers = map[uint32]bool{}
	}
	o.overdueMembers[member] = true
}

// IsRoundUsed reports whether the certified stride lets members submit in round number.
func (w *Worker) IsRoundUsed(number uint64) bool {
	limits, _ := w.schedule.GetLimits(number)
	return limits.IsUsed(number)
}

// recordDelay counts the consecutive blocks at which the session's late part, the latest of
// which has header, was overdue or showed that its member lags. The caller holds the mutex.
func (s *Session) recordDelay(header protocol.SubmissionHeader) {
	w := s.worker
	if header.Round <= w.closedRound {
		w.overload.recordOverduePart(s.member)
	}
	switch {
	case header.Round > w.closedRound && header.Height+maxUsualLag >= w.height:
		s.delayCount = 0
	case s.delayHeight != w.height:
		s.delayCount, s.delayHeight = s.delayCount+1, w.height
	}
}

// updateOverload runs at the close of round number, and reports whether a stride should go on.
// The link may then carry half of what rounds need, so stripes take nearly two rounds. If they
// left at the declared rate, it would drop the messages between servers too.
func (w *Worker) updateOverload(number uint64) (needsStride bool) {
	o, roundDuration := &w.overload, w.identity.Configuration.Parameters.RoundDuration
	isSaturated := w.options.IsSaturated != nil && w.options.IsSaturated()
	isSaturated = w.fanout.stripes.takeLongestWait() > roundDuration || isSaturated
	w.mutex.Lock()
	defer w.mutex.Unlock()
	limits, _ := w.schedule.GetLimits(number)
	hasStride := o.hasStride || limits.StrideShift > 0
	if !hasStride || isSaturated && number > o.probeRound || o.probeRound > number+probeInterval {
		o.probeRound = number + probeInterval
	}
	o.spreadDuration = 0
	if hasStride && number < o.probeRound || number >= o.blockRound+minOverloadGap && 3*len(o.overdueMembers) > len(w.submitters) {
		o.spreadDuration = roundDuration * 19 / 10
	}
	return hasStride && (isSaturated || w.fanout.contentRound < o.probeRound)
}

// listDelayedMembers returns the value of AuditList.DelayedMembers for round number. Under a
// stride that is all members, until the server has shown that it can carry every round.
func (w *Worker) listDelayedMembers(number uint64) (members []uint32) {
	isSaturated := w.updateOverload(number)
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
	if w.overload.hasStride {
		return minSpareShare * w.GetLinkRate()
	}
	return max(linkEfficiency*w.GetLinkRate()-capacity.GetLinkLoad(w.identity.Configuration, w.identity.Self.Group, 1), minSpareShare*w.GetLinkRate())
}
