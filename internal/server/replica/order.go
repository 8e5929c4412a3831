package replica

import (
	"bytes"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/consensus"
	"meridian.example/meridian/ledger"
)

// baseTimeout is the consensus timeout of view 0.
const baseTimeout = 300 * time.Millisecond

// height is the progress of the block after the tip. Its pointer fields are set
// in the order of their declaration.
type height struct {
	instance *consensus.Instance
	// offered is the proposal that this replica would make, and reference names it.
	offered   []byte
	reference *protocol.ProposalReference
	// decision is on disk.
	decision *consensus.Decision
	decided  *decodedProposal
	attempts decryption
	// ownShares are this group's decryption shares.
	ownShares []byte
	// block is on disk and signed by this replica.
	block      *ledger.Block
	signatures map[ledger.ServerID]ledger.Signature

	// Shares and signatures wait here, one per sender, until they can be checked.
	unverifiedShares     map[ledger.ServerID][]byte
	unverifiedSignatures map[ledger.ServerID]ledger.Signature
	// unresolvedMessages refer to a candidate that has not arrived.
	unresolvedMessages map[ledger.ServerID]*protocol.HeightMessage
	nextResendTime     time.Duration
	sendTimes          map[repeatKey]time.Duration
}

func (r *Replica) newConsensusOptions() consensus.Options {
	tip, group := r.tip, r.identity.Self.Group
	return consensus.Options{
		LedgerID:         tip.LedgerID,
		Configuration:    tip.Configuration,
		Height:           tip.Height + 1,
		Self:             r.identity.Self,
		Key:              r.identity.Key,
		PreviousProposer: r.history.proposer,
		BaseTimeout:      baseTimeout,
		IsCongested:      r.IsCongested,
		IsSlow:           r.IsEjected,
		IsSuspected:      func(id ledger.ServerID) bool { return id != r.identity.Self && !r.IsReady(id) },
		IsValid: func(data []byte) bool {
			if h := r.current; h != nil && h.offered != nil && bytes.Equal(data, h.offered) {
				return true
			}
			verified, err := verifyProposal(tip, data)
			return err == nil && r.canOrder(tip, group, verified)
		},
	}
}

func (r *Replica) startHeight() {
	h := &height{
		instance:             consensus.NewInstance(r.newConsensusOptions(), r.Storage.state.Consensus, r.Host.Now()),
		signatures:           map[ledger.ServerID]ledger.Signature{},
		sendTimes:            map[repeatKey]time.Duration{},
		unresolvedMessages:   map[ledger.ServerID]*protocol.HeightMessage{},
		unverifiedShares:     map[ledger.ServerID][]byte{},
		unverifiedSignatures: map[ledger.ServerID]ledger.Signature{},
	}
	r.current = h
	if r.isVoting() {
		r.offerCandidate(h)
	}
	early := r.earlyMessages
	r.earlyMessages = nil
	for _, e := range early {
		r.HandleHeightMessage(e.sender, e.message)
	}
}

// advanceHeight takes one step toward the next block, and reports whether there was one.
func (r *Replica) advanceHeight() bool {
	h := r.current
	switch {
	case r.err != nil || r.identity == nil || r.recovery != nil:
		return false
	case h == nil:
		r.startHeight()
	case r.isVoting() && r.applyConsensusOutput(h):
	case h.block != nil:
		return r.collectSignatures(h)
	case !r.isVoting() || h.decision == nil:
		return false
	case h.attempts == nil:
		r.releaseShares(h)
	case r.Storage.GetSignedBlock() != nil || r.collectShares(h):
		r.signBlock(h)
	default:
		return false
	}
	return true
}

// applyConsensusOutput syncs the consensus state and then queues its messages. It reports
// whether there were any.
func (r *Replica) applyConsensusOutput(h *height) bool {
	output := h.instance.TakeOutput()
	if output.State != nil && !r.checkStorage(r.Storage.saveState(*output.State, r.Storage.GetSignedBlock())) {
		return true
	}
	for _, e := range output.Messages {
		recipients := r.tip.Configuration.ListReplicas()
		if e.To != nil {
			recipients = []ledger.ServerID{*e.To}
		}
		r.sendHeightMessage(h, h.newConsensusMessage(e), e.To != nil || e.Message.IsResend, recipients)
	}
	if output.Decision != nil {
		h.decision = output.Decision
	}
	return len(output.Messages) > 0
}
