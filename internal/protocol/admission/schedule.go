// Package admission keeps the number of real attempts within a table's fixed count,
// without anybody knowing that number.
//
// Every block header carries a write rate and a stride. Replicas derive them with
// Schedule.ComputeRate and Schedule.ComputeStrideShift, and members and workers look up the
// limits in force with Schedule.GetLimits. docs/protocol.md is the specification.
package admission

import "meridian.example/meridian/ledger"

const (
	// Lag is the number of used rounds from a block until its limits are in force.
	// Members build the early part of a share during the round before its own.
	Lag = 3
	// HistoryLength is the number of headers that a Schedule retains.
	HistoryLength = 8
)

// Limits are the public rules for one round.
type Limits struct {
	// Rate is the number of writes per member, in units of 1/ledger.ProbabilityOne.
	Rate uint32
	// StrideShift is the base-2 logarithm of the distance between two used rounds.
	StrideShift uint8
}

// GetAdmission returns the allowance and the probability that follow from the rate.
func (l Limits) GetAdmission() ledger.Admission { return ledger.NewAdmission(l.Rate) }

// IsUsed reports whether members submit in round. The rounds of a longer stride are
// among those of a shorter one, so members that disagree still meet.
func (l Limits) IsUsed(round uint64) bool { return round%(1<<l.StrideShift) == 0 }

// decision is the part of a header that admission depends on.
type decision struct {
	Limits
	height, round uint64
	// firstRound is the round from which Limits are in force.
	firstRound uint64
}

// Schedule maps rounds to their limits. It is an immutable value; create it with NewSchedule.
type Schedule struct {
	// initial is in force until the limits of the first block are.
	initial Limits
	// decisions[:count] have consecutive heights, newest first.
	decisions [HistoryLength]decision
	count     int
}

// NewSchedule returns a schedule without headers.
func NewSchedule(p ledger.Parameters) Schedule {
	return Schedule{initial: Limits{Rate: getMaxRate(p)}}
}

// Append returns s extended by the certified header h. If h does not directly
// follow the last appended header, the result retains only h.
func (s Schedule) Append(h *ledger.Header) Schedule {
	next, firstRound := Schedule{initial: s.initial, count: 1}, h.Round+Lag<<h.StrideShift
	if previous := s.decisions[0]; h.Height == previous.height+1 {
		next.count += copy(next.decisions[1:], s.decisions[:s.count])
		// The previous stride sets the lag, so that a node knows the lag of a block that it lacks.
		firstRound = max(previous.firstRound+1, h.Round+Lag<<previous.StrideShift)
	}
	next.decisions[0] = decision{Limits{h.GetRate(), h.StrideShift}, h.Height, h.Round, firstRound}
	return next
}

// GetLimits returns the limits in force in round according to the appended headers.
// isKnown is false if a header that s lacks, newer or older, could decide them. A
// member then declares one write, which every allowance permits.
func (s *Schedule) GetLimits(round uint64) (limits Limits, isKnown bool) {
	newest := s.decisions[0]
	isCurrent := round <= newest.round+Lag<<newest.StrideShift
	for _, d := range s.decisions[:s.count] {
		if d.firstRound <= round {
			return d.Limits, isCurrent
		}
	}
	if s.count > 0 && s.decisions[s.count-1].height > 1 {
		return s.decisions[s.count-1].Limits, false
	}
	return s.initial, isCurrent
}
