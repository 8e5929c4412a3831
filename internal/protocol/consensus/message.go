package consensus

import "meridian.example/meridian/ledger"

// Message is the sender's complete status in its current view, so a later message
// replaces a lost one. It carries at most one value. Received messages are
// untrusted, but the caller must authenticate their sender. Neither side may
// modify a message after passing it on.
type Message struct {
	Height uint64 `cbor:"1,keyasint"`
	View   uint32 `cbor:"2,keyasint,omitzero"`
	// Timeouts is the timeout quorum of View-1, or empty in view 0.
	Timeouts ledger.Certificate `cbor:"3,keyasint,omitempty"`

	// The proposer's Prevote is also its proposal: it names the proposed value.
	Prevote   *Vote             `cbor:"4,keyasint,omitzero"`
	Precommit *Vote             `cbor:"5,keyasint,omitzero"`
	Timeout   *ledger.Signature `cbor:"6,keyasint,omitzero"`

	// LockRank is 0 without a lock, the lock's view plus 1 with one, and the
	// maximum with a decision.
	LockRank uint64 `cbor:"7,keyasint,omitzero"`
	// HasValue is true if the sender has a candidate, a lock or a decision.
	HasValue bool `cbor:"8,keyasint,omitzero"`
	// HasLostDisk is the sender's State.HasLostDisk.
	HasLostDisk bool `cbor:"9,keyasint,omitzero"`
	// IsResend asks the receiver for any value that the sender lacks.
	IsResend bool `cbor:"10,keyasint,omitzero"`

	// Proposal is a new value of the view's proposer. A re-proposal has Lock instead.
	Proposal *Value    `cbor:"11,keyasint,omitzero"`
	Lock     *Lock     `cbor:"12,keyasint,omitzero"`
	Decision *Decision `cbor:"13,keyasint,omitzero"`
}

// Vote is the sender's prevote or precommit.
type Vote struct {
	_         struct{} `cbor:",toarray"`
	ValueHash ledger.Hash
	Signature ledger.Signature
}

// Envelope is a message with its destination.
type Envelope struct {
	// To is nil for all other replicas.
	To      *ledger.ServerID
	Message *Message
}

// Output is the work that an Instance hands to its caller.
type Output struct {
	// State, if not nil, must be durable before the caller sends Messages or acts
	// on Decision.
	State    *State
	Messages []Envelope
	// Decision is set once per Instance, also if the decision was restored.
	Decision *Decision
}
