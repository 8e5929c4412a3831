package replication

import (
	"fmt"
	"slices"
	"time"
)

const (
	epochIndexBits = 2
	// gracePeriod is how long a machine waits for a peer that can tell it whether a restarted disk is old.
	gracePeriod = 3 * time.Second
	// conflictTimeout is how long a machine defers to a peer that also believes to be chosen. One that was
	// frozen or cut off learns the truth sooner.
	conflictTimeout = 3 * time.Second
)

// getReadQuorum returns the number of machines that include one of any two.
func (r *Replica) getReadQuorum() int { return r.options.MachineCount - 1 }

func (r *Replica) countPeers(isCounted func(*peer) bool) (count int) {
	for index := range r.peers {
		if isCounted(&r.peers[index]) {
			count++
		}
	}
	return count
}

func hasStatus(p *peer) bool { return p.status != nil }

func (r *Replica) getTrust() trust {
	switch {
	case r.isCurrent:
		return trustCurrent
	case r.stored.IsComplete:
		return trustRestarted
	}
	return trustNone
}

// advanceElection follows the highest epoch that any peer has, and campaigns if this machine is chosen.
func (r *Replica) advanceElection() error {
	statusCount, highestEpoch := r.countPeers(hasStatus), r.stored.Epoch
	// The disk may have lost a promise, which the peers still have.
	if !r.isCurrent && statusCount < len(r.peers)-1 && r.options.Now() < r.startTime+gracePeriod {
		return nil
	}
	for _, p := range r.peers {
		if p.status != nil {
			highestEpoch = max(highestEpoch, p.status.Epoch)
		}
	}
	if highestEpoch > r.stored.Epoch {
		r.wasChosenBeforeEpoch = r.isChosen
		if err := r.enterEpoch(highestEpoch); err != nil {
			return err
		}
	}
	switch {
	case r.isAlone && statusCount > 0, r.role == roleFollower && r.shouldCampaign() && 1+statusCount >= r.getReadQuorum():
		if err := r.startCampaign(); err != nil {
			return err
		}
	case r.role == roleFollower:
		return r.followEpoch()
	}
	if r.role == roleCandidate && r.hasQuorum() {
		return r.fetchFromVoters()
	}
	return nil
}

func (r *Replica) shouldCampaign() bool {
	hasRival := r.countPeers(func(p *peer) bool { return p.status != nil && p.status.IsChosen }) > 0
	// A machine that returns from a freeze can hear of its successor before it hears from it.
	hasRival = hasRival || r.wasChosenBeforeEpoch && r.countPeers(hasStatus) < len(r.peers)-1
	return r.isChosen && (!hasRival || r.options.Now() >= r.chosenTime+conflictTimeout)
}

func (r *Replica) enterEpoch(epoch uint64) error {
	r.becomeFollower()
	next := r.stored
	next.Epoch, r.chosenTime = epoch, r.options.Now()
	return r.saveState(next)
}

func (r *Replica) startCampaign() error {
	err := r.enterEpoch((r.stored.Epoch>>epochIndexBits+1)<<epochIndexBits | uint64(r.options.Index))
	r.role, r.campaignTime = roleCandidate, r.options.Now()
	return err
}

// followEpoch votes for the owner of the current epoch, or fetches its state if it leads.
func (r *Replica) followEpoch() error {
	index := int(r.stored.Epoch % (1 << epochIndexBits))
	if index >= len(r.peers) || r.peers[index].status == nil || r.peers[index].status.Epoch != r.stored.Epoch {
		return nil
	}
	switch owner := &r.peers[index]; {
	case owner.status.Role == roleCandidate && owner.promisedEpoch != r.stored.Epoch:
		owner.promisedEpoch = r.stored.Epoch
		r.sendMessage(index, Message{Promise: &promise{Slot: r.stored.Slot, Trust: r.getTrust()}})
	case owner.status.Role >= roleEstablishing && r.leaderIndex == NoMachine:
		r.leaderIndex = index
		return r.sendFetch(index)
	}
	return nil
}

func (r *Replica) handlePromise(from int, vote *promise) error {
	if vote.Slot.Position.Epoch >= r.stored.Epoch { // This machine has lost its disk, and has used the epoch before.
		return r.startCampaign()
	}
	r.peers[from].vote = vote
	return nil
}

// listVotes includes this machine's own.
func (r *Replica) listVotes() []promise {
	votes := []promise{{Slot: r.stored.Slot, Trust: r.getTrust()}}
	for _, p := range r.peers {
		if p.vote != nil {
			votes = append(votes, *p.vote)
		}
	}
	return votes
}

