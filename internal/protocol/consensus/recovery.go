package consensus

import "meridian.example/meridian/ledger"

// While some replica has not replied, recovery waits until a quorum has answered
// this many requests. The caller's request interval is the unit of time.
const (
	// shortWaitReplyCount applies if the replies already tolerate one rolled-back
	// replica in every group together with a dishonest group.
	shortWaitReplyCount = 2
	longWaitReplyCount  = 6
	// restoreWaitReplyCount applies if every group has lost most of its states. Only
	// members can then know of later blocks, and they need this time to connect.
	restoreWaitReplyCount = 18
)

// RecoveryReply is a replica's durable state, read after it received Nonce.
type RecoveryReply struct {
	_     struct{} `cbor:",toarray"`
	Nonce [16]byte
	// IsInitialized is false if the sender started with an empty disk and has not
	// finished its own recovery.
	IsInitialized bool
	// Height is the sender's certified height plus 1, or State.Height if higher.
	Height uint64
	State  State
}

// Recovery finds out what a starting replica, whose disk may be old or empty, can
// have signed. The caller sends its nonce to every replica, itself included, and
// REPEATS that request about once per BaseTimeout until Finish succeeds: the number
// of replies measures how long the missing replicas have been silent.
type Recovery struct {
	nonce   [16]byte
	senders map[ledger.PublicKey]senderReplies
}

// senderReplies holds a sender's first reply, whose height the caller can reach
// while the chain grows, and its latest.
type senderReplies struct {
	replies    []*RecoveryReply
	replyCount int
}

// NewRecovery starts a recovery. nonce must be random and new.
func NewRecovery(nonce [16]byte) *Recovery {
	return &Recovery{nonce: nonce, senders: map[ledger.PublicKey]senderReplies{}}
}

// AddReply records the reply of the server that authenticated with the key from.
// It ignores a reply to another nonce. The caller must not modify reply afterwards.
func (r *Recovery) AddReply(from ledger.PublicKey, reply *RecoveryReply) {
	if reply == nil || reply.Nonce != r.nonce {
		return
	}
	sender := r.senders[from]
	sender.replies = append(sender.replies[:min(1, len(sender.replies))], reply)
	sender.replyCount++
	r.senders[from] = sender
}

// Finish reports whether the replies with Height <= o.Height suffice; until they
// do, the caller fetches blocks and calls it again after each reply. The result is
// own merged with the verified parts of the replies. The caller makes it durable
// and passes it to NewInstance.
func (r *Recovery) Finish(o Options, own State) (State, bool) {
	replicas := r.selectReplicas(o.Configuration)
	if own.Height > o.Height || r.restartWaitIfBehind(&o, replicas) || !hasEnoughReplies(&o, replicas) {
		return State{}, false
	}
	state := own.selectHeight(o.Height)
	for _, id := range o.Configuration.ListReplicas() {
		for _, reply := range replicas[id].replies {
			state.mergeCertified(&o, &reply.State)
		}
	}
	// A vote in view v follows a timeout quorum of v-1, and one of its signers has
	// replied, so v <= state.View+1. Likewise, a vote at the next height follows a
	// quorum of block signers, each of which has the decision.
	state.FirstVotingView = uint64(state.View) + 2
	state.MayHaveLeftHeight = state.Decision != nil
	state.HasLostDisk = state.HasLostDisk || !replicas[o.Self].replies[0].IsInitialized
	return state, true
}

// selectReplicas returns the replies of the replicas of c, and discards all others.
func (r *Recovery) selectReplicas(c *ledger.Configuration) map[ledger.ServerID]senderReplies {
	replicas := map[ledger.ServerID]senderReplies{}
	for key, sender := range r.senders {
		if id, ok := c.FindServer(key); ok && c.IsReplica(id) {
			replicas[id] = sender
		} else {
			delete(r.senders, key)
		}
	}
	return replicas
}

// hasReply reports whether a reply with Height <= height satisfies predicate.
func (s senderReplies) hasReply(height uint64, predicate func(*RecoveryReply) bool) bool {
	for _, reply := range s.replies {
		if reply.Height <= height && predicate(reply) {
			return true
		}
	}
	return false
}

func isAnyReply(*RecoveryReply) bool           { return true }
func isInitializedReply(r *RecoveryReply) bool { return r.IsInitialized }
func isWitnessReply(r *RecoveryReply) bool     { return r.IsInitialized && !r.State.HasLostDisk }

// restartWaitIfBehind resets the reply counts while replicas of two groups keep
// reporting a greater height: one dishonest group cannot cause that, and the caller
// can fetch the blocks from them. It reports whether it reset the counts.
func (r *Recovery) restartWaitIfBehind(o *Options, replicas map[ledger.ServerID]senderReplies) bool {
	groupsAhead := map[uint8]bool{}
	for id, sender := range replicas {
		if sender.replyCount > 0 && !sender.hasReply(o.Height, isAnyReply) {
			groupsAhead[id.Group] = true
		}
	}
	if len(groupsAhead) < 2 {
		return false
	}
	for key, sender := range r.senders {
		r.senders[key] = senderReplies{replies: sender.replies}
	}
	return true
}

// hasEnoughReplies is the start-up rule.
func hasEnoughReplies(o *Options, replicas map[ledger.ServerID]senderReplies) bool {
	c := o.Configuration
	selectSenders := func(predicate func(*RecoveryReply) bool) func(ledger.ServerID) bool {
		return func(id ledger.ServerID) bool { return replicas[id].hasReply(o.Height, predicate) }
	}
	hasReplied, isWitness := selectSenders(isAnyReply), selectSenders(isWitnessReply)
	minReplyCount := longWaitReplyCount
	switch {
	case !hasReplied(o.Self):
		return false
	case includesAllReplicas(c, hasReplied):
		// After a restore from backups, no further wait can bring back a vote. Without any
		// block there was no restore, and the directories are more likely the wrong ones.
		hasWaited := func(id ledger.ServerID) bool { return replicas[id].replyCount >= restoreWaitReplyCount }
		return countIntersectingGroups(c, 1, selectSenders(isInitializedReply)) > 0 || o.Height > 1 && includesAllReplicas(c, hasWaited)
	case countIntersectingGroups(c, 1, isWitness) == 0:
		return false
	case countIntersectingGroups(c, 2, isWitness) >= 2:
		minReplyCount = shortWaitReplyCount
	}
	return c.HasQuorum(func(id ledger.ServerID) bool { return hasReplied(id) && replicas[id].replyCount >= minReplyCount })
}
