// Package release decides when a member may send a queued entry, so that a backlog never fills a
// table. With joint decoys an overflow is all that a table shows of the count. No node uses this
// package yet, and none may while members supply decoys; see journal/protocol-4.md.
//
// The rule works on submission times, and never sees an entry. Each round takes the oldest time
// that is not yet released, up to a span of s rounds. A round that is lost returns its time. A table
// thus carries at most s rounds of all members' arrivals, whichever rounds an attacker voids and
// whichever members it excludes. An idle member runs the rule too, so that its next entry waits
// behind the backlog of all others.
package release

import (
	"slices"
	"time"
)

// maxBacklogRoundCount bounds the backlog that drains at s rounds per round. A longer one drains
// proportionally faster, so that it delays new entries for no longer. Its tables can overflow.
const maxBacklogRoundCount = 2160

// throttleDivisor divides the speed at which a backlog drains during and after throttled rounds.
const throttleDivisor = 5

// Limits are those in force in a round.
type Limits struct {
	// Span is s rounds, and more than RoundDuration.
	RoundDuration, Span time.Duration
	// IsThrottled is set while admission control allows fewer writes than the configuration.
	IsThrottled bool
}

// interval is the submission times from start up to, but not including, end.
type interval struct{ start, end time.Time }

// roundRelease is the time that a round without an outcome has taken.
type roundRelease struct {
	round     uint64
	intervals []interval
}

// Rule is one member's state. All times are ledger time. It is not safe for concurrent use.
type Rule struct {
	// held is the time before cutoff that is not released: sorted, and neither empty nor adjacent.
	// All time from cutoff on is held too.
	held   []interval
	cutoff time.Time
	// inFlight is sorted by round.
	inFlight []roundRelease
	// longestBacklog is the most time that has been held since held was last empty.
	longestBacklog time.Duration
	// throttledCount counts throttled rounds, less two for each other round.
	throttledCount int
	isBehind       bool
}

// NewRule returns the rule of a process that starts at now. For a first start, cursor and stopTime
// are now. Otherwise they are the previous process's GetCursor, and the last time at which it can
// have accepted an entry. The time between stopTime and now has no entries, so it delays none.
func NewRule(cursor, stopTime, now time.Time) *Rule {
	r := &Rule{cutoff: now}
	r.holdInterval(interval{cursor, getEarlier(stopTime, now)})
	return r
}

// StartRound releases time for round, in which the member sends attempts. Its entries were
// submitted before cutoff. round is higher than every round without an outcome.
func (r *Rule) StartRound(round uint64, cutoff time.Time, limits Limits) {
	if cutoff.After(r.cutoff) {
		r.holdInterval(interval{r.cutoff, cutoff})
		r.cutoff = cutoff
	}
	backlog, span := r.GetBacklog(), limits.Span
	// Retries, and released entries that exceeded the allowance, take the room of the backlog. Those
	// of all but the busiest member are sent within half as many rounds as they accumulated in.
	if limits.IsThrottled {
		r.throttledCount = min(r.throttledCount+1, maxBacklogRoundCount)
	} else {
		r.throttledCount = max(r.throttledCount-2, 0)
	}
	if r.throttledCount > 0 {
		span = limits.RoundDuration + (span-limits.RoundDuration)/throttleDivisor
	}
	r.longestBacklog, r.isBehind = max(r.longestBacklog, backlog), backlog > limits.RoundDuration
	if maxBacklog := maxBacklogRoundCount * limits.RoundDuration; r.longestBacklog > maxBacklog {
		span = time.Duration(float64(span) * float64(r.longestBacklog) / float64(maxBacklog))
	}
	released := roundRelease{round: round}
	for span > 0 && len(r.held) > 0 {
		oldest := &r.held[0]
		taken := interval{oldest.start, getEarlier(oldest.end, oldest.start.Add(span))}
		released.intervals, span = append(released.intervals, taken), span-taken.end.Sub(taken.start)
		if oldest.start = taken.end; oldest.start.Equal(oldest.end) {
			r.held = r.held[1:]
		}
	}
	if r.inFlight = append(r.inFlight, released); len(r.held) == 0 {
		r.longestBacklog = 0
	}
}

// EndRound records the outcome of round. isCarried means that its block has the member's share, and
// a table that is decoded or allows retries. Blocks arrive in order, so every earlier round without
// an outcome is lost. After a renumbering of the rounds, end the highest round as not carried.
func (r *Rule) EndRound(round uint64, isCarried bool) {
	for ; len(r.inFlight) > 0 && r.inFlight[0].round <= round; r.inFlight = r.inFlight[1:] {
		if ended := r.inFlight[0]; ended.round < round || !isCarried {
			for _, returned := range ended.intervals {
				r.holdInterval(returned)
			}
		}
	}
}

// IsReleased reports whether a single entry with submissionTime may be sent in the latest round.
func (r *Rule) IsReleased(submissionTime time.Time) bool {
	return submissionTime.Before(r.cutoff) && !slices.ContainsFunc(r.held, func(i interval) bool {
		return !submissionTime.Before(i.start) && submissionTime.Before(i.end)
	})
}

// LimitListWrites returns how many of the freeCount writes that single entries have left may carry
// a list in the latest round. A list is never held, but yields its room to a backlog.
func (r *Rule) LimitListWrites(freeCount int) int {
	if r.isBehind {
		return min(freeCount, 1)
	}
	return freeCount
}

// GetBacklog returns the amount of held time before the latest cutoff.
func (r *Rule) GetBacklog() (backlog time.Duration) {
	for _, i := range r.held {
		backlog += i.end.Sub(i.start)
	}
	return backlog
}

// GetCursor returns the time before which all has been carried. An older value is safe for NewRule.
func (r *Rule) GetCursor() time.Time {
	cursor := r.cutoff
	if len(r.held) > 0 {
		cursor = r.held[0].start
	}
	for _, released := range r.inFlight {
		if len(released.intervals) > 0 {
			cursor = getEarlier(cursor, released.intervals[0].start)
		}
	}
	return cursor
}

// holdInterval adds an interval that overlaps none of held.
func (r *Rule) holdInterval(added interval) {
	if !added.start.Before(added.end) {
		return
	}
	index, _ := slices.BinarySearchFunc(r.held, added.start, func(i interval, start time.Time) int { return i.start.Compare(start) })
	if index < len(r.held) && r.held[index].start.Equal(added.end) {
		added.end = r.held[index].end
		r.held = slices.Delete(r.held, index, index+1)
	}
	if index > 0 && r.held[index-1].end.Equal(added.start) {
		r.held[index-1].end = added.end
	} else {
		r.held = slices.Insert(r.held, index, added)
	}
}

func getEarlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}
