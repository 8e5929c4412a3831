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
	Route    TableRoute
}

// MaskKey is the AES-256 key of a keystream that hides a worker's table from the other workers.
type MaskKey [32]byte

// TableRoute tells a worker where to send its table. The zero value means whole and unmasked, to the aggregator.
type TableRoute struct {
	_ struct{} `cbor:",toarray"`
	// Reducers has, for each slice of the table, the index of the server that sums it.
	Reducers []uint8
	// ContributorCount is the number of workers that send a table.
	ContributorCount uint8
	MaskKey          MaskKey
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

// WorkerTable is one slice of the XOR of the accepted shares of Contributors. It stays in its group.
type WorkerTable struct {
	_     struct{} `cbor:",toarray"`
	Round uint64
	// ConfigurationSequence is that of the server indices.
	ConfigurationSequence uint64
	AcceptedHash          ledger.Hash
	// Aggregator is the index of the replica that sent the verdicts. Any other recipient is a reducer.
	Aggregator, SliceIndex uint8
	Contributors           []uint8
	// ContributorCount is that of the TableRoute.
	ContributorCount uint8
	Cells            []byte
}

// TableRequest asks a worker to send slices of its table directly to the aggregator.
type TableRequest struct {
	_            struct{} `cbor:",toarray"`
	Round        uint64
	AcceptedHash ledger.Hash
	SliceIndices []uint8
}
