package replica

import (
	"slices"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/consensus"
	"meridian.example/meridian/ledger"
)

// Every replica gets a round's candidate from the aggregator of its own group. The first proposal of
// a height therefore only names it, which saves the proposer's link one copy for each replica.
// A replica that never gets the candidate asks for the whole proposal, as after any lost message.

// newConsensusMessage returns the message for e. It names the candidate of a first proposal.
func (h *height) newConsensusMessage(e consensus.Envelope) *protocol.HeightMessage {
	value := e.Message.Proposal
	if value == nil || e.To != nil || e.Message.View > 0 || h.reference == nil {
		return &protocol.HeightMessage{Consensus: e.Message}
	}
	abridged := *e.Message
	abridged.Proposal = nil
	return &protocol.HeightMessage{Consensus: &abridged, Reference: h.reference}
}

// stepConsensus passes the consensus message of sender on, with the proposal that it refers to.
func (r *Replica) stepConsensus(h *height, sender ledger.ServerID, message *protocol.HeightMessage) {
	completed, reference := *message.Consensus, message.Reference
	if reference != nil {
		if candidate := r.candidates.findCandidate(r.identity.Self.Group, reference.CandidateHash); candidate == nil {
			h.unresolvedMessages[sender] = message
		} else {
			delete(h.unresolvedMessages, sender)
			data := codec.Marshal(&protocol.Proposal{Candidate: candidate, Signatures: reference.Signatures, Change: reference.Change})
			completed.Proposal = &consensus.Value{Proposer: sender, Data: data}
		}
	}
	h.instance.Step(r.Host.Now(), sender, &completed)
}

// resolveReferences repeats the proposals that arrived before their candidate.
func (r *Replica) resolveReferences(h *height) {
	for _, sender := range r.tip.Configuration.ListReplicas() {
		if message := h.unresolvedMessages[sender]; message != nil {
			r.stepConsensus(h, sender, message)
		}
	}
}

// findCandidate returns the encoded candidate with hash that a replica of group has sent, or nil.
func (p *candidatePool) findCandidate(group uint8, hash ledger.Hash) []byte {
	index := slices.IndexFunc(p.endorsements, func(e receivedEndorsement) bool {
		return e.sender.Group == group && e.Candidate != nil && e.Hash == hash
	})
	if index < 0 {
		return nil
	}
	return p.endorsements[index].Candidate
}
