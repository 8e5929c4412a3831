package protocol

import "meridian.example/meridian/ledger"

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
