package bench

import (
	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/ledger"
)

// roundHistory tells the rounds that the ledger skipped on purpose from void ones.
type roundHistory struct {
	schedule  admission.Schedule
	lastRound uint64 // of the latest header, or 0
}

func newRoundHistory(genesis *ledger.Genesis) *roundHistory {
	return &roundHistory{schedule: admission.NewSchedule(genesis.Configuration.Parameters)}
}

// addHeader takes the next certified header, and returns the unused rounds since the previous one.
func (h *roundHistory) addHeader(header *ledger.Header) (skippedRounds []uint64) {
	for round := h.lastRound + 1; h.lastRound > 0 && round < header.Round; round++ {
		if !h.schedule.IsUsed(round) {
			skippedRounds = append(skippedRounds, round)
		}
	}
	h.schedule, h.lastRound = h.schedule.Append(header), header.Round
	return skippedRounds
}
