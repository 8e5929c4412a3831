package worker

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
)

const (
	// probeCount is the number of connections that one call of MeasureBacklog samples.
	probeCount = 32
	// deliveryTimeout is the time, beyond two round trips, within which a link at its declared rate delivers what is queued.
	deliveryTimeout = 120 * time.Millisecond
	// maxProbedRoundTrip leaves out distant members, whose own paths limit the rate.
	maxProbedRoundTrip = 120 * time.Millisecond
	// minProbedBytes exceeds a last segment, whose acknowledgment the receiver may delay.
	minProbedBytes = 1500
	// probeLifetime is how long the result of a probe counts.
	probeLifetime = time.Second
)

// Backlog counts the transfers of one direction, and how many of them have been too slow.
type Backlog struct{ TotalCount, SlowCount int }

// deliveryProbe follows the bytes that one member had not acknowledged at some instant.
type deliveryProbe struct {
	session *Session
	// The probe is slow unless the member has acknowledged endOffset bytes at the monotonic dueTime.
	endOffset         uint64
	dueTime           time.Duration
	isChecked, isSlow bool
}

// deliveryMeter samples the connections to members in turn.
type deliveryMeter struct {
	probes    []deliveryProbe
	nextIndex int
}

// MeasureBacklog compares what members send and receive with what is due. It is called
// several times a round. Its inputs are arrival times and acknowledgments of the members' kernels.
func (w *Worker) MeasureBacklog() (inbound, outbound Backlog) {
	if w.identity == nil {
		return inbound, outbound
	}
	w.mutex.Lock()
	inbound = w.countMissingParts()
	var sampled []*Session
	for range min(probeCount, len(w.sessions)) {
		w.delivery.nextIndex = (w.delivery.nextIndex + 1) % len(w.sessions)
		sampled = append(sampled, w.sessions[w.delivery.nextIndex])
	}
	w.mutex.Unlock()
	return inbound, w.delivery.probeSessions(sampled, w.options.Host.Now())
}

// countMissingParts describes the latest used round whose late parts should have arrived. It expects the members
// that have sent an early part for it, or for the previous one unless an audit has given them a reason to leave. The caller holds the mutex.
func (w *Worker) countMissingParts() (backlog Backlog) {
	configuration := w.identity.Configuration
	number := w.schedule.FindPreviousRound(configuration.RoundAt(w.options.Clock.Now().Add(-configuration.Parameters.SubmissionDeadline/2)) + 1)
	current, previous := w.rounds[number], w.rounds[w.schedule.FindPreviousRound(number)]
	if current != nil {
		backlog = Backlog{len(current.members), len(current.members) - current.arrivedCount}
	}
	if previous == nil {
		return backlog
	}
	expectedCount := 0
	for _, state := range previous.members {
		if !state.hasArrived || state.outcome == protocol.OutcomeAccepted {
			expectedCount++
		}
	}
	if expectedCount > backlog.TotalCount {
		backlog = Backlog{expectedCount, expectedCount - backlog.TotalCount + backlog.SlowCount}
	}
	return backlog
}

func (m *deliveryMeter) probeSessions(sessions []*Session, now time.Duration) (backlog Backlog) {
	m.probes = slices.DeleteFunc(m.probes, func(p deliveryProbe) bool { return now > p.dueTime+probeLifetime })
	for index := range m.probes {
		p := &m.probes[index]
		if !p.isChecked && now >= p.dueTime {
			p.isChecked, p.isSlow = true, p.session.getSendState().AcknowledgedBytes < p.endOffset
		}
		if p.isChecked {
			backlog.TotalCount++
		}
		if p.isSlow {
			backlog.SlowCount++
		}
	}
	for _, session := range sessions {
		// A member that has been silent for long is gone, which says nothing about the link.
		state := session.getSendState()
		if state.PendingBytes > minProbedBytes && state.MinRoundTrip <= maxProbedRoundTrip && state.SilentDuration < probeLifetime &&
			!slices.ContainsFunc(m.probes, func(p deliveryProbe) bool { return p.session == session && now < p.dueTime+probeLifetime/2 }) {
			m.probes = append(m.probes, deliveryProbe{session: session, endOffset: state.AcknowledgedBytes + state.PendingBytes, dueTime: now + 2*state.MinRoundTrip + deliveryTimeout})
		}
	}
	return backlog
}

// getSendState returns the zero value if the environment does not provide the state.
func (s *Session) getSendState() node.SendState {
	if queue, isMeasurable := s.connection.(node.SendQueue); isMeasurable {
		return queue.GetSendState()
	}
	return node.SendState{}
}
