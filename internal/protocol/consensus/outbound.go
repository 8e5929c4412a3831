package consensus

import (
	"time"

	"meridian.example/meridian/ledger"
)

// outboundState holds the pending messages and the rate limits of resends. A value
// is broadcast once; after that it goes only to replicas that show they lack it.
type outboundState struct {
	messages []Envelope
	// broadcastLockRank is the rank of the last lock that a view change carried.
	broadcastLockRank uint64
	nextResendTime    time.Duration
	nextReplyTimes    map[ledger.ServerID]time.Duration
}

// getResendInterval is short enough to repair a loss before a step times out.
func (i *Instance) getResendInterval() time.Duration { return i.options.BaseTimeout * 2 / 3 }

func (i *Instance) newStatus() *Message {
	self := i.options.Self
	m := &Message{
		Height: i.state.Height, View: i.state.View, Timeouts: i.state.Timeouts,
		Prevote: i.view.prevotes.getVote(self), Precommit: i.view.precommits.getVote(self),
		LockRank: i.state.getLockRank(), HasValue: i.hasValue(), HasLostDisk: i.state.HasLostDisk,
	}
	if timeout := i.view.timeouts.getVote(self); timeout != nil {
		m.Timeout = &timeout.Signature
	}
	return m
}

// broadcastStatus queues the current status and returns it for additions.
func (i *Instance) broadcastStatus() *Message {
	m := i.newStatus()
	i.outbound.messages = append(i.outbound.messages, Envelope{Message: m})
	return m
}

// broadcastViewChange sends the status with any new lock, which the next proposer
// and restarted replicas need.
func (i *Instance) broadcastViewChange() {
	if m := i.broadcastStatus(); m.LockRank > i.outbound.broadcastLockRank {
		m.Lock, i.outbound.broadcastLockRank = i.state.Lock, m.LockRank
	}
}

func (i *Instance) resendStatus() {
	if (i.view.isActive || i.state.View > 0) && i.now >= i.outbound.nextResendTime {
		i.outbound.nextResendTime = i.now + i.getResendInterval()
		i.broadcastStatus().IsResend = true
	}
}

// sendMissingValue sends peer the decision, lock or proposal that its status lacks.
func (i *Instance) sendMissingValue(peer ledger.ServerID, status *Message) {
	if i.now < i.outbound.nextReplyTimes[peer] {
		return
	}
	m := i.newStatus()
	switch {
	case m.LockRank > status.LockRank:
		m.Lock, m.Decision = i.state.Lock, i.state.Decision
	case i.view.proposer == i.options.Self && i.view.proposal != nil && status.LockRank == 0 && (status.View < m.View || status.Prevote == nil):
		m.Proposal = i.view.proposal
	default:
		return
	}
	i.outbound.nextReplyTimes[peer] = i.now + i.getResendInterval()/2
	i.outbound.messages = append(i.outbound.messages, Envelope{To: &peer, Message: m})
}
