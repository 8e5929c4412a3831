package replication

import "errors"

func (r *Replica) hasSynchronizedFollower() bool {
	return r.countPeers(func(p *peer) bool { return p.isSynchronized }) > 0
}

func (r *Replica) sendToFollowers(m Message) {
	for index, p := range r.peers {
		if p.isStreaming {
			r.sendMessage(index, m)
		}
	}
}

// Propose sends delta to the followers. Once Status.IsAccepted, the caller applies it to the State itself. In any case
// it calls Finish before the next Propose, unless the epoch ends. After an error other than ErrNotLeader and
// ErrNoFollower, a later leader can still commit delta.
func (r *Replica) Propose(delta []byte) error {
	switch {
	case r.role != roleLeader:
		return ErrNotLeader
	case r.isProposing:
		return errors.New("the previous proposal is not finished")
	case !r.hasSynchronizedFollower():
		return ErrNoFollower
	}
	if r.needsSave { // The file must not keep an abandoned proposal beside a follower's later one.
		if err := r.saveState(r.stored); err != nil {
			return err
		}
	}
	next := slot{Position: position{Epoch: r.stored.Epoch, Counter: r.stored.Slot.Position.Counter + 1}, Delta: delta}
	r.isProposing = true
	r.sendToFollowers(Message{Proposal: &next}) // The followers sync while this machine does.
	err := r.saveSlot(next)
	if err != nil {
		r.stored.Slot = next
		r.Finish(false)
	}
	return err
}

// Finish ends the current proposal. Unless isApplied, the leader abandons it, but a later one can still commit it.
func (r *Replica) Finish(isApplied bool) {
	if r.role != roleLeader || !r.isProposing {
		return
	}
	if r.stored.Slot.Delta = nil; isApplied {
		r.commitProposal()
		return
	}
	// A follower replaces the abandoned slot when it fetches again, and only then gets the next.
	r.sendToFollowers(Message{Leave: true})
	r.isProposing, r.isAccepted, r.needsSave = false, false, true
	for index := range r.peers {
		r.peers[index].isStreaming, r.peers[index].isSynchronized = false, false
	}
}

func (r *Replica) commitProposal() {
	r.isProposing, r.isAccepted = false, false
	r.sendToFollowers(Message{Commit: new(r.stored.Slot.Position)})
}

// Publish passes annotation to the followers, behind everything that the leader has committed.
func (r *Replica) Publish(annotation []byte) {
	if r.role == roleLeader {
		r.sendToFollowers(Message{Annotation: annotation})
	}
}

// RequestBarrier returns a token. Once Status.ConfirmedToken reaches it, the State has every delta that any
// leader had applied and finished before the call. A change of the leader can lose it, and a later token confirms it too.
func (r *Replica) RequestBarrier() uint64 {
	r.requestedToken++
	switch {
	case r.role == roleLeader && r.getReadQuorum() == 1:
		r.confirmedToken = r.requestedToken
	case r.role == roleLeader:
		r.sendToFollowers(Message{Ping: r.requestedToken})
	case r.isSynchronized:
		r.sendMessage(r.leaderIndex, Message{Ping: r.requestedToken})
	}
	return r.requestedToken
}

func (r *Replica) handleFollowerMessage(from int, m *Message) error {
	switch p := &r.peers[from]; {
	case m.Leave:
		p.isStreaming, p.isSynchronized = false, false
	case m.Accept != nil:
		p.isSynchronized = true
		if r.isProposing && *m.Accept == r.stored.Slot.Position {
			if r.isAccepted = true; r.role == roleEstablishing {
				return r.becomeLeader()
			}
		}
	case r.role != roleLeader:
	case m.Ping > 0:
		r.sendMessage(from, Message{Pong: m.Ping})
	default:
		r.confirmedToken = max(r.confirmedToken, m.Pong)
	}
	return nil
}

func (r *Replica) handleLeaderMessage(m *Message) error {
	switch {
	case m.Part != nil && m.Part.Number == r.fetchNumber:
		return r.handleLeaderPart(m.Part)
	case !r.isSynchronized: // The message belongs to an earlier stream.
	case m.Leave:
		r.becomeFollower()
	case m.Proposal != nil:
		return r.acceptSlot(*m.Proposal)
	case m.Commit != nil && *m.Commit == r.stored.Slot.Position:
		return r.applySlot()
	case m.Ping > 0:
		r.sendMessage(r.leaderIndex, Message{Pong: m.Ping})
	case m.Annotation != nil:
		r.annotation = m.Annotation
	default:
		r.confirmedToken = max(r.confirmedToken, m.Pong)
	}
	return nil
}

func (r *Replica) handleLeaderPart(received *part) error {
	if err := r.mergePart(r.leaderIndex, received); err != nil {
		return err
	} else if !received.IsComplete {
		return r.sendFetch(r.leaderIndex)
	}
	if err := r.acceptSlot(received.Slot); err != nil {
		return err
	}
	r.isSynchronized, r.isCurrent, r.err = true, true, nil
	return nil
}

func (r *Replica) acceptSlot(next slot) error {
	if err := r.saveSlot(next); err != nil {
		return err
	}
	r.sendMessage(r.leaderIndex, Message{Accept: &next.Position})
	return nil
}
