package ledger

import (
	"fmt"
	"slices"
)

const (
	// ProbabilityOne is the [Admission.Probability] that admits every write.
	ProbabilityOne = 1 << 16
	// RateOne is the [Header.Rate] of one write per member and round.
	RateOne = ProbabilityOne
	// MaxRate is the largest [Header.Rate].
	MaxRate = MaxWriteCount * RateOne
	// MaxStrideShift is the largest [Header.StrideShift].
	MaxStrideShift = 2
)

// Admission limits the load on the table in later rounds.
type Admission struct {
	// Allowance is the number of writes that a member may declare in a round.
	Allowance uint8 `json:"allowance"`
	// Probability, out of ProbabilityOne, is the chance that a ready entry is sent.
	Probability uint32 `json:"probability"`
}

// NewAdmission returns allowance max(1, floor(r)) and probability min(1, r) for
// r = rate / RateOne.
func NewAdmission(rate uint32) Admission {
	return Admission{Allowance: uint8(max(1, rate/RateOne)), Probability: min(rate, ProbabilityOne)}
}

// TableState is the outcome of a round's table.
type TableState uint8

// The states of a table.
const (
	TableDecoded    TableState = iota
	TableOverflowed            // members declared more writes than it has attempts, so it was not opened
	TableDamaged               // too many cells stayed undecoded, or it decoded to too many attempts
	TableShort                 // it decoded to too few attempts
	TableAbsent                // the block only saves a change, or closes a void round
	TableMuted                 // at most half of the roster could write, which would hide no author, so it has only decoys
)

// IsClosing reports whether the block only proves that its round is void, so that authors can retry in the next one.
func (h Header) IsClosing() bool { return h.Table == TableAbsent && !h.HasChange() }

var tableStateNames = []string{"decoded", "overflowed", "damaged", "short", "absent", "muted"}

// String returns the state's name in JSON documents.
func (s TableState) String() string {
	if s > TableMuted {
		return fmt.Sprintf("TableState(%d)", uint8(s))
	}
	return tableStateNames[s]
}

// MarshalText implements [encoding.TextMarshaler].
func (s TableState) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (s *TableState) UnmarshalText(text []byte) error {
	index := slices.Index(tableStateNames, string(text))
	if index < 0 {
		return fmt.Errorf("table is %.64q, expected one of %q", text, tableStateNames)
	}
	*s = TableState(index)
	return nil
}
