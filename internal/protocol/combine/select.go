package combine

import (
	"crypto/subtle"

	"meridian.example/meridian/internal/crypto/count"
	"meridian.example/meridian/internal/crypto/decoy"
	"meridian.example/meridian/ledger"
)

func (s *Session) getOwnMask() *count.Mask { return &s.pairs[listPeers(s.group)[decoy.Next]].mask }

func (s *Session) sendOpening() error {
	var keys []byte
	for _, key := range s.accepted.Keys {
		keys = append(append(keys, key.Nonce[:]...), key.PublicKey[:]...)
	}
	// Equal columns make the garblers encode the same total, whatever accepted.Hash covers.
	s.context = ledger.ComputeHash("combine/opening", s.context[:], s.accepted.Hash[:], keys, s.accepted.Sum.AppendColumns(nil))
	masked := s.accepted.Sum.OpenMasked(s.getOwnMask())
	s.broadcastStep(StepOpening, masked[:])
	return nil
}

func (s *Session) verifyOpenings() error {
	total := s.accepted.Sum.NewMaskedTotal(s.getOwnMask())
	for _, peer := range listPeers(s.group) {
		if err := total.AddOpening(peer, &s.maskCommitments[peer], (*count.Share)(s.getBody(StepOpening, peer))); err != nil {
			return &AbortError{Suspect: int(peer), Err: err}
		}
	}
	if s.group != evaluatorGroup {
		s.sendBody(StepLabels, s.garbling.EncodeCommonInput(total.GetLowBits(), s.getInput(s.getOtherGarbler())), evaluatorGroup)
	}
	return nil
}

func (s *Session) evaluateCircuit() error {
	if s.group != evaluatorGroup {
		return nil
	}
	labels := s.getBody(StepLabels, tablesGroup)
	if subtle.ConstantTimeCompare(labels, s.getBody(StepLabels, digestGroup)) != 1 {
		return newAbortError(UnknownSuspect, "the garblers sent different labels for their common input")
	}
	isOverflow, output, err := s.evaluation.Evaluate(labels)
	if err != nil {
		return &AbortError{Suspect: UnknownSuspect, Err: err}
	}
	s.broadcastStep(StepOutput, output)
	s.setSelection(isOverflow, s.evaluation.DecodeBundles())
	return nil
}

func (s *Session) decodeOutput() error {
	if s.group == evaluatorGroup {
		return nil
	}
	isOverflow, maskedBundles, err := s.garbling.DecodeOutput(s.getBody(StepOutput, evaluatorGroup))
	if err != nil {
		return &AbortError{Suspect: evaluatorGroup, Err: err}
	}
	s.setSelection(isOverflow, maskedBundles)
	return nil
}

// setSelection ends the session after an overflow, because the table would show n.
func (s *Session) setSelection(isOverflow bool, maskedBundles []byte) {
	if isOverflow {
		s.result = &Result{IsOverflow: true}
	}
	s.maskedBundles, s.context = maskedBundles, ledger.ComputeHash("combine/selection", s.context[:], maskedBundles)
}
