package public

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/protocol/delivery"
	"meridian.example/meridian/ledger"
)

const (
	// sourceShiftRounds is how long the member takes whole contents from another group after it missed one.
	sourceShiftRounds = 64
	// minRedundantLead is the send lead from which a member takes redundant stripes. They cost
	// half as many bytes again, and hide a retransmission on any one connection.
	minRedundantLead = 150 * time.Millisecond
)

// stripeSelector selects the parts of each block that the groups send the member.
type stripeSelector struct {
	shift      int
	shiftUntil time.Duration
	// sources[g] is the latest request to group g.
	sources [ledger.GroupCount]stripeSource
}

type stripeSource struct {
	connection *connection
	stripe     delivery.Stripe
}

// selectStripes returns the stripe of each group. They determine a block if any group has an active worker.
func (s *stripeSelector) selectStripes(pool *workerPool, active [ledger.GroupCount]*workerRecord, lead, now time.Duration) (stripes [ledger.GroupCount]delivery.Stripe) {
	if now >= s.shiftUntil {
		s.shift = 0
	}
	if lead >= minRedundantLead && s.shift == 0 && !slices.Contains(active[:], nil) {
		for group := range stripes {
			stripes[group] = delivery.Stripe{Count: ledger.GroupCount - 1, Index: uint8(group)}
		}
		return stripes
	}
	// The division decouples the group from the preferred worker.
	group := (int(pool.identity.index)/max(1, len(pool.workers[0])) + s.shift) % ledger.GroupCount
	for range ledger.GroupCount - 1 {
		if active[group] == nil {
			group = (group + 1) % ledger.GroupCount
		}
	}
	stripes[group].Count = 1
	return stripes
}

// replaceSource records a request for stripe on c, and reports whether c is a new source.
func (s *stripeSelector) replaceSource(c *connection, stripe delivery.Stripe) bool {
	previous := s.sources[c.group]
	s.sources[c.group] = stripeSource{c, stripe}
	return stripe.Count > 0 && previous != s.sources[c.group]
}

// recordMiss moves on to the next group.
func (s *stripeSelector) recordMiss(now, roundDuration time.Duration) {
	s.shift++
	s.shiftUntil = now + sourceShiftRounds*roundDuration
}
