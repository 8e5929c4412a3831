package sim

import (
	"slices"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// endorsedProposals reconstructs the values that replicas prevote for in view 0, which
// can be decided although no proposer has sent them.
type endorsedProposals struct {
	// proposals[i] has the candidate with hashes[i] and its signatures so far.
	hashes    []ledger.Hash
	proposals []protocol.Proposal
	changes   []*ledger.Change
}

func (e *endorsedProposals) addEndorsement(group uint8, endorsement *protocol.Endorsement) {
	if !slices.Contains(e.hashes, endorsement.Hash) {
		e.hashes, e.proposals = append(e.hashes, endorsement.Hash), append(e.proposals, protocol.Proposal{})
	}
	proposal := &e.proposals[slices.Index(e.hashes, endorsement.Hash)]
	if proposal.Signatures[group] = endorsement.Signature; endorsement.Candidate != nil {
		proposal.Candidate = endorsement.Candidate
	}
}

func (e *endorsedProposals) addChange(change *ledger.Change) {
	if !slices.Contains(e.changes, change) {
		e.changes = append(e.changes, change)
	}
}

// findProposal returns the encoded proposal of the value with valueHash, or nil.
func (e *endorsedProposals) findProposal(configuration *ledger.Configuration, valueHash ledger.Hash) []byte {
	for _, proposal := range slices.Backward(e.proposals) {
		for _, proposal.Change = range append([]*ledger.Change{nil}, e.changes...) {
			data := codec.Marshal(&proposal)
			if slices.ContainsFunc(configuration.ListReplicas(), func(proposer ledger.ServerID) bool {
				return ledger.ComputeHash("consensus/value", []byte{proposer.Group, proposer.Index}, data) == valueHash
			}) {
				return data
			}
		}
	}
	return nil
}
