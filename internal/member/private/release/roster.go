package release

import "meridian.example/meridian/ledger"

// rosterBacklog is the amount of time that other members may hold. It follows a member that loses only the rounds
// that all lose, and those from which a tenth of the usual participants are absent.
type rosterBacklog struct {
	// held is the amount up to the end of lastRound.
	held      Position
	lastRound uint64
	// peakParticipantCount falls by one per block.
	peakParticipantCount uint32
}

// advanceTo adds the arrivals up to round, or removes those after it.
func (b *rosterBacklog) advanceTo(round uint64) {
	b.held, b.lastRound = max(0, b.held+getRoundEnd(round)-getRoundEnd(b.lastRound)), round
}

func (b *rosterBacklog) takeTime(span Position) Position {
	taken := min(b.held, span)
	b.held -= taken
	return taken
}

// checkParticipation reports whether the block of header has the usual participants. Call it once per block.
func (b *rosterBacklog) checkParticipation(header *ledger.Header) bool {
	b.peakParticipantCount = max(b.peakParticipantCount, header.ParticipantCount+1) - 1
	return 10*header.ParticipantCount >= 9*b.peakParticipantCount
}
