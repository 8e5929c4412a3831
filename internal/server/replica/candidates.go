package replica

import (
	"slices"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// maxEndorsementCount covers a round's table, and its closing block before and after a further election.
const maxEndorsementCount = 3

// candidatePool holds at most maxEndorsementCount endorsements per replica and unexpired round.
type candidatePool struct {
	endorsements []receivedEndorsement
}

type receivedEndorsement struct {
	*protocol.Endorsement
	sender ledger.ServerID
	// aggregators are those of the candidate, if the endorsement carries it.
	aggregators [ledger.GroupCount]uint8
}

func (p *candidatePool) findEndorsement(round uint64, sender ledger.ServerID, hash ledger.Hash) *protocol.Endorsement {
	for _, e := range p.endorsements {
		if e.Round == round && e.sender == sender && e.Hash == hash {
			return e.Endorsement
		}
	}
	return nil
}

func (p *candidatePool) countEndorsements(round uint64, sender ledger.ServerID) (count int) {
	for _, e := range p.endorsements {
		if e.Round == round && e.sender == sender {
			count++
		}
	}
	return count
}

// HasEndorsement reports whether sender has endorsed the candidate of round that has hash.
func (r *Replica) HasEndorsement(round uint64, sender ledger.ServerID, hash ledger.Hash) bool {
	return r.candidates.findEndorsement(round, sender, hash) != nil
}

// listProposals returns the candidates that all three groups endorsed, lowest
// round first. Their signatures are not verified.
func (p *candidatePool) listProposals() []protocol.Proposal {
	var proposals []protocol.Proposal
	for _, e := range p.endorsements {
		proposal, signatureCount := protocol.Proposal{Candidate: e.Candidate}, 0
		for group, index := range e.aggregators {
			if other := p.findEndorsement(e.Round, ledger.ServerID{Group: uint8(group), Index: index}, e.Hash); other != nil {
				proposal.Signatures[group] = other.Signature
				signatureCount++
			}
		}
		if e.Candidate != nil && signatureCount == ledger.GroupCount {
			proposals = append(proposals, proposal)
		}
	}
	return proposals
}

// DropCandidates voids the rounds that have not been offered to consensus.
func (r *Replica) DropCandidates() { r.candidates = candidatePool{} }

// HandleEndorsement adds an aggregator's signature of a candidate.
func (r *Replica) HandleEndorsement(sender ledger.ServerID, endorsement *protocol.Endorsement) error {
	pool := &r.candidates
	if r.identity == nil || endorsement.Round > protocol.GetOpenRound(r.tip.Configuration, r.Clock.Now()) ||
		r.HasEndorsement(endorsement.Round, sender, endorsement.Hash) || pool.countEndorsements(endorsement.Round, sender) == maxEndorsementCount {
		return nil
	}
	received := receivedEndorsement{Endorsement: endorsement, sender: sender}
	if endorsement.Candidate != nil {
		var candidate protocol.Candidate
		if err := codec.Unmarshal(endorsement.Candidate, &candidate); err != nil {
			return err
		}
		received.aggregators = candidate.Aggregators
	}
	index := slices.IndexFunc(pool.endorsements, func(e receivedEndorsement) bool { return e.Round > endorsement.Round })
	if index < 0 {
		index = len(pool.endorsements)
	}
	pool.endorsements = slices.Insert(pool.endorsements, index, received)
	if !r.isVoting() {
		// The candidate waits for the end of start-up recovery or of the suspension.
		r.dropIneligibleCandidates()
		return nil
	}
	r.offerCandidate(r.current)
	r.resolveReferences(r.current)
	return nil
}

func (r *Replica) dropIneligibleCandidates() {
	oldestRound := max(r.tip.Round, r.GetExpiredRound()) + 1
	r.candidates.endorsements = slices.DeleteFunc(r.candidates.endorsements, func(e receivedEndorsement) bool { return e.Round < oldestRound })
}

// offerCandidate gives consensus the oldest eligible candidate, or the newest one
// of a long backlog, once per height.
func (r *Replica) offerCandidate(h *height) {
	r.dropIneligibleCandidates()
	if h.offered != nil {
		return
	}
	// Members send no attempts beyond the attempt window. If ordering is slower than the
	// rounds, a backlog longer than the window would therefore keep all blocks empty.
	window := protocol.GetAttemptWindow(r.tip.Configuration.Parameters.RoundDuration)
	proposals := r.candidates.listProposals()
	if uint64(len(proposals)) >= window {
		slices.Reverse(proposals)
	}
	for _, proposal := range proposals {
		proposal.Change = r.change
		data := codec.Marshal(&proposal)
		if verified, err := verifyProposal(r.tip, data); err == nil && r.canOrder(r.tip, r.identity.Self.Group, verified) {
			h.offered, h.reference = data, &protocol.ProposalReference{CandidateHash: verified.candidateHash, Signatures: proposal.Signatures, Change: proposal.Change}
			if !verified.isClosing() {
				r.sendToWorkers(&protocol.Message{EncryptedEntries: protocol.NewEncryptedEntries(&verified.candidate)})
			}
			h.instance.SetCandidate(r.Host.Now(), data)
			return
		}
	}
}
