package public

import (
	"cmp"
	"slices"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/delivery"
	"meridian.example/meridian/ledger"
)

const (
	// sourceShiftRounds is how long the member takes contents from other groups after it missed one. Those serve it
	// after their own members, so a single timeout, which any stall of a worker causes, counts only for briefShiftRounds.
	sourceShiftRounds, briefShiftRounds = 64, 4
	// transitRounds is how long the stripes of a replaced request keep arriving on a long path.
	transitRounds = 4
)

// stripeSelector selects the parts of each block that the workers send the member.
type stripeSelector struct {
	// shift counts the misses. It selects the group that sends whole contents, or if isSpread
	// the one that sends nothing.
	shift     int
	shiftTime time.Duration
	// isBrief is true if the only miss of the recent sourceShiftRounds was a timeout.
	isBrief  bool
	isSpread bool
	// slowUntil is sourceShiftRounds after the latest content that has not arrived in time.
	slowUntil time.Duration
	// requested is the latest request, and hasMissed is true if a content has been invalid since.
	requested stripeRequest
	hasMissed bool
}

// stripeRequest asks sources[i], unless it is nil, for stripe i of count.
type stripeRequest struct {
	count   uint8
	sources [delivery.StripeIndexCount]*connection
}

func (r stripeRequest) getStripe(c *connection) delivery.Stripe {
	if index := slices.Index(r.sources[:], c); index >= 0 {
		return delivery.Stripe{Count: r.count, Index: uint8(index)}
	}
	return delivery.Stripe{}
}

// findSource returns a source in group, or nil.
func (r stripeRequest) findSource(group uint8) *connection {
	for _, c := range r.sources {
		if c != nil && c.group == group {
			return c
		}
	}
	return nil
}

// hasLostStripes reports whether stripes of the latest request may never arrive. Otherwise a
// resend would only duplicate those in transit.
func (s *stripeSelector) hasLostStripes(now time.Duration) bool {
	return s.hasMissed || s.requested.count == 0 || slices.ContainsFunc(s.requested.sources[:], func(c *connection) bool { return c != nil && (!c.isOpen() || c.worker.getState(now) != stateReady) })
}

// selectStripes returns a request that determines a block if any group has an active worker.
func (s *stripeSelector) selectStripes(pool *workerPool, active [ledger.GroupCount]*workerRecord, path pathEstimate, now time.Duration) stripeRequest {
	isSpread := path.hasLoss || path.isLong && now < s.slowUntil
	if shiftRounds := (now - s.shiftTime) / pool.getRoundDuration(); shiftRounds >= sourceShiftRounds || s.isBrief && shiftRounds >= briefShiftRounds || isSpread != s.isSpread {
		s.shift, s.isSpread = 0, isSpread
	}
	if isSpread {
		if request := s.requested.spreadStripes(pool, s.shift, now); request.count > 1 {
			return request
		}
	}
	firstGroup := int(protocol.GetContentGroup(pool.identity.index, pool.identity.configuration)) + s.shift
	for offset := range ledger.GroupCount {
		if w := active[(firstGroup+offset)%ledger.GroupCount]; w != nil {
			return stripeRequest{count: 1, sources: [delivery.StripeIndexCount]*connection{w.connection}}
		}
	}
	return stripeRequest{}
}

// spreadStripes returns a request to all ready workers, standbys included. On a long path
// with loss, one TCP connection carries less than the chain grows, and a block must not wait for
// the slowest, or for any one group. A source of r keeps its index, so that stripes in transit stay useful.
func (r stripeRequest) spreadStripes(pool *workerPool, shift int, now time.Duration) stripeRequest {
	var connections []*connection
	spareCount := 1
	for group, workers := range pool.workers {
		groupCount := 0
		for _, w := range slices.SortedStableFunc(slices.Values(workers), func(a, b *workerRecord) int { return cmp.Compare(a.getSuspicionEnd(now), b.getSuspicionEnd(now)) }) {
			isUsable := w.getState(now) == stateReady || groupCount == 0 && w.isConnected() && w.connection.isResponsive()
			if isUsable && groupCount < protocol.ConnectionsPerGroup && (shift == 0 || group != (int(pool.identity.index)+shift)%ledger.GroupCount) {
				source := w.connection
				if w.spare != nil && slices.Contains(r.sources[:], w.spare) {
					// Both connections would get the stripes of the rounds around an exchange.
					source = w.spare
				}
				connections = append(connections, source)
				groupCount++
			}
		}
		if shift == 0 {
			spareCount = max(spareCount, groupCount)
		}
	}
	for index, c := range r.sources {
		if !slices.Contains(connections, c) {
			r.sources[index] = nil
		}
	}
	for _, c := range connections {
		if !slices.Contains(r.sources[:], c) {
			r.sources[slices.Index(r.sources[:], nil)] = c
		}
	}
	// After the loss of a source, a lower count would enlarge all other stripes.
	r.count = uint8(max(0, len(connections)-spareCount, min(int(r.count), len(connections)-1)))
	return r
}

// recordMiss moves on to the next group.
func (s *stripeSelector) recordMiss(now, roundDuration time.Duration) {
	if !s.isSpread || s.shift == 0 || now-s.shiftTime >= transitRounds*roundDuration {
		s.shift, s.shiftTime, s.isBrief = s.shift+1, now, false
	}
}

// recordTimeout is recordMiss for a content that has not arrived, if one group can have caused that.
func (s *stripeSelector) recordTimeout(now, roundDuration time.Duration) {
	if s.requested.count <= 1 || s.shift > 0 {
		isBrief := s.shift == 0 && now >= s.slowUntil
		s.recordMiss(now, roundDuration)
		s.isBrief = isBrief
	}
	s.slowUntil = now + sourceShiftRounds*roundDuration
}
