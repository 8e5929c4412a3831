package consensus

import (
	"fmt"
	"slices"
	"time"

	"meridian.example/meridian/ledger"
)

// Instance is one replica's state machine for one height. It is not safe for
// concurrent use. The now parameter of its methods is a monotonic clock reading.
//
// Whatever its peers send, it retains three votes per replica and three values:
// the candidate, the proposal, and the lock or decision.
type Instance struct {
	options Options
	// proposers is the proposer rotation, beginning with view 0.
	proposers []ledger.ServerID
	now       time.Duration

	state State
	// lockHash is the hash of state.Lock.Value, if there is a lock.
	lockHash  ledger.Hash
	candidate *Value
	view      viewState
	// barrier is nil once the replica may prevote and precommit.
	barrier *lockBarrier

	isStateChanged, isStateSaved, isDecisionReported bool
	outbound                                         outboundState
}

// viewState is the volatile state of the current view.
type viewState struct {
	proposer ledger.ServerID
	// proposal is the proposer's first new value, unless that was rejected.
	proposal           *Value
	proposalHash       ledger.Hash
	isProposalRejected bool

	prevotes, precommits, timeouts voteSet

	// isActive is true from activationTime, when some replica is first known to
	// have a value. An inactive view has no timeout.
	isActive       bool
	activationTime time.Duration
	// stepTime is the time of the activation or of the latest own vote.
	stepTime time.Duration
}

// NewInstance starts the height o.Height. restored must be the latest state that
// [Recovery.Finish] or an earlier Instance has output since the process started.
// The view, lock and decision of another height are ignored. NewInstance panics if
// o.Self is not a replica or o.BaseTimeout is not positive.
func NewInstance(o Options, restored State, now time.Duration) *Instance {
	if !o.Configuration.IsReplica(o.Self) || o.BaseTimeout <= 0 {
		panic(fmt.Sprintf("consensus: Self is %s and BaseTimeout is %s, expected a replica and a positive duration", o.Self, o.BaseTimeout))
	}
	replicas := o.Configuration.ListReplicas()
	firstIndex := max(0, slices.Index(replicas, o.PreviousProposer))
	i := &Instance{
		options:   o,
		proposers: slices.Concat(replicas[firstIndex:], replicas[:firstIndex]),
		state:     restored.selectHeight(o.Height),
		outbound:  outboundState{nextReplyTimes: map[ledger.ServerID]time.Duration{}},
	}
	if restored.Height == o.Height {
		i.state.FirstVotingView = max(restored.FirstVotingView, uint64(restored.View)+1)
		i.isStateSaved = true
	}
	if i.state.FirstVotingView > 0 {
		i.barrier = &lockBarrier{reports: map[ledger.ServerID]lockReport{}}
	}
	if i.state.Lock != nil {
		i.lockHash = i.state.Lock.Value.computeHash()
	}
	i.startView()
	i.applyRules(now)
	return i
}

// SetCandidate sets or replaces the data that this replica proposes when it is the
// proposer and has no lock. data must satisfy Options.IsValid, and the caller must
// not modify it afterwards.
func (i *Instance) SetCandidate(now time.Duration, data []byte) {
	i.candidate = &Value{Proposer: i.options.Self, Data: data}
	i.applyRules(now)
}

// Step processes the message m of the authenticated sender from. It ignores every
// part of m that is invalid or stale.
func (i *Instance) Step(now time.Duration, from ledger.ServerID, m *Message) {
	if m == nil || m.Height != i.state.Height || from == i.options.Self || !i.options.Configuration.IsReplica(from) {
		return
	}
	i.adoptCertified(m)
	if i.barrier != nil && uint64(m.View) >= i.state.FirstVotingView {
		i.barrier.reports[from] = lockReport{lockRank: m.LockRank, hasLostDisk: m.HasLostDisk}
	}
	if m.View == i.state.View && i.state.Decision == nil {
		i.recordVotes(now, from, m)
	}
	i.applyRules(now)
	if m.IsResend || m.Timeout != nil {
		i.sendMissingValue(from, m)
	}
}

// Tick drives timeouts and resends. Call it several times per BaseTimeout.
func (i *Instance) Tick(now time.Duration) {
	i.applyRules(now)
	i.resendStatus()
}

// GetState returns the current state, which is durable only once the caller has
// processed the pending output. The caller must not modify what it points to.
func (i *Instance) GetState() State { return i.state }

// TakeOutput returns the work that has accumulated since the previous call.
func (i *Instance) TakeOutput() Output {
	output := Output{Messages: i.outbound.messages}
	i.outbound.messages = nil
	if i.isStateChanged {
		output.State = new(i.state)
		i.isStateChanged, i.isStateSaved = false, true
	}
	if i.state.Decision != nil && !i.isDecisionReported {
		output.Decision, i.isDecisionReported = i.state.Decision, true
	}
	return output
}

func (i *Instance) startView() {
	i.view = viewState{
		proposer: i.proposers[i.state.View%uint32(len(i.proposers))],
		prevotes: voteSet{}, precommits: voteSet{}, timeouts: voteSet{},
	}
	if i.state.View > 0 {
		i.broadcastViewChange()
	}
}

func (i *Instance) activateView(now time.Duration) {
	if !i.view.isActive {
		i.view.isActive, i.view.activationTime, i.view.stepTime = true, now, now
		if i.state.View == 0 {
			i.outbound.nextResendTime = now + i.getResendInterval()
		}
	}
}

// adoptCertified adopts the parts of m that carry their own quorum.
func (i *Instance) adoptCertified(m *Message) {
	previous := i.state
	if !i.state.mergeCertified(&i.options, &State{Height: m.Height, View: m.View, Timeouts: m.Timeouts, Lock: m.Lock, Decision: m.Decision}) {
		return
	}
	i.isStateChanged = true
	if lock := i.state.Lock; lock != nil && lock != previous.Lock {
		i.lockHash = lock.Value.computeHash()
	}
	if i.state.View != previous.View {
		i.startView()
	}
}

// recordVotes records the proposal and votes of a message of the current view.
func (i *Instance) recordVotes(now time.Duration, from ledger.ServerID, m *Message) {
	view := &i.view
	if m.Proposal != nil && from == view.proposer && view.proposal == nil && !view.isProposalRejected {
		// A proposer can name only itself as the next height's first proposer.
		if m.Proposal.Proposer == from && i.options.IsValid(m.Proposal.Data) {
			view.proposal, view.proposalHash = m.Proposal, m.Proposal.computeHash()
		} else {
			view.isProposalRejected = true
		}
	}
	view.prevotes.addVote(from, m.Prevote)
	view.precommits.addVote(from, m.Precommit)
	if m.Timeout != nil {
		view.timeouts.addVote(from, &Vote{Signature: *m.Timeout})
	}
	if m.HasValue || m.Prevote != nil || m.Timeout != nil {
		i.activateView(now)
	}
}
