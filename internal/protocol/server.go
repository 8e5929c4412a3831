package protocol

import (
	"time"

	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/internal/protocol/consensus"
	"meridian.example/meridian/ledger"
)

// Message is one message between servers. Exactly one field is set. The fields
// from AuditList to Height are in the order in which a round uses them.
type Message struct {
	Heartbeat       *Heartbeat               `cbor:"1,keyasint,omitzero"`
	AuditList       *AuditList               `cbor:"2,keyasint,omitzero"`
	AuditBundle     *AuditBundle             `cbor:"3,keyasint,omitzero"`
	Verdict         *Verdict                 `cbor:"4,keyasint,omitzero"`
	WorkerTable     *Table                   `cbor:"5,keyasint,omitzero"`
	GroupSum        *Table                   `cbor:"6,keyasint,omitzero"`
	Endorsement     *Endorsement             `cbor:"7,keyasint,omitzero"`
	Height          *HeightMessage           `cbor:"8,keyasint,omitzero"`
	RecoveryRequest *RecoveryRequest         `cbor:"9,keyasint,omitzero"`
	RecoveryReply   *consensus.RecoveryReply `cbor:"10,keyasint,omitzero"`
	Change          *ledger.Change           `cbor:"11,keyasint,omitzero"`
	// Block is a certified block for a stand-alone worker.
	Block *ledger.Block `cbor:"12,keyasint,omitzero"`
	// Batch and BatchKeys go from a replica to the workers that it supplies.
	Batch     *Batch     `cbor:"13,keyasint,omitzero"`
	BatchKeys *BatchKeys `cbor:"14,keyasint,omitzero"`
}

// SendFunc queues message for each of the recipients, which may include the
// sender. Delivery is not guaranteed and never happens during the call.
type SendFunc func(message *Message, recipients ...ledger.ServerID)

// Timestamp is a reading of one process's monotonic clock.
type Timestamp struct {
	_ struct{} `cbor:",toarray"`
	// Incarnation is random for each process start.
	Incarnation uint64
	Time        time.Duration
}

// Heartbeat drives failure detection, aggregator election and clock agreement.
type Heartbeat struct {
	_    struct{} `cbor:",toarray"`
	Sent Timestamp
	// Echo is the Sent field of the recipient's latest heartbeat, which arrived
	// EchoDelay before this one left.
	Echo      Timestamp
	EchoDelay time.Duration
	// LedgerTime is the sender's ledger time in Unix nanoseconds.
	LedgerTime int64
	Status     ServerStatus
}

// ServerStatus is what a server reports about itself in heartbeats.
type ServerStatus struct {
	_      struct{} `cbor:",toarray"`
	Height uint64
	// DecidedHeight is the highest height whose block the sender, a replica, may have signed.
	DecidedHeight uint64
	// IsReady is true if the server has finished start-up and reaches enough
	// replicas to take part in rounds.
	IsReady bool
	// TrustedReplicas has bit i set if the sender, a replica, accepts replica i
	// of its group as the aggregator.
	TrustedReplicas uint8
}

// Verdict tells a worker which submissions of its audit list were accepted.
type Verdict struct {
	_     struct{} `cbor:",toarray"`
	Round uint64
	// ListSignature identifies the list. A worker that restarts, or whose clock steps
	// back, can sign a second list for one round.
	ListSignature ledger.Signature
	// IsVoid is true if too few submissions were accepted. The worker then
	// erases its table instead of handing it over.
	IsVoid       bool
	AcceptedHash ledger.Hash
	// Outcomes has one Outcome for each item of the list.
	Outcomes []byte
}

// Table is the XOR of the accepted shares of one worker or one group.
type Table struct {
	_     struct{} `cbor:",toarray"`
	Round uint64
	// AcceptedHash identifies the accepted set of the round.
	AcceptedHash ledger.Hash
	Cells        []byte
}

// Candidate is the result of one round before ordering and decryption.
type Candidate struct {
	_                struct{} `cbor:",toarray"`
	Round            uint64
	ParticipantCount uint32
	Load             admission.Load
	// Aggregators and Workers are the indices, per group, of the aggregator and
	// of the workers whose lists it included. They let a group check its own
	// aggregator against what the other two groups signed.
	Aggregators [ledger.GroupCount]uint8
	Workers     [ledger.GroupCount][]uint8
	Ciphertexts [][]byte
}

// IsSaturated reports whether the round's table had no empty cell, which is what
// a corrupted sum looks like.
func (c *Candidate) IsSaturated() bool { return c.Load.EmptyCellCount == 0 }

// ComputeCandidateHash returns the digest that aggregators sign for an encoded
// Candidate.
func ComputeCandidateHash(ledgerID ledger.Hash, configuration *ledger.Configuration, candidate []byte) ledger.Hash {
	configurationHash := configuration.Hash()
	return ledger.ComputeHash("candidate", ledgerID[:], configurationHash[:], candidate)
}

// Endorsement is an aggregator's signature of a candidate.
type Endorsement struct {
	_         struct{} `cbor:",toarray"`
	Round     uint64
	Hash      ledger.Hash
	Signature ledger.Signature
	// Candidate is the encoded Candidate. Only replicas of the aggregator's own
	// group get it.
	Candidate []byte
}

// Proposal is the value that replicas order.
type Proposal struct {
	_         struct{} `cbor:",toarray"`
	Candidate []byte
	// Signatures are those of the candidate's Aggregators.
	Signatures [ledger.GroupCount]ledger.Signature
	Change     *ledger.Change
}

// HeightMessage is a step toward the certified block at Height.
type HeightMessage struct {
	_         struct{} `cbor:",toarray"`
	Height    uint64
	Consensus *consensus.Message
	// Shares are the decryption shares of the sender's group for the decided batch.
	Shares []byte
	// Signature is the sender's signature of the block.
	Signature *ledger.Signature
}

// RecoveryRequest asks a replica for its durable consensus state.
type RecoveryRequest struct {
	_     struct{} `cbor:",toarray"`
	Nonce [16]byte
}
