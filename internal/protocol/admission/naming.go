package admission

import (
	"math/bits"
	"time"

	"meridian.example/meridian/ledger"
)

// NameRounds sets Gap and NamedRounds of header, which follows s and has its Height and Round.
//
// A round stays named once it is, so the last named round never decreases along the chain. The
// start-up barrier relies on that.
func (s *Schedule) NameRounds(header *ledger.Header, roundDuration time.Duration, request Request) {
	previous, window := &s.decisions[0], GetWindow(roundDuration)
	named, lead := previous.namedRounds>>(header.Round-previous.round), uint64(request.LeadRounds)
	if header.Gap = request.Gap; request.Gap == 0 && lead <= window {
		if lead = max(lead, 1); previous.getMeanGap() == 0 || header.Round > previous.getLastRound() {
			lead = min(lead, uint64(bits.Len32(named))+1) // members use the next rounds as fallback rounds
		}
		// The header of the first named round continues where this one ends.
		lastOffset := min(max(window, min(uint64(bits.TrailingZeros32(named))+1, lead)+lead-1), ledger.MaxNamedDistance)
		header.NamedRounds = named | uint32(uint64(1)<<lastOffset-uint64(1)<<(lead-1))
		return
	}
	// A long gap names fewer rounds, so that its end takes effect as soon as that of a short one.
	count := uint64(bits.OnesCount32(named))
	if request.Gap > 0 && previous.getMeanGap() == 0 {
		count = 0
	}
	for ; count < Lag && (count < 2 || request.Gap == 0 || uint64(bits.Len32(named)) < 2*window) && bits.Len32(named) < ledger.MaxNamedDistance; count++ {
		// With a fractional gap, the shorter and the longer distance alternate.
		distance := (2 + uint64(request.Gap) + (header.Height+count)%2) / 2
		named |= 1 << (min(max(uint64(bits.Len32(named))+distance, lead), ledger.MaxNamedDistance) - 1)
	}
	header.NamedRounds = named
}
