// Package version1 completes a height that replicas began before they were upgraded from
// header version 1. Some of them may have signed its block, so all must derive the same
// bytes as the earlier release did. Nothing here may change.
package version1

import "meridian.example/meridian/ledger"

// Candidate is the format of a candidate in a stored lock or decision of that release.
type Candidate struct {
	_                struct{} `cbor:",toarray"`
	Round            uint64
	ParticipantCount uint32
	Load             Load
	Aggregators      [ledger.GroupCount]uint8
	Workers          [ledger.GroupCount][]uint8
	Ciphertexts      [][]byte
}
