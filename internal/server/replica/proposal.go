package replica

import (
	"errors"
	"fmt"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/server/replica/version1"
	"meridian.example/meridian/internal/server/replica/version2"
	"meridian.example/meridian/ledger"
)

// decodedProposal is a proposal for the height after a tip.
type decodedProposal struct {
	protocol.Proposal
	candidate protocol.Candidate
	// candidateHash is set by verifyProposal.
	candidateHash ledger.Hash
	// version1 and version2 are nil unless the candidate was locked before an upgrade.
	version1          *version1.Candidate
	version2          *version2.Candidate
	nextConfiguration *ledger.Configuration
}

func (p *decodedProposal) isEarlierVersion() bool { return p.version1 != nil || p.version2 != nil }

// isClosing is ledger.Header.IsClosing for the block of p.
func (p *decodedProposal) isClosing() bool {
	return p.candidate.Table == ledger.TableAbsent && p.Change == nil
}

// canOrder reports whether this replica may vote for p, a result of verifyProposal. A closing
// block names no new round, so one of its predecessor's must remain.
func (r *Replica) canOrder(tip ledger.Tip, group uint8, p *decodedProposal) bool {
	return r.canDecrypt(tip, group, &p.candidate) && (!p.isClosing() || p.candidate.Round < r.history.schedule.GetLastNamedRound())
}

// decodeProposal decodes data and applies its change. It verifies no aggregator's signature.
func decodeProposal(tip ledger.Tip, data []byte) (*decodedProposal, error) {
	p := &decodedProposal{nextConfiguration: tip.Configuration}
	if err := codec.Unmarshal(data, &p.Proposal); err != nil {
		return nil, err
	}
	if err := p.decodeCandidate(); err != nil {
		return nil, err
	}
	if p.Change == nil {
		return p, nil
	}
	next, err := tip.Configuration.Apply(p.Change, p.candidate.Round)
	if err != nil {
		return nil, fmt.Errorf("proposal of round %d has an invalid change: %w", p.candidate.Round, err)
	}
	p.nextConfiguration = next
	return p, nil
}

func (p *decodedProposal) decodeCandidate() error {
	err := codec.Unmarshal(p.Candidate, &p.candidate)
	if err == nil {
		return nil
	}
	if old := new(version2.Candidate); codec.Unmarshal(p.Candidate, old) == nil {
		p.version2, p.candidate = old, protocol.Candidate{
			Round: old.Round, ParticipantCount: old.ParticipantCount, Aggregators: old.Aggregators, Workers: old.Workers, Ciphertexts: old.Ciphertexts,
			WitnessedHeight: old.WitnessedHeight, Table: old.Table,
		}
		return nil
	}
	if old := new(version1.Candidate); codec.Unmarshal(p.Candidate, old) == nil {
		p.version1 = old
		p.candidate = protocol.Candidate{Round: old.Round, ParticipantCount: old.ParticipantCount, Aggregators: old.Aggregators, Workers: old.Workers, Ciphertexts: old.Ciphertexts}
		return nil
	}
	return err
}

// verifyProposal checks that data may be newly proposed. The result depends on tip alone,
// never on the clock.
func verifyProposal(tip ledger.Tip, data []byte) (*decodedProposal, error) {
	p, err := decodeProposal(tip, data)
	if err != nil {
		return nil, err
	}
	candidate := &p.candidate
	switch {
	case p.isEarlierVersion():
		return nil, errors.New("candidate has an earlier version, which is valid only with a lock")
	case candidate.Round <= tip.Round:
		return nil, fmt.Errorf("candidate has round %d, expected a round above %d", candidate.Round, tip.Round)
	case candidate.WitnessedHeight > tip.Height:
		return nil, fmt.Errorf("a participant of round %d has height %d, and the tip has height %d", candidate.Round, candidate.WitnessedHeight, tip.Height)
	case candidate.Table == ledger.TableAbsent && (candidate.ParticipantCount > 0 || len(candidate.Ciphertexts) > 0):
		return nil, fmt.Errorf("candidate of round %d has no table, so it must have no participants and no ciphertexts", candidate.Round)
	}
	if _, err := newAttemptContext(tip, candidate); err != nil {
		return nil, err
	}
	p.candidateHash = protocol.ComputeCandidateHash(tip.LedgerID, tip.Configuration, p.Candidate)
	for group, index := range candidate.Aggregators {
		id := ledger.ServerID{Group: uint8(group), Index: index}
		aggregator, _ := tip.Configuration.GetServer(id)
		if !tip.Configuration.IsReplica(id) || !aggregator.PublicKey.Verify(p.candidateHash, p.Signatures[group]) {
			return nil, fmt.Errorf("candidate of round %d lacks a valid signature of group %d", candidate.Round, group)
		}
	}
	return p, nil
}
