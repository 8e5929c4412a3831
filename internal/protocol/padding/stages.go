package padding

import (
	"bytes"
	"crypto/subtle"
	"slices"

	"meridian.example/meridian/internal/crypto/count"
	"meridian.example/meridian/internal/crypto/selection"
	"meridian.example/meridian/ledger"
)

// stage runs once, after the stage before it and when its inputs are present.
type stage struct {
	// step is required from every peer that sends it to this group.
	step             Step
	needsAcceptedSet bool
	run              func(*Session) error
}

// stages is the protocol. No check in it depends on n or on a secret of the two
// honest groups, so a deviating group learns nothing from an abort.
var stages = [...]stage{
	{step: StepHello, run: (*Session).sendSetup},
	{step: StepSetup, run: (*Session).verifySetup},
	{step: StepSetup, needsAcceptedSet: true, run: (*Session).sendOpening},
	{step: StepOpening, run: (*Session).verifyOpenings},
	{step: StepLabels, run: (*Session).evaluateCircuit},
	{step: StepOutput, run: (*Session).decodeOutput},
}

func (s *Session) runReadyStages() error {
	for ; s.stageIndex < len(stages) && s.isReady(stages[s.stageIndex]); s.stageIndex++ {
		current := stages[s.stageIndex]
		for sender, message := range s.received[current.step] {
			// The third group can cause a mismatch, by telling the other two different things.
			if message != nil && message.Context != s.contexts[current.step] {
				return newAbortError(UnknownSuspect, "%s of group %d has another binding, nonce or accepted set", current.step, sender)
			}
		}
		if err := current.run(s); err != nil {
			return err
		}
	}
	return nil
}

func (s *Session) isReady(next stage) bool {
	for _, peer := range s.listPeers() {
		if s.received[next.step][peer] == nil && s.getBodySize(next.step, peer) > 0 {
			return false
		}
	}
	return !next.needsAcceptedSet || s.accepted != nil
}

func (s *Session) getSalt() selection.Salt { return selection.Salt(s.contexts[StepSetup][:]) }

// getGarblerPair returns a garbler's pair with the other garbler.
func (s *Session) getGarblerPair() *pair { return &s.pairs[1-s.group] }

func (s *Session) derivePairSecrets() {
	for _, peer := range s.listPeers() {
		s.nonces[peer] = ledger.Hash(s.received[StepHello][peer].Body)
	}
	s.contexts[StepSetup] = ledger.ComputeHash("padding/setup", s.contexts[StepHello][:], s.nonces[0][:], s.nonces[1][:], s.nonces[2][:])
	for _, peer := range s.listPeers() {
		contributions := [][]byte{s.pairs[peer].contribution[:], s.received[StepHello][peer].Body[hashSize:]}
		if peer < s.group {
			slices.Reverse(contributions)
		}
		s.pairs[peer].deriveSecrets(s.contexts[StepSetup], contributions, s.circuit.GetPositionCount())
	}
}

func (s *Session) sendSetup() error {
	s.derivePairSecrets()
	next, previous := s.listPeers()[0], s.listPeers()[1]
	s.maskCommitments[s.group] = s.pairs[next].mask.ComputeCommitment()
	s.maskCommitments[previous] = s.pairs[previous].mask.ComputeCommitment()
	var labels, tables [groupCount][]byte // by recipient
	if s.group != evaluatorGroup {
		labels[evaluatorGroup], tables[evaluatorGroup] = s.garbleCircuit()
	}
	s.sendStep(next, StepSetup, s.maskCommitments[previous][:], labels[next], tables[next])
	s.sendStep(previous, StepSetup, s.maskCommitments[s.group][:], labels[previous], tables[previous])
	return nil
}

func (s *Session) garbleCircuit() (pairLabels, tablesOrDigest []byte) {
	s.garbling, tablesOrDigest = s.circuit.Garble(ledger.ComputeHash("padding/garbling", s.getGarblerPair().seed[:]), s.getSalt())
	if s.group == digestGroup {
		tablesOrDigest = computeTablesDigest(tablesOrDigest)
	}
	return s.garbling.EncodePairInput(int(s.group), s.pairs[evaluatorGroup].input), tablesOrDigest
}

func computeTablesDigest(tables []byte) []byte {
	digest := ledger.ComputeHash("padding/tables", tables)
	return digest[:]
}

