package sim

import (
	"fmt"
	"strings"
	"time"

	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/ledger"
)

// clientInterval is the time between two calls of a client.
const clientInterval = 400 * time.Millisecond

// client is the application behind one member. It submits its requests in order,
// and repeats each with the same idempotency key until it is acknowledged.
type client struct {
	requests []*request
	// The member's disk has acknowledged requests[:acknowledgedCount].
	acknowledgedCount int
}

// request is the record of one entry.
type request struct {
	name, orderingKey, payload string
	// predecessor is the client's previous request with the same ordering key, if any.
	predecessor *request
	// id is zero before the first submission.
	id ledger.Hash
	// attemptRound is the round of the latest attempt, or 0.
	attemptRound uint64
	// location is zero until a certified block has the entry.
	location store.Location
}

// scheduleRequests runs all clients. They create requests until the faults end.
func (s *simulation) scheduleRequests() {
	members := s.listByRole(RoleMember)
	if s.now < s.faults.endTime && s.drawBool(0.08) {
		// Authors are uneven, and requests arrive in bursts.
		for range 1 + s.random.IntN(4) {
			members[s.random.IntN(1+s.random.IntN(len(members)))].createRequest()
		}
	}
	for _, m := range members {
		if p := m.process; p != nil && m.client.acknowledgedCount < len(m.client.requests) && s.now >= max(p.resumeTime, p.privateResumeTime) {
			p.runStep(m.submitRequests)
		}
	}
	s.scheduleAfter(s.drawDuration(clientInterval/2, clientInterval*3/2), s.scheduleRequests)
}

func (m *machine) createRequest() {
	r := &request{name: fmt.Sprintf("%s/%d", m.name, len(m.client.requests)), orderingKey: drawItem(m.sim, []string{"a", "b", "c"})}
	r.payload = r.name + strings.Repeat(".", m.sim.random.IntN(ledger.MaxPayloadSize-len(r.name)+1))
	for _, earlier := range m.client.requests {
		if earlier.orderingKey == r.orderingKey {
			r.predecessor = earlier
		}
	}
	m.client.requests = append(m.client.requests, r)
}

func (m *machine) submitRequests() error {
	s, p := m.sim, m.process
	for _, r := range m.client.requests[m.client.acknowledgedCount:] {
		id := p.member.Writer().ComputePublicID([]byte(r.payload), r.name)
		if r.id != (ledger.Hash{}) && r.id != id {
			s.reportViolation(PropertyEntries, "repeated request %s has ID %s, expected %s", r.name, id, r.id)
		}
		r.id, s.chain.requests[id] = id, r
		s.countEventIf(r.location.Height > 0, "client/saved request repeated")
		statuses, err := p.member.Writer().Submit([]writer.SubmissionInput{{IsPublic: true, Body: []byte(r.payload), IdempotencyKey: r.name, OrderingKey: r.orderingKey}})
		s.logf("%s: submit %s: error %v", m.name, r.name, err)
		if err != nil && !p.hasDiskError {
			return err
		}
		if err != nil || p.isDead {
			s.countEvent("client/request failed")
			break
		}
		m.client.acknowledgedCount++
		m.checkStatus(r, statuses[0])
	}
	return nil
}

// checkAcknowledgedRequests checks that the outbox has every acknowledged request.
func (m *machine) checkAcknowledgedRequests() { m.countSavedRequests() }

// countSavedRequests checks the status of every acknowledged request, and returns
// the number that the member reports as saved.
func (m *machine) countSavedRequests() (savedCount int) {
	for _, r := range m.client.requests[:m.client.acknowledgedCount] {
		status, err := m.process.member.Writer().GetStatus(r.id)
		if err != nil {
			m.sim.reportViolation(PropertyDurability, "%s has no status of the acknowledged request %s: %v", m.name, r.name, err)
		}
		if m.checkStatus(r, status); status.State == writer.StateSaved {
			savedCount++
		}
	}
	return savedCount
}

func (m *machine) checkStatus(r *request, status writer.Status) {
	if status.ID != r.id || status.State == writer.StateSaved && (status.Location != r.location || r.location.Height == 0) {
		m.sim.reportViolation(PropertyEntries, "request %s has status %+v, expected ID %s and location %+v", r.name, status, r.id, r.location)
	}
}
