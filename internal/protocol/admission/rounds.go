package admission

import (
	"math/bits"
	"time"

	"meridian.example/meridian/ledger"
)

const (
	// MaxFallbackShift bounds the argument of WithFallback.
	MaxFallbackShift = 3
	// FloodShift is a request for MaxFallbackShift and for WithShortWindow.
	FloodShift = MaxFallbackShift + 1
	// fallbackDelay is the number of further rounds before the first fallback round of an overload.
	fallbackDelay = 2
	// expiryRounds is the number of used rounds, and of seconds, for which servers keep a round.
	expiryRounds = 4
)

// GetFallbackShift returns the argument of WithFallback for rounds that are at least distance apart.
func GetFallbackShift(distance uint64) uint8 {
	return min(uint8(bits.Len64(distance-1)), MaxFallbackShift)
}

// WithFallback returns s with the multiples of 1<<shift as its fallback rounds, which are used
// once the named ones have passed. Nodes that disagree on shift meet in those of the higher value.
func (s Schedule) WithFallback(shift uint8) Schedule {
	s.fallbackShift = min(shift, MaxFallbackShift)
	return s
}

// WithShortWindow returns s without the last third of the rounds that a timely latest header names.
func (s Schedule) WithShortWindow() Schedule {
	s.hasShortWindow = true
	return s
}

// IsUsed reports whether members submit in round. A round that is not used is neither void nor missed.
func (s *Schedule) IsUsed(round uint64) bool {
	latest := &s.decisions[0]
	for index := 1; latest.round > round; index++ {
		if index == s.count {
			return true
		}
		latest = &s.decisions[index]
	}
	if lastRound, distance := latest.getLastRound(), uint64(1)<<s.fallbackShift; round > lastRound {
		// In an overload, the headers are more likely late than lost.
		return distance == 1 || round%distance == 0 && round >= lastRound+distance+fallbackDelay
	}
	if s.hasShortWindow && latest == &s.decisions[0] && 3*(round-latest.round) > uint64(bits.Len32(latest.namedRounds))+2 && !s.IsPaced() {
		return false
	}
	return round == latest.round || latest.namedRounds>>(round-latest.round-1)&1 != 0
}

// FindNextRound returns the first used round after round.
func (s *Schedule) FindNextRound(round uint64) uint64 {
	round++
	for !s.IsUsed(round) {
		round++
	}
	return round
}

// FindPreviousRound returns the last used round before round, or 0.
func (s *Schedule) FindPreviousRound(round uint64) uint64 {
	round = max(round, 1) - 1
	for round > 0 && !s.IsUsed(round) {
		round--
	}
	return round
}

// FindEarlierRound returns the round that is count used rounds before round, or 0.
func (s *Schedule) FindEarlierRound(round uint64, count int) uint64 {
	for range count {
		round = s.FindPreviousRound(round)
	}
	return round
}

// GetExpiredRound returns the highest round whose shares, sums and unproposed candidates servers
// have erased at now: four used rounds, and at least four seconds, after its start.
func (s *Schedule) GetExpiredRound(configuration *ledger.Configuration, now time.Time) uint64 {
	return min(s.FindEarlierRound(configuration.RoundAt(now)+1, expiryRounds+1), configuration.RoundAt(now.Add(-expiryRounds*time.Second)))
}

// GetInterval returns the time from the start of round to that of the next used round. Timeouts
// that count rounds scale with it.
func (s *Schedule) GetInterval(p ledger.Parameters, round uint64) time.Duration {
	return time.Duration(s.FindNextRound(round)-round) * p.RoundDuration
}

// GetReportDeadline returns the time from the start of round, a used one, until its block
// is overdue. Workers send their first report on it earlier, as in a ledger that uses every round.
func (s *Schedule) GetReportDeadline(p ledger.Parameters, round uint64) time.Duration {
	return s.GetInterval(p, round) - p.RoundDuration*15/100
}

// GetGap returns the mean distance between the rounds that the latest header names. It exceeds 1 only
// while the ledger lacks capacity.
func (s *Schedule) GetGap() ledger.Gap { return s.decisions[0].getMeanGap() }

// IsPaced reports whether the latest header has a gap, or leaves out a round among those that it names.
func (s *Schedule) IsPaced() bool { return s.GetGap() > 0 }

// IsPaced reports whether a header with these fields leaves out rounds.
func IsPaced(gap ledger.Gap, namedRounds uint32) bool {
	return gap > 0 || namedRounds&(namedRounds+1) != 0
}

// GetLastNamedRound returns the last round that the latest header names.
func (s *Schedule) GetLastNamedRound() uint64 { return s.decisions[0].getLastRound() }

// GetRecentGap returns the highest gap among the headers that may have named the present rounds.
func (s *Schedule) GetRecentGap() (gap ledger.Gap) {
	for _, d := range s.decisions[:Lag] {
		gap = max(gap, d.getMeanGap())
	}
	return gap
}

// countPacedHeaders returns the number of retained headers that leave out rounds.
func (s *Schedule) countPacedHeaders() (count int) {
	for _, d := range s.decisions {
		count += int(min(d.getMeanGap(), 1))
	}
	return count
}

// IsGapLasting reports whether the latest header leaves out rounds, and either half of the retained ones
// do, or it leaves out as many rounds as there are retained headers.
func (s *Schedule) IsGapLasting() bool {
	named := s.decisions[0].namedRounds
	return s.IsPaced() && 2*s.countPacedHeaders() >= HistoryLength || bits.Len32(named)-bits.OnesCount32(named) >= HistoryLength
}
