package replica

import (
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// Output is the work that one step of a Replica hands to its owner, in the order of the fields.
type Output struct {
	Messages []Envelope
	// WorkerMessages go to the workers that this replica supplies, its own included.
	WorkerMessages []*protocol.Message
	// Decision is a candidate that this replica has seen decided.
	Decision *protocol.Candidate
	// Block is a block that this replica has certified and stored, and Tip is the position after it.
	Block *ledger.Block
	Tip   ledger.Tip
}

// Envelope is a message with its recipients.
type Envelope struct {
	Message    *protocol.Message
	Recipients []ledger.ServerID
}

// TakeOutput takes the next step that the inputs so far allow. After every input, the owner
// calls it until isFound is false. Each output is thus sent before the next step computes or syncs.
func (r *Replica) TakeOutput() (output Output, isFound bool) {
	hasAdvanced := len(r.output.WorkerMessages) > 0 || r.advanceHeight()
	output, r.output = r.output, Output{}
	if r.err != nil {
		return Output{}, false
	}
	return output, hasAdvanced || len(output.Messages)+len(output.WorkerMessages) > 0
}

func (r *Replica) send(message *protocol.Message, recipients ...ledger.ServerID) {
	r.output.Messages = append(r.output.Messages, Envelope{message, recipients})
}

func (r *Replica) sendToWorkers(message *protocol.Message) {
	r.output.WorkerMessages = append(r.output.WorkerMessages, message)
}
