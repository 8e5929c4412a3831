package release

import (
	"slices"
	"sort"
)

// Position is a submission time, in units of 1/positionsPerRound of a round.
type Position int64

const positionsPerRound = 100

// NewPosition returns a time among the arrivals for round. random selects it uniformly.
func NewPosition(round, random uint64) Position {
	return getRoundEnd(round) - 1 - Position(random%positionsPerRound)
}

// getRoundEnd returns the first position that is too late for round.
func getRoundEnd(round uint64) Position { return Position(round) * positionsPerRound }

func (p Position) toRounds() float64 { return float64(p) / positionsPerRound }

// interval is the positions from start up to, but not including, end.
type interval struct{ start, end Position }

// intervalSet is sorted, and its intervals are neither empty nor adjacent.
type intervalSet []interval

// findIndex returns the index of the first interval that ends after position.
func (s intervalSet) findIndex(position Position) int {
	return sort.Search(len(s), func(index int) bool { return s[index].end > position })
}

func (s intervalSet) hasPosition(position Position) bool {
	index := s.findIndex(position)
	return index < len(s) && s[index].start <= position
}

// getStart returns the first position of s, or limit if that is lower.
func (s intervalSet) getStart(limit Position) Position {
	if len(s) == 0 {
		return limit
	}
	return min(s[0].start, limit)
}

func (s intervalSet) computeLength() (length Position) {
	for _, i := range s {
		length += i.end - i.start
	}
	return length
}

func (s *intervalSet) addIntervals(intervals ...interval) {
	for _, added := range intervals {
		if added.start >= added.end {
			continue
		}
		first := s.findIndex(added.start - 1)
		end := first
		for ; end < len(*s) && (*s)[end].start <= added.end; end++ {
			added = interval{min(added.start, (*s)[end].start), max(added.end, (*s)[end].end)}
		}
		*s = slices.Replace(*s, first, end, added)
	}
}

// takeOldest moves up to length positions from the start of s to taken.
func (s *intervalSet) takeOldest(length Position, taken *intervalSet) {
	for length > 0 && len(*s) > 0 {
		oldest := &(*s)[0]
		moved := interval{oldest.start, min(oldest.end, oldest.start+length)}
		if oldest.start, length = moved.end, length-(moved.end-moved.start); oldest.start == oldest.end {
			*s = (*s)[1:]
		}
		taken.addIntervals(moved)
	}
}

// takeNewest moves up to length positions from the end of s to taken.
func (s *intervalSet) takeNewest(length Position, taken *intervalSet) {
	for length > 0 && len(*s) > 0 {
		newest := &(*s)[len(*s)-1]
		moved := interval{max(newest.start, newest.end-length), newest.end}
		if newest.end, length = moved.start, length-(moved.end-moved.start); newest.start == newest.end {
			*s = (*s)[:len(*s)-1]
		}
		taken.addIntervals(moved)
	}
}

// truncateAt removes the positions from end on.
func (s *intervalSet) truncateAt(end Position) {
	index := s.findIndex(end)
	if index < len(*s) && (*s)[index].start < end {
		(*s)[index].end = end
		index++
	}
	*s = (*s)[:index]
}

// limitIntervalCount fills gaps in the middle of s, which is the part that is taken last.
func (s *intervalSet) limitIntervalCount(maxCount int) {
	if excessCount := len(*s) - maxCount; excessCount > 0 {
		s.addIntervals(interval{(*s)[maxCount/2].start, (*s)[maxCount/2+excessCount].end})
	}
}
