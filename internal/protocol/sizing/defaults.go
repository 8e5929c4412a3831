package sizing

import (
	"slices"

	"meridian.example/meridian/internal/protocol/margin"
	"meridian.example/meridian/ledger"
)

const minDefaultCellCount = 128

// WithDefaultTable returns p with the table of a production ledger whose operators declare no load. The
// smaller tables of [ledger.Parameters.WithRosterSize] overflow from three lists, and so show who writes.
func WithDefaultTable(p ledger.Parameters, memberCount int) ledger.Parameters {
	p = p.WithRosterSize(memberCount)
	p.CellCount, p.RoundCapacity = max(p.CellCount, minDefaultCellCount), max(p.RoundCapacity, margin.SmallRosterCapacity)
	return p
}

// HasDefaultTable reports whether p has no declared load, and the table that any release has given memberCount members.
func HasDefaultTable(p ledger.Parameters, memberCount int) bool {
	table, scaled := [3]int{p.ProjectionCount, p.CellCount, p.RoundCapacity}, p.WithRosterSize(memberCount)
	formerTables := [][3]int{{2, 181, 80}}
	if scaled.RoundCapacity == ledger.DefaultParameters().RoundCapacity {
		formerTables = append(formerTables, [3]int{3, 128, 160}, [3]int{3, 128, 170})
	}
	return p.PeakRate == 0 && (p == scaled || p == WithDefaultTable(p, memberCount) || slices.Contains(formerTables, table))
}
