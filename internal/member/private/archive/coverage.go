package archive

import (
	"cmp"
	"time"

	"meridian.example/meridian/ledger"
)

// GapKind tells why an archive may lack the records of some blocks.
type GapKind int

// The kinds of gaps. Their values are stored.
const (
	// GapInitial precedes the first block that is known to be scanned.
	GapInitial GapKind = iota
	// GapPruned was pruned between two scans.
	GapPruned
	// GapPartial follows one of those, and may complete records that began there. It shrinks when
	// they turn out to be complete (incomplete.go).
	GapPartial
	// GapKeyless was scanned without the member's key of that time.
	GapKeyless
	// GapOutbox was scanned with an outbox that had lost the submissions of that time. That hides
	// public entries.
	GapOutbox
	// GapOutboxVersion1 is the part of GapOutbox that also hides sealed records, because
	// the first release may have sealed them.
	GapOutboxVersion1
	// GapExpiredPartial is the former part of GapPartial that can no longer shrink.
	GapExpiredPartial
	gapKindCount
)

// Gap is a range of blocks. The zero value is empty.
type Gap struct {
	_                       struct{} `cbor:",toarray"`
	FirstHeight, LastHeight uint64
	// LastRound, unless 0, is at least the round of the block at LastHeight.
	LastRound uint64
}

// Extend makes g the smallest range that also contains other.
func (g *Gap) Extend(other Gap) {
	if other.LastHeight > 0 {
		g.FirstHeight = min(cmp.Or(g.FirstHeight, other.FirstHeight), other.FirstHeight)
		g.LastHeight, g.LastRound = max(g.LastHeight, other.LastHeight), max(g.LastRound, other.LastRound)
	}
}

// GetTimes returns bounds of the ledger times of the blocks. until is zero if it is unknown.
func (g Gap) GetTimes(timeline ledger.Timeline) (since, until time.Time) {
	if g.LastRound > 0 {
		until = timeline.GetTime(g.LastRound)
	}
	return timeline.GetTime(g.FirstHeight), until // A round has at most one block.
}

// Gaps holds the gap of each kind.
type Gaps [gapKindCount]Gap

// Coverage is the durable record of what an archive holds: every record of the member up to
// Height, except in Gaps.
type Coverage struct {
	_ struct{} `cbor:",toarray"`
	// The archive has records from FirstHeight to Height; both are 0 before the scan starts.
	FirstHeight, Height uint64
	Gaps                Gaps
	// Hash is that of the block at Height, or zero if it is unknown.
	Hash ledger.Hash
	// IncompleteBlocks holds the blocks of GapPartial in ascending order, followed by zeros.
	IncompleteBlocks [maxIncompleteBlockCount]incompleteBlock
	// OutboxLossHeight is the first block whose submissions a lost outbox may lack. It is 0 if GapOutbox
	// has no evidence but a copy of the files, or an earlier format version recorded it.
	OutboxLossHeight uint64
}

// GetCoverage returns the coverage of the latest transaction. Only the writing goroutine calls it.
func (a *Archive) GetCoverage() Coverage { return a.state.Coverage }

// ExtendGaps adds gaps, which the next Reset or Update stores. Only the writing goroutine calls it.
func (a *Archive) ExtendGaps(gaps Gaps) {
	for kind, gap := range gaps {
		a.state.Coverage.Gaps[kind].Extend(gap)
	}
}

// SetAdmissionHeight states that no block up to height has a record of the member.
func (a *Archive) SetAdmissionHeight(height uint64) { a.admissionHeight.Store(height) }

// GetGaps returns the parts of the gaps that follow the member's admission. It never blocks.
func (a *Archive) GetGaps() (gaps Gaps) {
	height := a.admissionHeight.Load()
	for kind, gap := range a.current.Load().state.Coverage.Gaps {
		if gap.LastHeight > height {
			gap.FirstHeight = max(gap.FirstHeight, height+1)
			gaps[kind] = gap
		}
	}
	return gaps
}

// GetOutboxLossHeight returns Coverage.OutboxLossHeight, or 0 if no loss is reported. It never blocks.
func (a *Archive) GetOutboxLossHeight() uint64 {
	coverage, admissionHeight := &a.current.Load().state.Coverage, a.admissionHeight.Load()
	if coverage.OutboxLossHeight == 0 || coverage.Gaps[GapOutbox].LastHeight <= admissionHeight {
		return 0
	}
	return max(coverage.OutboxLossHeight, admissionHeight+1)
}
