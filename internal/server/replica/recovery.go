package replica

import (
	"fmt"
	"io"
	"slices"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/consensus"
	"meridian.example/meridian/ledger"
)

// recovery is the start-up phase in which a replica, whose disk may be old or
// empty, learns from its peers what it may have signed.
type recovery struct {
	nonce           [16]byte
	replies         *consensus.Recovery
	nextRequestTime time.Duration
}

func newRecovery(random io.Reader) (*recovery, error) {
	var nonce [16]byte
	if _, err := io.ReadFull(random, nonce[:]); err != nil {
		return nil, fmt.Errorf("generate the recovery nonce: %w", err)
	}
	return &recovery{nonce: nonce, replies: consensus.NewRecovery(nonce)}, nil
}

// repeatRecoveryIfNeeded precedes the block after which next is in force. Replies bound only the votes
// under their senders' configuration, so the replicas of next must be asked too.
func (r *Replica) repeatRecoveryIfNeeded(next *ledger.Configuration) {
	if r.recovery == nil && !r.hasCertified && !hasSameReplicas(r.tip.Configuration, next) {
		r.recovery, r.err = newRecovery(r.Random)
	}
}

func hasSameReplicas(first, second *ledger.Configuration) bool {
	hasSameKey := func(a, b ledger.Server) bool { return a.PublicKey == b.PublicKey }
	return slices.EqualFunc(first.Groups[:], second.Groups[:], func(a, b ledger.Group) bool {
		return slices.EqualFunc(a.Replicas, b.Replicas, hasSameKey)
	})
}

func (r *Replica) requestRecovery() {
	now := r.Host.Now()
	if r.recovery == nil || r.identity == nil || now < r.recovery.nextRequestTime {
		return
	}
	r.recovery.nextRequestTime = now + resendInterval
	r.send(&protocol.Message{RecoveryRequest: &protocol.RecoveryRequest{Nonce: r.recovery.nonce}}, r.tip.Configuration.ListReplicas()...)
}

// HandleRecoveryRequest answers from the durable state, also during recovery.
func (r *Replica) HandleRecoveryRequest(sender ledger.ServerID, request *protocol.RecoveryRequest) {
	if r.err != nil {
		return
	}
	reply := &consensus.RecoveryReply{Nonce: request.Nonce, IsInitialized: r.Storage.isInitialized, Height: r.tip.Height + 1}
	if state := r.Storage.state.Consensus; state.Height >= reply.Height {
		// A state above the tip means that this replica has lost stored blocks.
		reply.Height, reply.State = state.Height, state
	} else {
		reply.State.HasLostDisk = state.HasLostDiskAt(reply.Height)
	}
	r.send(&protocol.Message{RecoveryReply: reply}, sender)
}

// HandleRecoveryReply records the reply of the replica that has sender as its
// key, and ends recovery once the replies suffice.
func (r *Replica) HandleRecoveryReply(sender ledger.PublicKey, reply *consensus.RecoveryReply) {
	if r.err != nil || r.recovery == nil || r.identity == nil {
		return
	}
	r.recovery.replies.AddReply(sender, reply)
	if r.history == nil {
		loaded, damagedHeights, err := loadHistory(r.Storage)
		r.Repairer.AddDamage(damagedHeights...)
		r.history = loaded
		if !r.checkStorage(err) || loaded == nil {
			return
		}
	}
	state, isFinished := r.recovery.replies.Finish(r.newConsensusOptions(), r.Storage.state.Consensus)
	if !isFinished || !r.checkStorage(r.Storage.saveState(state, r.Storage.GetSignedBlock())) {
		return
	}
	r.recovery = nil
	r.Recorder.Logger.Info("start-up recovery finished", "height", r.tip.Height)
}
