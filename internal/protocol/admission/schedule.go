// Package admission decides which rounds are used, and keeps the number of real attempts within a
// table's fixed count without anybody knowing that number.
//
// Every block header carries a write rate and names the next used rounds. Each worker derives a request from
// the delay of blocks with Schedule.ComputeRequest. Replicas derive the header from the median request with
// Schedule.NameRounds and Schedule.ComputeRate. All nodes look rounds up in a Schedule.
// docs/protocol.md is the specification.
package admission

import (
	"math/bits"
	"time"

	"meridian.example/meridian/ledger"
)

const (
	// Lag is the least number of rounds from a block until its rate is in force.
	// Members build the early part of a share during the round before its own.
	Lag = 3
	// HistoryLength is the number of headers whose named rounds and gap a Schedule retains.
	HistoryLength = 8
	// RateHistoryLength is the number of headers whose rate a Schedule retains. A rate is in force at
	// most ledger.MaxNamedDistance rounds after its block, so these decide every round from the latest block's on.
	RateHistoryLength = ledger.MaxNamedDistance + 1
	// releasedNamedRounds covers the longest attempt window that a header of version 1 or 2 can have opened.
	releasedNamedRounds = 1<<20 - 1
)

// GetWindow returns the least number of rounds that a header names: three, or two seconds of rounds.
func GetWindow(roundDuration time.Duration) uint64 {
	return uint64(max(Lag, 2*time.Second/roundDuration))
}

// GetNamedRounds returns h.NamedRounds, or the equivalent for a header of an earlier version.
func GetNamedRounds(h *ledger.Header) uint32 {
	if h.GetVersion() < 3 {
		return releasedNamedRounds
	}
	return h.NamedRounds
}

// decision is the part of a header that selects the used rounds.
type decision struct {
	height, round uint64
	namedRounds   uint32
	gap           ledger.Gap
}

// scheduledRate is the rate of a header, which is in force from firstRound.
type scheduledRate struct {
	firstRound uint64
	rate       uint32
}

// getLastRound returns the last round that d names, or its own.
func (d *decision) getLastRound() uint64 { return d.round + uint64(bits.Len32(d.namedRounds)) }

// getMeanGap returns the gap of d, or the mean distance between its named rounds, rounded up, if it has none.
func (d *decision) getMeanGap() ledger.Gap {
	count := bits.OnesCount32(d.namedRounds)
	if d.gap > 0 || count == 0 {
		return d.gap
	}
	return min(ledger.Gap((2*(bits.Len32(d.namedRounds)-count)+count-1)/count), ledger.MaxGap)
}

// GetMeanGap is Schedule.GetGap for the header h.
func GetMeanGap(h *ledger.Header) ledger.Gap {
	return (&decision{namedRounds: h.NamedRounds, gap: h.Gap}).getMeanGap()
}

// getLastKnownRound returns the last round whose rate no later header can change.
func (d *decision) getLastKnownRound() uint64 { return max(d.getLastRound(), d.round+Lag) }

// Schedule holds the used rounds and their rates. It is an immutable value; create it with NewSchedule.
type Schedule struct {
	// initialRate is in force until the rate of the first block is.
	initialRate uint32
	// decisions[:count] have consecutive heights, newest first.
	decisions     [HistoryLength]decision
	count         int
	fallbackShift uint8
	hasShortWindow bool
	// rates[:rateCount] have consecutive heights, and begin at that of decisions[0].
	rates     [RateHistoryLength]scheduledRate
	rateCount int
}

// NewSchedule returns a schedule without headers, in which every round is used.
func NewSchedule(p ledger.Parameters) Schedule { return Schedule{initialRate: getMaxRate(p)} }

// Append returns s extended by the certified header h. If h does not directly
// follow the last appended header, the result retains only h.
func (s Schedule) Append(h *ledger.Header) Schedule {
	next := Schedule{initialRate: s.initialRate, count: 1, rateCount: 1, fallbackShift: s.fallbackShift}
	added := decision{height: h.Height, round: h.Round, namedRounds: GetNamedRounds(h), gap: h.Gap}
	firstRound := added.getLastKnownRound()
	if previous := &s.decisions[0]; h.Height == previous.height+1 {
		next.count += copy(next.decisions[1:], s.decisions[:s.count])
		next.rateCount += copy(next.rates[1:], s.rates[:s.rateCount])
		firstRound = max(previous.getLastKnownRound()+1, h.Round+Lag)
	}
	next.decisions[0], next.rates[0] = added, scheduledRate{firstRound, h.GetRate()}
	return next
}

// GetRate returns the writes per member in round, in units of 1/ledger.RateOne, according to the
// appended headers. isKnown is false if a header that s lacks, newer or older, could decide the
// rate. A member then declares one write, which every allowance permits.
func (s *Schedule) GetRate(round uint64) (rate uint32, isKnown bool) {
	isCurrent := round <= s.decisions[0].getLastKnownRound()
	for _, scheduled := range s.rates[:s.rateCount] {
		if scheduled.firstRound <= round {
			return scheduled.rate, isCurrent
		}
	}
	if s.decisions[0].height > uint64(s.rateCount) {
		return s.rates[s.rateCount-1].rate, false
	}
	return s.initialRate, isCurrent
}

// GetEnforcedRate is GetRate for a worker. After a restart it lacks older headers, which may still permit more.
func (s *Schedule) GetEnforcedRate(round uint64) uint32 {
	if s.decisions[0].height > uint64(s.rateCount) && round <= s.rates[s.rateCount-1].firstRound {
		return s.initialRate
	}
	rate, _ := s.GetRate(round)
	return rate
}
