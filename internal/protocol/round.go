package protocol

import (
	"meridian.example/meridian/internal/crypto/count"
	"meridian.example/meridian/internal/protocol/combine"
	"meridian.example/meridian/ledger"
)

// Verdict tells a worker which submissions of its audit list were accepted.
type Verdict struct {
	_     struct{} `cbor:",toarray"`
	Round uint64
	// ListSignature identifies the list. A worker that restarts, or whose clock steps
	// back, can sign a second list for one round.
	ListSignature ledger.Signature
	// IsVoid is true if too few submissions were accepted. The worker then
	// erases its shares.
	IsVoid       bool
	AcceptedHash ledger.Hash
	// Outcomes has one Outcome for each item of the list.
	Outcomes []byte
}

// CountSum is the sum of a worker's accepted count shares. It stays in its group.
type CountSum struct {
	_     struct{} `cbor:",toarray"`
	Round uint64
	// AcceptedHash identifies the accepted set of the round.
	AcceptedHash ledger.Hash
	Sum          count.Sum
}

// Committee has the replica index of each group's aggregator.
type Committee = [ledger.GroupCount]uint8

// SessionStep is a secret message from one aggregator to another.
type SessionStep struct {
	_                     struct{} `cbor:",toarray"`
	Round                 uint64
	ConfigurationSequence uint64
	Committee             Committee
	Message               combine.Message
}

// WorkerTable is the XOR of a worker's accepted shares.
type WorkerTable struct {
	_            struct{} `cbor:",toarray"`
	Round        uint64
	AcceptedHash ledger.Hash
	Cells        []byte
}