// hasQuorum reports whether the votes include every committed delta. A restarted machine counts only after
// the others have had time to answer, so that a single old disk loses nothing.
func (r *Replica) hasQuorum() bool {
	votes, minTrust := r.listVotes(), trustCurrent
	if r.options.Now() >= r.campaignTime+gracePeriod {
		minTrust = trustRestarted
	} else if r.options.MachineCount == MinMachineCount && r.countPeers(hasStatus) > 0 {
		return len(votes) == len(r.peers) // A leader that is elected alone cannot propose.
	}
	return len(votes) == len(r.peers) || len(slices.DeleteFunc(votes, func(vote promise) bool { return vote.Trust < minTrust })) >= r.getReadQuorum()
}

func (r *Replica) findHighestVote() promise {
	return slices.MaxFunc(r.listVotes(), func(a, b promise) int { return a.Slot.Position.compare(b.Slot.Position) })
}

// fetchFromVoters merges the states that can have more than this machine's. The files of a copied disk
// can be of different ages, so its slot does not tell that.
func (r *Replica) fetchFromVoters() error {
	highest := r.findHighestVote()
	r.role = roleFetching
	for index := range r.peers {
		p := &r.peers[index]
		p.isSource = p.vote != nil && (p.vote.Slot.Position == highest.Slot.Position || highest.Trust == trustNone)
	}
	r.highestSlot, r.isAlone = highest.Slot, len(r.listVotes()) == 1
	r.hasIntactVoter = slices.ContainsFunc(r.listVotes(), func(vote promise) bool { return vote.Trust > trustNone })
	return r.fetchFromNextVoter()
}

func (r *Replica) fetchFromNextVoter() error {
	if index := slices.IndexFunc(r.peers, func(p peer) bool { return p.isSource }); index >= 0 {
		return r.sendFetch(index)
	}
	if r.isAlone { // The other machine can have committed nothing without this one.
		return r.becomeLeader()
	}
	r.role, r.isProposing = roleEstablishing, true
	delta := r.highestSlot.Delta
	r.highestSlot = slot{}
	return r.saveSlot(slot{Position: position{Epoch: r.stored.Epoch, Counter: 1}, Delta: delta})
}

func (r *Replica) handleVoterPart(from int, received *part) error {
	if received.Number != r.fetchNumber {
		return nil
	}
	if err := r.mergePart(from, received); err != nil {
		return err
	}
	r.peers[from].isSource = !received.IsComplete
	return r.fetchFromNextVoter()
}

// becomeLeader applies the slot, which is now committed or can conflict with nothing.
func (r *Replica) becomeLeader() error {
	if err := r.applySlot(); err != nil {
		return err
	}
	r.role, r.err = roleLeader, nil
	r.isCurrent = r.isCurrent || !r.isAlone
	r.commitProposal()
	return nil
}

func (r *Replica) sendFetch(peerIndex int) error {
	summary, err := r.options.State.Summarize()
	if err == nil {
		r.fetchNumber++
		r.sendMessage(peerIndex, Message{Fetch: &fetch{Number: r.fetchNumber, Summary: summary}})
	}
	return err
}

// handleFetch answers a follower or a candidate. The requester reports a failure, since a leader must go on.
func (r *Replica) handleFetch(from int, request *fetch) {
	isLeading := r.role >= roleEstablishing && !r.isAlone
	if !isLeading && int(r.stored.Epoch%(1<<epochIndexBits)) != from {
		return
	}
	answer, err := &part{Number: request.Number}, error(nil)
	if isLeading { // A follower that has run by itself would confirm proposals that it cannot apply.
		err = r.options.State.CheckIncludes(request.Summary, r.stored.Slot.Delta)
	}
	if err == nil {
		answer.Delta, answer.IsComplete, err = r.options.State.Export(request.Summary)
	}
	if err != nil {
		answer.IsComplete, answer.Failure = false, err.Error()
	}
	p := &r.peers[from]
	if p.isStreaming, p.isSynchronized = isLeading && answer.IsComplete, false; p.isStreaming {
		answer.Slot = r.stored.Slot
	}
	r.sendMessage(from, Message{Part: answer})
}

func (r *Replica) mergePart(from int, received *part) error {
	if received.Failure != "" {
		return fmt.Errorf("machine %d cannot export its state: %s", from, received.Failure)
	}
	return r.options.State.Merge(received.Delta)
}
