package padding

import (
	"fmt"

	"meridian.example/meridian/internal/crypto/count"
)

// Step identifies a message within a session. A group sends each step at most
// once to each other group.
type Step uint8

// The steps, in order. The first two do not depend on the accepted set.
const (
	// StepHello carries the sender's nonce, and its contribution to the pair's seed.
	StepHello Step = iota
	// StepSetup carries the commitment to the mask that the recipient lacks. For the
	// evaluator it adds the labels of the pair's input, and the tables or their digest.
	StepSetup
	// StepOpening carries the sender's masked opening and its coin.
	StepOpening
	// StepLabels carries the labels of the masked total, from a garbler to the evaluator.
	StepLabels
	// StepOutput carries the circuit's output, from the evaluator to a garbler.
	StepOutput

	stepCount
)

// String returns the name of the step.
func (s Step) String() string {
	if s >= stepCount {
		return fmt.Sprintf("step %d", uint8(s))
	}
	return [stepCount]string{"hello", "setup", "opening", "labels", "output"}[s]
}

// Message is one step from one aggregator to another. Body is a secret of those
// two: it needs a confidential, authenticated connection, and is never stored.
type Message struct {
	_    struct{} `cbor:",toarray"`
	Step Step
	// Context is the hash of all that the groups must agree on before Step.
	Context [32]byte
	Body    []byte
}

// Format implements fmt.Formatter. Every verb omits the body.
func (m Message) Format(state fmt.State, _ rune) {
	_, _ = fmt.Fprintf(state, "padding %s of %d bytes", m.Step, len(m.Body))
}

// Outgoing is a message for the aggregator of Group.
type Outgoing struct {
	Group   uint8
	Message *Message
}

// getBodySize returns the only valid size of step from sender, or 0 if sender
// does not send that step to this group.
func (s *Session) getBodySize(step Step, sender uint8) int {
	isEvaluator := s.group == evaluatorGroup
	switch {
	case step == StepHello:
		return hashSize + secretSize
	case step == StepSetup && !isEvaluator:
		return count.MaskCommitmentSize
	case step == StepSetup && sender == tablesGroup:
		return count.MaskCommitmentSize + s.circuit.GetPairLabelsSize() + s.circuit.GetTablesSize()
	case step == StepSetup:
		return count.MaskCommitmentSize + s.circuit.GetPairLabelsSize() + hashSize
	case step == StepOpening:
		return count.ShareSize + secretSize
	case step == StepLabels && isEvaluator:
		return s.circuit.GetCommonLabelsSize()
	case step == StepOutput && sender == evaluatorGroup:
		return s.circuit.GetOutputSize()
	}
	return 0
}
