// Package admission keeps the load on the table within what it can decode.
//
// Every block header carries a write allowance and a write probability, which
// replicas derive from the round's table with Schedule.ComputeNext. Members and
// workers look up the values in force with Schedule.Get. The rule uses only
// integers, so every architecture computes the same header. After a pause of the
// ledger, a Drain spreads the members' backlogs. docs/table.md is the specification.
package admission

import "meridian.example/meridian/ledger"

const (
	// Lag is the delay in rounds: the parameters of a block of round b are in
	// force from round b+Lag until those of a later block are.
	Lag = 2
	// HistoryLength is the number of headers that a Schedule retains.
	HistoryLength = 4
)

// record is the part of a header that admission depends on.
type record struct {
	height, round    uint64
	participantCount uint32
	admission        ledger.Admission
}

// Schedule maps rounds to admission parameters. It is an immutable value;
// create it with NewSchedule.
type Schedule struct {
	// initial is in force until the parameters of the first block are.
	initial ledger.Admission
	// records[:recordCount] have consecutive heights, newest first.
	records     [HistoryLength]record
	recordCount int
}

// NewSchedule returns a schedule without headers.
func NewSchedule(p ledger.Parameters) Schedule {
	return Schedule{initial: getUnthrottled(p)}
}

func getUnthrottled(p ledger.Parameters) ledger.Admission {
	return ledger.Admission{Allowance: uint8(p.WriteCount), Probability: ledger.ProbabilityOne}
}

// Append returns s extended by the certified header h. If h does not directly
// follow the last appended header, the result retains only h.
func (s Schedule) Append(h *ledger.Header) Schedule {
	next := Schedule{initial: s.initial, recordCount: 1}
	next.records[0] = record{height: h.Height, round: h.Round, participantCount: h.ParticipantCount, admission: h.Admission}
	if h.Height == s.records[0].height+1 {
		next.recordCount += copy(next.records[1:], s.records[:s.recordCount])
	}
	return next
}

// Get returns the parameters in force in round according to the appended
// headers. isKnown is false if a header that s lacks, newer or older, could
// decide them. A member then declares one write, which every allowance permits.
func (s Schedule) Get(round uint64) (a ledger.Admission, isKnown bool) {
	if s.recordCount == 0 {
		return s.initial, round <= Lag
	}
	if deciding, isFound := s.findDecidingRecord(round); isFound {
		return deciding.admission, !s.isStale(round)
	}
	if oldest := s.records[s.recordCount-1]; oldest.height > 1 {
		return oldest.admission, false
	}
	return s.initial, true
}

// findDecidingRecord returns the newest record that is in force in round.
func (s Schedule) findDecidingRecord(round uint64) (deciding record, isFound bool) {
	for _, candidate := range s.records[:s.recordCount] {
		if round >= Lag && candidate.round <= round-Lag {
			return candidate, true
		}
	}
	return record{}, false
}

// isStale reports whether a block after the newest record could be in force in round.
func (s Schedule) isStale(round uint64) bool {
	return round > Lag && s.records[0].round < round-Lag
}
