package admission

import (
	"math/bits"
	"slices"
	"time"

	"meridian.example/meridian/ledger"
)

// timelyLead is the Request.LeadRounds of a round without a delay.
const timelyLead = 2

// Request is the pace that a worker or a group asks for in one round.
type Request struct {
	_   struct{} `cbor:",toarray"`
	Gap ledger.Gap
	// LeadRounds is the distance from that round to the first one for which members can prepare
	// after they have its header.
	LeadRounds uint8
}

// ComputeMedian returns the lower median of each field. Of the three groups' requests, one can
// therefore neither raise nor lower the result beyond the other two.
func ComputeMedian(requests []Request) Request {
	if len(requests) == 0 {
		return Request{}
	}
	gaps, leads := make([]ledger.Gap, len(requests)), make([]uint8, len(requests))
	for index, request := range requests {
		gaps[index], leads[index] = request.Gap, request.LeadRounds
	}
	slices.Sort(gaps)
	slices.Sort(leads)
	middle := (len(requests) - 1) / 2
	return Request{Gap: min(gaps[middle], ledger.MaxGap), LeadRounds: leads[middle]}
}

// NameRounds sets Gap and NamedRounds of header, which follows s and has its Height and Round.
//
// A round stays named once it is, so the last named round never decreases along the chain. The
// start-up barrier relies on that.
func (s *Schedule) NameRounds(header *ledger.Header, roundDuration time.Duration, request Request) {
	previous := &s.decisions[0]
	named, lead := previous.namedRounds>>(header.Round-previous.round), uint64(request.LeadRounds)
	if request.Gap == 0 {
		named, lead = fillRounds(named, lead), 0 // members that are not overloaded fall back to every round
	}
	window := GetWindow(roundDuration)
	// A long gap names fewer rounds, so that its end takes effect as soon as that of a short one.
	for count := uint64(bits.OnesCount32(named)); count < window && (count < 2 || uint64(bits.Len32(named)) < 2*window) && bits.Len32(named) < ledger.MaxNamedDistance; count++ {
		// With a fractional gap, the shorter and the longer distance alternate.
		distance := (2 + uint64(request.Gap) + (header.Height+count)%2) / 2
		// A late header also leaves the time in which the rounds before the new one are worked off.
		drainedOffset := max(lead, timelyLead) - timelyLead + count*(2+uint64(request.Gap))/2
		named |= 1 << (min(max(uint64(bits.Len32(named))+distance, lead, drainedOffset), ledger.MaxNamedDistance) - 1)
	}
	header.Gap, header.NamedRounds = request.Gap, named
}

// fillRounds names every round between the first named one at lead or later, and the last. Members
// send the early parts of a round only after the previous one, so none has committed to a later round.
func fillRounds(named uint32, lead uint64) uint32 {
	skippedCount := max(lead, 1) - 1
	reachable := named >> skippedCount << skippedCount
	if reachable == 0 {
		return named
	}
	return named | uint32(1<<bits.Len32(reachable)-uint64(1)<<bits.TrailingZeros32(reachable))
}
