package admission

import (
	"slices"

	"meridian.example/meridian/ledger"
)

// Load is a candidate's statement on whether the members keep up with the rounds. A stored
// candidate of consensus state version 2 has its header's stride shift in this field.
type Load uint8

// The values of Load.
const (
	LoadNormal Load = ledger.MaxStrideShift + 1 + iota
	LoadExcessive
)

const (
	// maxGapWeight bounds the void rounds that one gap counts for, so that no single pause or
	// failover causes a stride.
	maxGapWeight = 4
	// strideWeight is the weight of the gaps within HistoryLength headers that causes a stride.
	strideWeight = 2 * maxGapWeight
)

// ClassifyLoad returns the load of a round in which most groups found delayedCount of activeCount
// members delayed. A third of the roster, distant or dishonest, cannot slow down the others.
func ClassifyLoad(delayedCount, activeCount int) Load {
	if 3*delayedCount > activeCount {
		return LoadExcessive
	}
	return LoadNormal
}

// ComputeStrideShift returns the stride shift for the header that follows s. Cover traffic cannot
// be shed, so an overloaded ledger uses only even rounds, for at least HistoryLength headers.
func (s *Schedule) ComputeStrideShift(round uint64, load Load) uint8 {
	switch {
	case load < LoadNormal:
		return uint8(load)
	case load > LoadNormal:
		return 1
	case s.decisions[0].StrideShift > 0:
		if slices.ContainsFunc(s.decisions[:], func(d decision) bool { return d.StrideShift == 0 }) {
			return 1
		}
		return 0
	}
	weight := uint64(0)
	for _, d := range s.decisions[:s.count] {
		if d.StrideShift > 0 {
			// The ledger has just left a stride, so one more gap shows that the overload lasts.
			weight += maxGapWeight
			break
		}
		weight, round = weight+s.weighGap(d.round, round), d.round
	}
	return uint8(min(weight/strideWeight, 1))
}

// weighGap counts the used rounds between two consecutive blocks, up to maxGapWeight.
func (s *Schedule) weighGap(earlierRound, laterRound uint64) (weight uint64) {
	for round := earlierRound + 1; round < laterRound && weight < maxGapWeight; round++ {
		if limits, _ := s.GetLimits(round); limits.IsUsed(round) {
			weight++
		}
	}
	return weight
}
