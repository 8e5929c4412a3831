package consensus

import (
	"math"
	"time"

	"meridian.example/meridian/ledger"
)

const (
	// maxTimeoutFactor caps the step timeout, in units of BaseTimeout.
	maxTimeoutFactor = 8
	// firstThrottledView is the first view that lasts at least BaseTimeout. A
	// dishonest group therefore needs decades to exhaust the view numbers.
	firstThrottledView = 32
)

// applyRules applies the protocol's rules until none is enabled.
func (i *Instance) applyRules(now time.Duration) {
	i.now = now
	for {
		// A lost disk counts as a fault until the barrier, so that does not wait for a value.
		if i.hasValue() || i.state.HasLostDisk && i.isAbstaining() {
			i.activateView(now)
		}
		if i.state.Decision != nil {
			return
		}
		i.checkBarrier()
		i.proposeValue()
		i.prevoteProposal()
		i.lockValue()
		i.precommitLock()
		if i.decideValue() {
			continue
		}
		i.voteTimeout()
		if !i.advanceView() {
			return
		}
	}
}

func (i *Instance) hasValue() bool { return i.candidate != nil || i.state.getLockRank() > 0 }

func (i *Instance) isAbstaining() bool { return uint64(i.state.View) < i.state.FirstVotingView }

// canVote reports whether this replica may add its prevote or precommit to votes.
func (i *Instance) canVote(votes voteSet) bool {
	return i.barrier == nil && votes[i.options.Self] == nil
}

func (i *Instance) signVote(votes voteSet, kind voteKind, valueHash ledger.Hash) {
	signature := ledger.Sign(i.options.Key, i.options.computeDigest(kind, i.state.View, valueHash))
	votes[i.options.Self] = &receivedVote{Vote: Vote{ValueHash: valueHash, Signature: signature}, isVerified: true}
	i.view.stepTime = i.now
}

// proposeValue proposes the locked value with its quorum, or else the candidate.
func (i *Instance) proposeValue() {
	view := &i.view
	switch {
	case view.proposer != i.options.Self || !i.canVote(view.prevotes):
	case i.state.Lock != nil:
		i.signVote(view.prevotes, kindPrevote, i.lockHash)
		i.broadcastStatus().Lock = i.state.Lock
	case i.candidate != nil && !i.isProposerSkipped():
		view.proposal, view.proposalHash = i.candidate, i.candidate.computeHash()
		i.signVote(view.prevotes, kindPrevote, view.proposalHash)
		i.broadcastStatus().Proposal = view.proposal
	}
}

// prevoteProposal prevotes for the proposed value unless another value is locked.
func (i *Instance) prevoteProposal() {
	if value, hash := i.findProposedValue(); value != nil && i.canVote(i.view.prevotes) && !i.conflictsWithLock(hash) {
		i.signVote(i.view.prevotes, kindPrevote, hash)
		i.broadcastStatus()
	}
}

// findProposedValue returns the value of the current view, or nil if this replica
// does not have it. A prevote quorum of the view overrides what the proposer sent.
func (i *Instance) findProposedValue() (*Value, ledger.Hash) {
	prevote := i.view.prevotes[i.view.proposer]
	if i.isLockedInView() || i.state.Lock != nil && prevote != nil && prevote.ValueHash == i.lockHash {
		return &i.state.Lock.Value, i.lockHash
	}
	return i.view.proposal, i.view.proposalHash
}

func (i *Instance) isLockedInView() bool {
	return i.state.Lock != nil && i.state.Lock.View == i.state.View
}

func (i *Instance) conflictsWithLock(valueHash ledger.Hash) bool {
	return i.state.Lock != nil && i.lockHash != valueHash
}

func (i *Instance) lockValue() {
	value, hash := i.findProposedValue()
	if value == nil || i.isLockedInView() {
		return
	}
	if prevotes, ok := i.view.prevotes.findQuorum(&i.options, kindPrevote, i.state.View, hash); ok {
		i.state.Lock = &Lock{Value: *value, View: i.state.View, Prevotes: prevotes}
		i.lockHash, i.isStateChanged = hash, true
	}
}

func (i *Instance) precommitLock() {
	if i.isLockedInView() && i.canVote(i.view.precommits) {
		i.signVote(i.view.precommits, kindPrecommit, i.lockHash)
		i.broadcastStatus()
	}
}

// decideValue decides on a precommit quorum, and reports whether it did.
func (i *Instance) decideValue() bool {
	value, hash := i.findProposedValue()
	if value == nil {
		return false
	}
	precommits, ok := i.view.precommits.findQuorum(&i.options, kindPrecommit, i.state.View, hash)
	if ok {
		i.state.Decision = &Decision{Value: *value, View: i.state.View, Precommits: precommits}
		i.state.Lock, i.isStateChanged = nil, true
	}
	return ok
}

// voteTimeout asks for the next view. The vote promises nothing, so the replica
// goes on voting in this view until a quorum has asked.
func (i *Instance) voteTimeout() {
	view := &i.view
	if !view.isActive || view.timeouts[i.options.Self] != nil || i.state.View == math.MaxUint32 {
		return
	}
	isThrottled := i.state.View >= firstThrottledView && i.now < view.activationTime+i.options.BaseTimeout
	if i.now >= view.stepTime+i.getStepTimeout() || !isThrottled && i.isViewBlocked() {
		// Recovery relies on the signers of a timeout having its height and view on disk.
		i.isStateChanged = i.isStateChanged || !i.isStateSaved
		i.signVote(view.timeouts, kindTimeout, ledger.Hash{})
		i.broadcastViewChange()
	}
}

// getStepTimeout returns BaseTimeout plus half of it per view, up to the cap.
func (i *Instance) getStepTimeout() time.Duration {
	if i.options.IsCongested != nil && i.options.IsCongested() {
		return maxTimeoutFactor * i.options.BaseTimeout
	}
	return i.options.BaseTimeout * min(2+time.Duration(i.state.View), 2*maxTimeoutFactor) / 2
}

// isViewBlocked reports whether waiting for the step timeout is unlikely to help.
func (i *Instance) isViewBlocked() bool {
	view := &i.view
	isParticipating := func(id ledger.ServerID) bool {
		return view.timeouts[id] == nil && (id == i.options.Self || view.prevotes[id] != nil || !i.options.IsSuspected(id))
	}
	return i.isAbstaining() ||
		view.isProposalRejected ||
		view.proposal != nil && !i.isLockedInView() && i.conflictsWithLock(view.proposalHash) ||
		view.prevotes[view.proposer] == nil && (!isParticipating(view.proposer) || i.isProposerSkipped()) ||
		len(view.timeouts) > 0 && !i.options.Configuration.HasQuorum(isParticipating)
}

// isProposerSkipped holds only in the first rotation, so a height is decided even if all replicas seem slow.
func (i *Instance) isProposerSkipped() bool {
	return i.options.IsSlow != nil && uint64(i.state.View) < uint64(len(i.proposers)) && i.options.IsSlow(i.view.proposer)
}

// advanceView starts the next view on a timeout quorum, and reports whether it did.
func (i *Instance) advanceView() bool {
	if i.state.View == math.MaxUint32 {
		return false
	}
	timeouts, ok := i.view.timeouts.findQuorum(&i.options, kindTimeout, i.state.View, ledger.Hash{})
	if ok {
		i.state.View++
		i.state.Timeouts, i.isStateChanged = timeouts, true
		i.startView()
	}
	return ok
}
