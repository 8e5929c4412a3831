// Package submission builds and collects what a member sends in one round: its
// write and its count. It reads no clock and does no I/O. docs/dpf.md
// is the specification.
//
// A member calls [Prepare] a round ahead and sends the early parts, then calls
// [Prepared.Finish] and sends the late parts. A worker passes the parts that it
// receives to the round's [Collection].
package submission

import (
	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/crypto/cell"
	"meridian.example/meridian/internal/crypto/count"
	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/ledger"
)

// Round identifies a round and the validated configuration in force in it.
type Round struct {
	LedgerID      ledger.Hash
	Configuration *ledger.Configuration
	Number        uint64
}

// GetID returns what attempts, cells and session keys are bound to.
func (r Round) GetID() attempt.Round {
	return attempt.Round{LedgerID: r.LedgerID, ConfigurationHash: r.Configuration.Hash(), Number: r.Number}
}

// GetFormat returns the format of the round's cells.
func (r Round) GetFormat() *cell.Format {
	return must.Get(cell.NewFormat(GetCellGeometry(r.Configuration.Parameters), r.GetID()))
}

// GetGeometry returns the dimensions of the round's shares.
func (r Round) GetGeometry() dpf.Geometry { return getShareGeometry(r.Configuration.Parameters) }

// GetCellGeometry returns the table of p.
func GetCellGeometry(p ledger.Parameters) cell.Geometry {
	return cell.Geometry{ProjectionCount: p.ProjectionCount, CellCount: p.GetTableCellCount()}
}

func getShareGeometry(p ledger.Parameters) dpf.Geometry {
	return dpf.Geometry{ProjectionCount: p.ProjectionCount, CellCount: GetCellGeometry(p).CellCount, PointCount: p.WriteCount}
}

// ConvertSlot returns the cell indices that slot names in g, in constant time.
func ConvertSlot(g cell.Geometry, slot cell.Slot) (indices dpf.Slot) {
	for projection := range g.ProjectionCount {
		indices[projection] = uint16(g.GetCellIndex(slot, projection))
	}
	return indices
}

// GetShareContext returns the context of member's shares in the round.
func (r Round) GetShareContext(member uint32) dpf.Context {
	return dpf.Context{LedgerID: r.LedgerID, ConfigurationHash: r.Configuration.Hash(), Round: r.Number, Member: member}
}

// GetEarlySize returns the size of an early part in bytes.
func GetEarlySize(p ledger.Parameters) int { return getShareGeometry(p).GetEarlySize() }

// GetLateSize returns the size of a late part in bytes.
func GetLateSize(p ledger.Parameters) int { return getShareGeometry(p).GetLateSize() + trailerSize }

// trailerSize is the size of the fields of a latePart after its write.
const trailerSize = len(attempt.Digest{}) + count.ProofSize + count.ShareSize

// latePart holds the fields of a late part, in order, as pointers into its encoding.
type latePart struct {
	write []byte
	// keys identifies the session keys under which the member has encrypted.
	keys  *attempt.Digest
	proof *count.Proof
	// share is the only field that differs between the groups.
	share *count.Share
}

// splitLatePart takes a late part of the correct size.
func splitLatePart(part []byte) latePart {
	write, trailer := part[:len(part)-trailerSize], part[len(part)-trailerSize:]
	return latePart{write, (*attempt.Digest)(trailer), (*count.Proof)(trailer[len(attempt.Digest{}):]), (*count.Share)(trailer[trailerSize-count.ShareSize:])}
}
