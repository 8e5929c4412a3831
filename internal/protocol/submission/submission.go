// Package submission builds and collects what a member sends in one round: its
// write, its decoys and its count. It reads no clock and does no I/O. docs/dpf.md
// is the specification.
//
// A member calls [Prepare] a round ahead and sends the early parts, then calls
// [Prepared.Finish] and sends the late parts. A worker passes the parts that it
// receives to the round's [Collection].
package submission

import (
	"meridian.example/meridian/internal/crypto/count"
	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/crypto/table"
	"meridian.example/meridian/ledger"
)

// Round identifies a round and the validated configuration in force in it.
type Round struct {
	LedgerID      ledger.Hash
	Configuration *ledger.Configuration
	Number        uint64
}

// GetTableContext returns the context of the round's table.
func (r Round) GetTableContext() table.Context {
	return table.Context{Geometry: r.GetGeometry(), LedgerID: r.LedgerID, Round: r.Number}
}

// GetGeometry returns the dimensions of the round's table.
func (r Round) GetGeometry() dpf.Geometry {
	return table.NewGeometry(r.Configuration.Parameters)
}

// GetShareContext returns the context of member's shares in the round.
func (r Round) GetShareContext(member uint32) dpf.Context {
	return dpf.Context{LedgerID: r.LedgerID, ConfigurationHash: r.Configuration.Hash(), Round: r.Number, Member: member}
}

// GetEarlySize returns the size in bytes of an early part with decoyCount decoys.
func GetEarlySize(p ledger.Parameters, decoyCount int) int {
	return table.NewGeometry(p).GetEarlySize(decoyCount)
}

// GetLateSize returns the size in bytes of a late part: the late part of the write,
// the count proof, and one group's count share.
func GetLateSize(p ledger.Parameters) int {
	return table.NewGeometry(p).GetLateSize() + count.ProofSize + count.ShareSize
}

// splitLatePart locates the fields of a late part that has the correct size.
func splitLatePart(part []byte) (write []byte, proof *count.Proof, share *count.Share) {
	shareOffset := len(part) - count.ShareSize
	proofOffset := shareOffset - count.ProofSize
	return part[:proofOffset], (*count.Proof)(part[proofOffset:]), (*count.Share)(part[shareOffset:])
}
