package release

import (
	"math"

	"meridian.example/meridian/ledger"
)

// minSharedWriteCount is the number of writes from which one is reserved for lists, so
// that a stream of single submissions cannot stop them.
const minSharedWriteCount = 4

// DivideWrites returns how many of the released entries of single submissions and of lists the member sends in the
// latest started round, which has writeCount usable writes. Lists yield their room while the roster drains a backlog.
func (r *Rule) DivideWrites(writeCount, singleCount, listCount int) (sentSingleCount, sentListCount int) {
	sentSingleCount = min(singleCount, writeCount)
	if listCount > 0 && writeCount >= minSharedWriteCount {
		sentSingleCount = min(sentSingleCount, writeCount-1)
	}
	return sentSingleCount, min(listCount, writeCount-sentSingleCount, r.getLatest().listWriteCount)
}

// LimitStreamWrites returns how many of writeCount usable writes a member's lists and documents may use together. A recipient
// counts their entries in each block, so it sees the author's other writes only beyond the remainder.
func LimitStreamWrites(writeCount int) int {
	if writeCount < minSharedWriteCount {
		return writeCount
	}
	return writeCount - max(1, writeCount/8)
}

// countListWrites returns the room of a list beside rosterTime of single entries. It can exceed the allowance.
func (r *Rule) countListWrites(rosterTime Position) int {
	roundCount := rosterTime.toRounds()
	// Retries, and entries that exceeded the allowance, need the room that the span leaves.
	if r.tip.Table == ledger.TableDamaged || r.throttledCount > maxBriefThrottle {
		roundCount = max(roundCount, r.margin.Speedup)
	}
	return r.margin.CountListWrites(roundCount)
}

// getListSpan returns the time whose lists may start in a round that has room for listWriteCount writes
// of each. A reduced allowance slows the running ones down, and so the starts.
func (r *Rule) getListSpan(listWriteCount int) Position {
	writeCount := r.configuration.Parameters.WriteCount
	span := positionsPerRound * listWriteCount / writeCount
	if allowance := max(1, int(r.tip.GetRate()/ledger.RateOne)); r.throttledCount > 0 && allowance < min(listWriteCount, writeCount) {
		span = span * allowance / min(listWriteCount, writeCount)
	}
	// After an exclusion, two sets of members catch up on different times, whose lists can coincide. So they use half of the room.
	return Position(min(span, (span+positionsPerRound)/2))
}

// ExchangePositions swaps the positions of single entries that must leave in the given order,
// until no held one precedes a released one. The round carries as many as before, and none waits for an earlier
// one in its order. getPosition returns nil for an entry that is in flight. Call it after each StartRound that has a backlog.
//
// It returns the index of the first held entry, or len(entries).
func ExchangePositions[T any](r *Rule, entries []T, getPosition func(*T) *Position) int {
	// firstHeld is nil, or the position of entries[firstHeldIndex].
	var firstHeld *Position
	firstHeldIndex, lastPosition := len(entries), getRoundEnd(r.lastRound)-1
	for index := range entries {
		position := getPosition(&entries[index])
		if position == nil {
			continue
		}
		*position = min(*position, lastPosition)
		switch isHeld := r.held.hasPosition(*position); {
		case isHeld && firstHeld == nil:
			firstHeld, firstHeldIndex = position, index
		case !isHeld && firstHeld != nil:
			*firstHeld, *position = *position, *firstHeld
			for firstHeld = nil; firstHeld == nil; firstHeld = getPosition(&entries[firstHeldIndex]) {
				firstHeldIndex++
			}
		}
	}
	return firstHeldIndex
}

// extraReleaseRate is the number of held entries that the whole roster releases per round whatever their
// positions. It equals the rate of the members' decoys. On a small roster, a few entries therefore do
// not wait as long as their outage. On a large one, few members have a held entry to release.
const extraReleaseRate = meanActiveSources * maxDecoyRate / 2

// HasExtraRelease reports whether the member may send its first held entry in the latest started round. That entry
// keeps its position: otherwise each void round would add to the entries of a time that the next one takes again.
// phase is a constant of the member, and uniform in [0, 1).
func (r *Rule) HasExtraRelease(phase float64) bool {
	total := phase + r.extraRate*float64(r.startedCount)
	return total-math.Floor(total) < r.extraRate
}
