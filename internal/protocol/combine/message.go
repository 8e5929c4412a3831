package combine

import (
	"fmt"

	"meridian.example/meridian/internal/crypto/count"
	"meridian.example/meridian/internal/crypto/decoy"
)

// Step identifies a message within a session. A group sends each step at most once to each other group.
type Step uint8

// The package comment describes the steps.
const (
	StepHello Step = iota
	StepSetup
	StepOpening
	StepLabels
	StepOutput
	StepCommitment
	StepSum
	// StepDecoys + i is step i of package decoy. Those come between StepHello and StepSetup.
	StepDecoys
)

// String returns the name of the step.
func (s Step) String() string {
	if s >= StepDecoys {
		return fmt.Sprintf("decoy step %d", uint8(s-StepDecoys))
	}
	return [StepDecoys]string{"hello", "setup", "opening", "labels", "output", "commitment", "sum"}[s]
}

// Message is one step from one aggregator to another. Body is a secret of those two: it needs a
// confidential, authenticated connection, and is never stored.
type Message struct {
	_    struct{} `cbor:",toarray"`
	Step Step
	// Context is the hash of all that the groups must agree on before Step.
	Context [32]byte
	Body    []byte
}

// Format implements fmt.Formatter. Every verb omits the body.
func (m Message) Format(state fmt.State, _ rune) {
	_, _ = fmt.Fprintf(state, "combine %s of %d bytes", m.Step, len(m.Body))
}

// Outgoing is a message for the aggregator of Group.
type Outgoing struct {
	Group   uint8
	Message *Message
}

func (p *Plan) countSteps() int { return int(StepDecoys) + p.decoys.GetStepCount() }

// GetBodySize returns the only valid size of step from sender to recipient, or 0 if there is no
// such message. A session holds at most one body of each.
func (p *Plan) GetBodySize(step Step, sender, recipient uint8) int {
	switch {
	case sender >= groupCount || recipient >= groupCount || sender == recipient:
		return 0
	case step >= StepDecoys && sender == listPeers(recipient)[decoy.Next]:
		return p.decoys.GetMessageSize(int(step-StepDecoys), decoy.Next)
	case step >= StepDecoys:
		return p.decoys.GetMessageSize(int(step-StepDecoys), decoy.Previous)
	case step == StepHello:
		return hashSize + secretSize
	case step == StepSetup && recipient != evaluatorGroup:
		return count.MaskCommitmentSize
	case step == StepSetup && sender == tablesGroup:
		return count.MaskCommitmentSize + p.circuit.GetPairLabelsSize() + p.circuit.GetTablesSize()
	case step == StepSetup:
		return count.MaskCommitmentSize + p.circuit.GetPairLabelsSize() + hashSize
	case step == StepOpening:
		return count.ShareSize
	case step == StepLabels && recipient == evaluatorGroup:
		return p.circuit.GetCommonLabelsSize()
	case step == StepOutput && sender == evaluatorGroup:
		return p.circuit.GetOutputSize()
	case step == StepCommitment:
		return hashSize
	case step == StepSum:
		return secretSize + p.geometry.GetTableSize()
	}
	return 0
}
