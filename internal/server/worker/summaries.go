package worker

import (
	"time"

	"meridian.example/meridian/internal/node"
)

type pendingSummary struct {
	connection node.Connection
	frame      node.Frame
}

// summaryQueue spreads the summaries that carry entry keys. Together they are a sixteenth of a round's
// bytes, and in one burst the link would drop them. The mutex of its stripeQueue guards it.
type summaryQueue struct {
	pending []pendingSummary
	// pendingCounts has the connections in pending.
	pendingCounts map[node.Connection]int
	// nextTime is when the next summary is due. It is monotonic.
	nextTime time.Duration
}

// addSummary sends frame ahead of all stripes. It waits for the link only if isPaced is true, or
// behind an earlier summary of connection.
func (q *stripeQueue) addSummary(connection node.Connection, frame node.Frame, isPaced bool, now time.Duration) {
	q.reserveLink(len(frame.Body), now)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	s := &q.summaries
	if !isPaced && s.pendingCounts[connection] == 0 {
		connection.Send(frame)
		return
	}
	if len(s.pending) == 0 {
		s.nextTime, s.pendingCounts = max(s.nextTime, now), map[node.Connection]int{}
	}
	s.pending = append(s.pending, pendingSummary{connection, frame})
	s.pendingCounts[connection]++
	q.sendDueSummaries(now)
}

// sendDueSummaries reports whether any summary remains. The caller holds the mutex.
func (q *stripeQueue) sendDueSummaries(now time.Duration) (hasPending bool) {
	s := &q.summaries
	for s.nextTime = max(s.nextTime, now-maxBurstDuration); len(s.pending) > 0 && s.nextTime <= now+burstInterval; {
		next := s.pending[0]
		s.pending[0], s.pending = pendingSummary{}, s.pending[1:]
		s.pendingCounts[next.connection]--
		s.nextTime += q.getDuration(len(next.frame.Body))
		next.connection.Send(next.frame)
	}
	return len(s.pending) > 0
}
