package release

import (
	"iter"
	"math"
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
	roundCount := r.getLatest().rosterTaken.toRounds()
	if r.throttledCount > maxBriefThrottle { // Entries that exceeded the allowance need the room that the span leaves.
		roundCount = max(roundCount, r.margin.Speedup)
	}
	return sentSingleCount, min(listCount, writeCount-sentSingleCount, r.margin.CountListWrites(roundCount))
}

// ReleaseOldestFirst exchanges the positions of a member's unsent single entries, which are in the order
// of submission, until no held one precedes a released one. The round carries as many as before, and
// none waits for an earlier one in its order. Call it after each StartRound that has a backlog.
//
// If hasExtra is set, it releases one more. See HasExtraRelease.
func (r *Rule) ReleaseOldestFirst(positions iter.Seq[*Position], hasExtra bool) {
	var held []*Position
	for position := range positions {
		if *position = min(*position, getRoundEnd(r.lastRound)-1); !r.IsReleased(*position) {
			held = append(held, position)
		} else if len(held) > 0 {
			*held[0], *position = *position, *held[0]
			held = append(held[1:], position)
		}
	}
	if taken := r.getLatest().taken; hasExtra && len(held) > 0 && len(taken) > 0 {
		*held[0] = taken[len(taken)-1].end - 1
	}
}

// extraReleaseRate is the number of held entries that the whole roster releases per round whatever their
// positions. It equals the rate of the members' decoys. On a small roster, a few entries therefore do
// not wait as long as their outage. On a large one, few members have a held entry to release.
const extraReleaseRate = meanActiveSources * maxDecoyRate / 2

// HasExtraRelease reports whether the member has an extra release in the latest started round.
// phase is a constant of the member, and uniform in [0, 1).
func (r *Rule) HasExtraRelease(phase float64) bool {
	rate := min(1, extraReleaseRate/float64(r.configuration.CountActiveMembers()))
	_, fraction := math.Modf(phase + rate*float64(r.startedCount))
	return fraction < rate
}
