package member

import (
	"cmp"
	"slices"
)

const (
	// maxRewindRounds is the largest backward step of ledger time that a member waits out.
	maxRewindRounds = 8
	// maxRangeCount bounds the size of usedRounds.
	maxRangeCount = 32
)

// usedRounds is a superset of the rounds for which the member has generated shares.
// Its ranges are disjoint and ascending.
type usedRounds []roundRange

// roundRange holds the rounds from first to last, inclusive.
type roundRange struct{ first, last uint64 }

// claimRound reports whether the member may generate shares for round, and if so
// records it. It is true at most once for each round.
func (u *usedRounds) claimRound(round uint64) bool {
	ranges := *u
	index, _ := slices.BinarySearchFunc(ranges, round, func(r roundRange, round uint64) int { return cmp.Compare(r.last, round) })
	switch {
	case index < len(ranges) && (ranges[index].first <= round || ranges[len(ranges)-1].last-round <= maxRewindRounds):
		return false
	case index > 0 && ranges[index-1].last+1 == round:
		ranges[index-1].last = round
	default:
		*u = slices.Insert(ranges, index, roundRange{round, round})
	}
	if len(*u) > maxRangeCount {
		u.mergeClosestRanges()
	}
	return true
}

// closeEarlierRounds adds all rounds below round, which has been claimed.
func (u *usedRounds) closeEarlierRounds(round uint64) {
	*u = slices.DeleteFunc(*u, func(r roundRange) bool { return r.last < round })
	(*u)[0].first = 0
}

func (u *usedRounds) mergeClosestRanges() {
	ranges, closest := *u, 0
	getGap := func(index int) uint64 { return ranges[index+1].first - ranges[index].last }
	for index := range len(ranges) - 1 {
		if getGap(index) < getGap(closest) {
			closest = index
		}
	}
	ranges[closest+1].first = ranges[closest].first
	*u = slices.Delete(ranges, closest, closest+1)
}
