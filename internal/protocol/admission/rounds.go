package admission

import (
	"time"

	"meridian.example/meridian/ledger"
)

// IsUsed reports whether members submit in round. A round that is not used is neither void nor missed.
func (s *Schedule) IsUsed(round uint64) bool {
	limits, _ := s.GetLimits(round)
	return limits.IsUsed(round)
}

// FindNextRound returns the first used round after round.
func (s *Schedule) FindNextRound(round uint64) uint64 {
	for round++; !s.IsUsed(round); round++ {
	}
	return round
}

// FindPreviousRound returns the last used round before round, or 0.
func (s *Schedule) FindPreviousRound(round uint64) uint64 {
	for round = max(round, 1) - 1; round > 0 && !s.IsUsed(round); round-- {
	}
	return round
}

// GetInterval returns the time from the start of round to that of the next used round. Timeouts
// that count rounds scale with it.
func (s *Schedule) GetInterval(p ledger.Parameters, round uint64) time.Duration {
	return time.Duration(s.FindNextRound(round)-round) * p.RoundDuration
}

// GetReportDeadline returns the time from the start of round, a used one, until workers report
// on it without a block.
func (s *Schedule) GetReportDeadline(p ledger.Parameters, round uint64) time.Duration {
	return s.GetInterval(p, round) - p.RoundDuration*15/100
}

// GetGap returns the mean distance between used rounds that the latest header demands. It
// exceeds 1 only while the ledger lacks capacity.
func (s *Schedule) GetGap() float64 { return float64(int(1) << s.decisions[0].StrideShift) }
