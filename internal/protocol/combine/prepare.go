package combine

import (
	"bytes"

	"meridian.example/meridian/internal/crypto/count"
	"meridian.example/meridian/internal/crypto/decoy"
	"meridian.example/meridian/internal/crypto/selection"
	"meridian.example/meridian/ledger"
)

// startDecoys derives each pair's seed from both its halves and all three nonces.
func (s *Session) startDecoys() error {
	peers := listPeers(s.group)
	var nonces [groupCount][]byte
	nonces[s.group] = s.nonce[:]
	for _, peer := range peers {
		nonces[peer] = s.getBody(StepHello, peer)[:hashSize]
	}
	s.context = ledger.ComputeHash("combine/setup", s.context[:], nonces[0], nonces[1], nonces[2])
	var seeds [decoy.SideCount][32]byte
	defer clear(seeds[:])
	for side, peer := range peers {
		p := &s.pairs[peer]
		lower, higher := p.contribution[:], s.getBody(StepHello, peer)[hashSize:]
		if peer < s.group {
			lower, higher = higher, lower
		}
		p.seed = ledger.ComputeHash("combine/pair-seed", s.context[:], lower, higher)
		p.mask, seeds[side] = count.DeriveMask(p.seed), p.seed
	}
	var messages decoy.Messages
	s.party, messages = decoy.NewParty(s.plan.decoys, s.format, int(s.group), seeds)
	s.sendDecoyMessages(StepDecoys, messages)
	return nil
}

func (s *Session) sendDecoyMessages(step Step, messages decoy.Messages) {
	for side, peer := range listPeers(s.group) {
		if messages[side] != nil {
			s.sendBody(step, messages[side], peer)
		}
	}
}

// advanceDecoys sends the setup, and so the first label, only once the decoys are verified.
func (s *Session) advanceDecoys(step Step) error {
	peers := listPeers(s.group)
	messages, decoys, err := s.party.Advance(decoy.Messages{s.getBody(step, peers[decoy.Previous]), s.getBody(step, peers[decoy.Next])})
	if err != nil {
		return &AbortError{Suspect: UnknownSuspect, Err: err}
	}
	s.sendDecoyMessages(step+1, messages)
	if s.decoys = decoys; decoys != nil {
		s.sendSetup()
	}
	return nil
}

// getInput returns the circuit input of this group and peer. Its pad is the very component of
// the secret bits that the decoys were multiplied by.
func (s *Session) getInput(peer uint8) selection.Input {
	side := decoy.Previous
	if peer == listPeers(s.group)[decoy.Next] {
		side = decoy.Next
	}
	return selection.Input{Mask: s.pairs[peer].mask.GetLowBits(), Pad: s.decoys.GetSecretBits(side)}
}

func (s *Session) getOtherGarbler() uint8 { return 1 - s.group }

func (s *Session) sendSetup() {
	previous, next := listPeers(s.group)[decoy.Previous], listPeers(s.group)[decoy.Next]
	s.maskCommitments[s.group] = s.pairs[next].mask.ComputeCommitment()
	s.maskCommitments[previous] = s.pairs[previous].mask.ComputeCommitment()
	var labels, tables [groupCount][]byte // by recipient
	if s.group != evaluatorGroup {
		seed := ledger.ComputeHash("combine/garbling", s.pairs[s.getOtherGarbler()].seed[:])
		s.garbling, tables[evaluatorGroup] = s.plan.circuit.Garble(seed, selection.Salt(s.context[:]))
		labels[evaluatorGroup] = s.garbling.EncodePairInput(int(s.group), s.getInput(evaluatorGroup))
	}
	if s.group == digestGroup {
		tables[evaluatorGroup] = computeTablesDigest(tables[evaluatorGroup])
	}
	s.sendStep(previous, StepSetup, s.maskCommitments[s.group][:], labels[previous], tables[previous])
	s.sendStep(next, StepSetup, s.maskCommitments[previous][:], labels[next], tables[next])
}

func computeTablesDigest(tables []byte) []byte {
	digest := ledger.ComputeHash("combine/tables", tables)
	return digest[:]
}

func (s *Session) verifySetup() error {
	previous, next := listPeers(s.group)[decoy.Previous], listPeers(s.group)[decoy.Next]
	s.maskCommitments[next] = count.MaskCommitment(s.getBody(StepSetup, next))
	if s.maskCommitments[next] != count.MaskCommitment(s.getBody(StepSetup, previous)) {
		return newAbortError(UnknownSuspect, "groups %d and %d sent different mask commitments", next, previous)
	}
	if s.group != evaluatorGroup {
		return nil
	}
	tablesOffset := count.MaskCommitmentSize + s.plan.circuit.GetPairLabelsSize()
	tables := s.getBody(StepSetup, tablesGroup)[tablesOffset:]
	if !bytes.Equal(computeTablesDigest(tables), s.getBody(StepSetup, digestGroup)[tablesOffset:]) {
		return newAbortError(UnknownSuspect, "the garblers computed different tables")
	}
	evaluation, err := s.plan.circuit.NewEvaluation(tables, selection.Salt(s.context[:]))
	if err != nil {
		return &AbortError{Suspect: tablesGroup, Err: err}
	}
	s.evaluation = evaluation
	for garbler := range uint8(selection.GarblerCount) {
		if err := evaluation.SetPairInput(int(garbler), s.getInput(garbler), s.getBody(StepSetup, garbler)[count.MaskCommitmentSize:tablesOffset]); err != nil {
			return &AbortError{Suspect: int(garbler), Err: err}
		}
	}
	return nil
}
