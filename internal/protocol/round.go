package protocol

import (
	"meridian.example/meridian/internal/crypto/count"
	"meridian.example/meridian/internal/protocol/padding"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/ledger"
)

// Verdict tells a worker which submissions of its audit list were accepted.
type Verdict struct {
	_     struct{} `cbor:",toarray"`
	Round uint64
	// ListSignature identifies the list. A worker that restarts, or whose clock steps
	// back, can sign a second list for one round.
	ListSignature ledger.Signature
	// IsVoid is true if too few submissions or decoys were accepted. The worker then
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

// PaddingStep is a secret message from one aggregator to another.
type PaddingStep struct {
	_                     struct{} `cbor:",toarray"`
	Round                 uint64
	ConfigurationSequence uint64
	Committee             Committee
	Message               padding.Message
}

// Selection tells a worker which keys of its members' decoys to add to its table.
type Selection struct {
	_            struct{} `cbor:",toarray"`
	Round        uint64
	AcceptedHash ledger.Hash
	// IsVoid is true after an overflow or a failed check. The worker then erases its table.
	IsVoid bool
	Terms  []submission.DecoyTerm
}

// WorkerTable is the XOR of a worker's accepted shares and selected decoy keys.
type WorkerTable struct {
	_            struct{} `cbor:",toarray"`
	Round        uint64
	AcceptedHash ledger.Hash
	Cells        []byte
}

// SumCommitment binds a group to its sum before it sees those of the others.
type SumCommitment struct {
	_     struct{} `cbor:",toarray"`
	Round uint64
	// Transcript is the padding session's, which covers the committee and the accepted set.
	Transcript ledger.Hash
	Hash       ledger.Hash
}

// GroupSum is the XOR of a group's worker tables. It opens a SumCommitment.
type GroupSum struct {
	_          struct{} `cbor:",toarray"`
	Round      uint64
	Transcript ledger.Hash
	Salt       [32]byte
	Cells      []byte
}

// ComputeCommitment returns the commitment of group to s.
func (s *GroupSum) ComputeCommitment(group uint8) SumCommitment {
	hash := ledger.ComputeHash("group-sum", s.Transcript[:], []byte{group}, s.Salt[:], s.Cells)
	return SumCommitment{Round: s.Round, Transcript: s.Transcript, Hash: hash}
}