func (s *Session) verifySetup() error {
	next, previous := s.listPeers()[0], s.listPeers()[1]
	setups := &s.received[StepSetup]
	s.maskCommitments[next] = count.MaskCommitment(setups[next].Body)
	if s.maskCommitments[next] != count.MaskCommitment(setups[previous].Body) {
		return newAbortError(UnknownSuspect, "groups %d and %d sent different mask commitments", next, previous)
	}
	if s.group != evaluatorGroup {
		return nil
	}
	tablesOffset := count.MaskCommitmentSize + s.circuit.GetPairLabelsSize()
	tables := setups[tablesGroup].Body[tablesOffset:]
	if !bytes.Equal(computeTablesDigest(tables), setups[digestGroup].Body[tablesOffset:]) {
		return newAbortError(UnknownSuspect, "the garblers computed different tables")
	}
	evaluation, err := s.circuit.NewEvaluation(tables, s.getSalt())
	if err != nil {
		return &AbortError{Suspect: tablesGroup, Err: err}
	}
	s.evaluation = evaluation
	for garbler := range selection.GarblerCount {
		if err := evaluation.SetPairInput(garbler, s.pairs[garbler].input, setups[garbler].Body[count.MaskCommitmentSize:tablesOffset]); err != nil {
			return &AbortError{Suspect: garbler, Err: err}
		}
	}
	return nil
}

func (s *Session) getOwnMask() *count.Mask { return &s.pairs[s.listPeers()[0]].mask }

func (s *Session) sendOpening() error {
	// Equal columns make the garblers encode the same total, whatever accepted.hash covers.
	s.contexts[StepOpening] = ledger.ComputeHash("padding/opening", s.contexts[StepSetup][:],
		s.accepted.hash[:], encodeInteger(s.accepted.decoyCount), s.accepted.sum.AppendColumns(nil))
	masked := s.accepted.sum.OpenMasked(s.getOwnMask())
	for _, peer := range s.listPeers() {
		s.sendStep(peer, StepOpening, masked[:], s.coin[:])
	}
	return nil
}

func (s *Session) verifyOpenings() error {
	total := s.accepted.sum.NewMaskedTotal(s.getOwnMask())
	var coins [groupCount][]byte
	coins[s.group] = s.coin[:]
	for _, peer := range s.listPeers() {
		body := s.received[StepOpening][peer].Body
		coins[peer] = body[count.ShareSize:]
		if s.computeNonce(peer, coins[peer]) != s.nonces[peer] {
			return newAbortError(int(peer), "coin does not match its commitment")
		}
		if err := total.AddOpening(peer, &s.maskCommitments[peer], (*count.Share)(body)); err != nil {
			return &AbortError{Suspect: int(peer), Err: err}
		}
	}
	transcript := ledger.ComputeHash("padding/transcript", s.contexts[StepOpening][:], coins[0], coins[1], coins[2])
	s.contexts[StepLabels], s.contexts[StepOutput] = transcript, transcript
	s.decoys = chooseDecoys(transcript, s.circuit.GetPositionCount(), s.accepted.decoyCount)
	if s.group != evaluatorGroup {
		s.sendStep(evaluatorGroup, StepLabels, s.garbling.EncodeCommonInput(total.GetLowBits(), s.getGarblerPair().input))
	}
	return nil
}

func (s *Session) evaluateCircuit() error {
	if s.group != evaluatorGroup {
		return nil
	}
	labels := s.received[StepLabels][tablesGroup].Body
	if subtle.ConstantTimeCompare(labels, s.received[StepLabels][digestGroup].Body) != 1 {
		return newAbortError(UnknownSuspect, "the garblers sent different labels for the masked total")
	}
	isOverflow, output, err := s.evaluation.Evaluate(labels)
	if err != nil {
		return &AbortError{Suspect: UnknownSuspect, Err: err}
	}
	var shares [groupCount][]byte
	for _, garbler := range s.listPeers() {
		s.sendStep(garbler, StepOutput, output)
		shares[garbler] = s.pairs[garbler].input.Pad
	}
	s.setResult(isOverflow, shares)
	return nil
}

func (s *Session) decodeOutput() error {
	if s.group == evaluatorGroup {
		return nil
	}
	isOverflow, paddedBits, err := s.garbling.DecodeOutput(s.received[StepOutput][evaluatorGroup].Body)
	if err != nil {
		return &AbortError{Suspect: evaluatorGroup, Err: err}
	}
	defer clear(paddedBits)
	var shares [groupCount][]byte
	shares[1-s.group], shares[evaluatorGroup] = paddedBits, s.pairs[evaluatorGroup].input.Pad
	s.setResult(isOverflow, shares)
	return nil
}

// setResult takes, for each peer, the XOR share of the selection bits that this
// group has in common with it. Across the groups, each key of a decoy is added
// once for every share that is 1.
func (s *Session) setResult(isOverflow bool, shares [groupCount][]byte) {
	next, previous := shares[s.listPeers()[0]], shares[s.listPeers()[1]]
	s.result = &Result{
		IsOverflow:  isOverflow,
		Decoys:      s.decoys,
		AddsOwnKey:  make([]bool, len(s.decoys)),
		AddsNextKey: make([]bool, len(s.decoys)),
		Transcript:  s.contexts[StepOutput],
	}
	for position := range s.decoys {
		s.result.AddsOwnKey[position] = previous[position] != next[position]
		s.result.AddsNextKey[position] = previous[position] == 1
	}
}
