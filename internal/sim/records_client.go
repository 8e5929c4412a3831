package sim

import (
	"context"
	"net/http"
	"slices"

	apiclient "meridian.example/meridian/client"
	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/ledger"
)

// application is the software of one member in a run with sealed records. It uses only the HTTP API
// of its active node. It submits its calls in order, repeats each until that node has
// acknowledged it, polls their statuses, and follows the inbox with a cursor.
type application struct {
	sim  *simulation
	name string
	// nodes share the member's keys, and include activeNode.
	nodes      []*machine
	activeNode *machine

	records []*record
	calls   []*call
	// cancellations are the records whose cancellation has yet to get an answer.
	cancellations []*record
	// hasLostOutbox is true once a node has lost its disk, or activeNode has changed.
	hasLostOutbox bool
	// hasPrunedLoss is true once that has happened to a node that prunes blocks.
	hasPrunedLoss bool
	isRevoked     bool

	follower inboxListing
	packs    map[seal.PackID]receivedPack
	// runs has the IDs of the runs of each author, in ledger order.
	runs map[uint32][]uint32
}

// scheduleApplications runs one step of each application whose node can answer.
func (s *simulation) scheduleApplications() {
	for _, a := range s.applications {
		if p := a.activeNode.process; p != nil && s.now >= max(p.resumeTime, p.privateResumeTime) {
			p.runStep(func() error {
				p.scanArchives()
				a.submitCalls(p)
				a.cancelRecords(p)
				p.inspect(func() {
					a.pollStatuses(p, func(r *record) bool { return r.status.State.IsPending() && s.drawBool(0.1) })
					a.readInbox(p, &a.follower, 1+s.random.IntN(20))
				})
				return nil
			})
		}
	}
	s.schedulePrivately(s.drawDuration(clientInterval/4, clientInterval), s.scheduleApplications)
}

func (p *process) scanArchives() {
	if err := p.member.ScanArchives(); err != nil {
		p.sim.logf("%s: scan of the archives: %v", p.machine.name, err)
	}
}

func (a *application) submitCalls(p *process) {
	m := p.machine
	for _, next := range a.calls[len(m.acknowledgedCalls):] {
		if p.isDead || !next.records[0].isAbandoned && !a.submitCall(p, next) {
			return
		}
		var ids []ledger.Hash
		for _, r := range next.records {
			ids = append(ids, r.id)
		}
		m.acknowledgedCalls = append(m.acknowledgedCalls, ids)
	}
}

// submitCall reports whether the client goes on to the next call.
func (a *application) submitCall(p *process, c *call) (isFinished bool) {
	s := a.sim
	statuses, err := c.send(p.api)
	s.logf("%s: submit %d records from %s, batch %t: error %v", p.machine.name, len(c.records), c.records[0].name, c.isBatch, err)
	switch code := apiclient.GetStatusCode(err); {
	case p.isDead || code == http.StatusInternalServerError && p.hasDiskError:
		s.countEvent("records/unknown outcome")
		c.isSent = true
		if c.isRepeatable() {
			return false
		}
	case err == nil:
		s.countEventIf(c.isBatch, "records/batch")
		c.isSent = true
		for index, r := range c.records {
			r.checkAcknowledgment(statuses[index])
		}
		return true
	case code == http.StatusServiceUnavailable:
		return false
	case code == http.StatusConflict && c.isRepeatable() && a.mayLackBlocks():
		s.countEvent("records/unknown past")
	case (code == http.StatusBadRequest || code == http.StatusForbidden) && slices.ContainsFunc(c.records, (*record).hasRevokedParty):
		s.countEvent("records/refused after a revocation")
	default:
		s.reportViolation(PropertyRecordStatus, "%s refused the valid call of %s: %v", p.machine.name, c.records[0].name, err)
	}
	c.abandon()
	return true
}

func (c *call) send(node *apiclient.Client) ([]apiclient.EntryStatus, error) {
	var submissions []apiclient.Submission
	for _, r := range c.records {
		submissions = append(submissions, r.submission)
	}
	if c.isBatch {
		return node.SubmitBatch(context.Background(), submissions)
	}
	status, err := node.Submit(context.Background(), submissions[0])
	return []apiclient.EntryStatus{status}, err
}

func (c *call) abandon() {
	for _, r := range c.records {
		r.isAbandoned = true
	}
}

// listAcknowledged returns the records that the outbox of m must have.
func (a *application) listAcknowledged(m *machine) (records []*record) {
	for _, c := range a.calls[:len(m.acknowledgedCalls)] {
		if !c.records[0].isAbandoned {
			records = append(records, c.records...)
		}
	}
	return records
}

func (a *application) cancelRecords(p *process) {
	s, acknowledged := a.sim, a.listAcknowledged(p.machine)
	a.cancellations = slices.DeleteFunc(a.cancellations, func(r *record) (isAnswered bool) {
		if p.isDead || !slices.Contains(acknowledged, r) {
			return r.isAbandoned
		}
		r.hasCancelRequest = true
		status, err := p.api.CancelEntry(context.Background(), r.id)
		s.logf("%s: cancel %s: state %q, error %v", p.machine.name, r.name, status.State, err)
		switch code := apiclient.GetStatusCode(err); {
		case p.isDead || code == http.StatusServiceUnavailable || code == http.StatusInternalServerError && p.hasDiskError:
			return false
		case code == http.StatusConflict:
			s.countEvent("records/cancellation not confirmed")
			return s.drawBool(0.5)
		case err != nil || status.State != apiclient.StateCancelled && status.State != apiclient.StateFailed:
			s.reportViolation(PropertyCancellation, "the cancellation of %s has the state %q and the error %v", r.name, status.State, err)
		}
		r.checkStatus(status)
		return true
	})
}

// pollStatuses checks the status of each acknowledged record that satisfies predicate, and
// reports whether the node has answered.
func (a *application) pollStatuses(p *process, predicate func(*record) bool) bool {
	records := slices.DeleteFunc(a.listAcknowledged(p.machine), func(r *record) bool { return !predicate(r) })
	var ids []ledger.Hash
	for _, r := range records {
		ids = append(ids, r.id)
	}
	if p.isDead {
		return false
	}
	for page := range slices.Chunk(ids, apiclient.MaxBatchItemCount) {
		statuses, err := p.api.GetEntries(context.Background(), page, 0)
		if !p.checkReadError(err) {
			return false
		}
		for index, status := range statuses {
			records[index].checkStatus(status)
		}
		records = records[len(page):]
	}
	return true
}

// checkReadError reports whether err is nil. Only a disk fault excuses a status other than 503.
func (p *process) checkReadError(err error) bool {
	if err != nil && apiclient.GetStatusCode(err) != http.StatusServiceUnavailable && !p.hasDiskError {
		p.sim.reportViolation(PropertyNoCrash, "%s failed a read without a failed disk call: %v", p.machine.name, err)
	}
	return err == nil
}

// checkAcknowledgedRecords runs at the start of a process of m.
func (m *machine) checkAcknowledgedRecords() {
	if a := m.application; a != nil && m == a.activeNode {
		a.pollStatuses(m.process, func(*record) bool { return true })
	}
}

// recordOutboxLoss runs when m has lost its disk, or has become the active node. Its acknowledgedCalls
// are those of the new disk. areTombstonesSaved means that the cancellations must survive.
func (a *application) recordOutboxLoss(m *machine, areTombstonesSaved bool) {
	a.hasLostOutbox, a.hasPrunedLoss = true, a.hasPrunedLoss || m.retainBlocks > 0
	for index, c := range a.calls {
		isKept := index < len(m.acknowledgedCalls)
		for recordIndex, r := range c.records {
			r.hasLostOutbox = r.hasLostOutbox || c.isSent
			if r.hasCancelRequest && !areTombstonesSaved {
				r.isCancelled, r.hasSecondCopy = false, true
			}
			if m == a.activeNode && isKept {
				r.id, r.status.State = m.acknowledgedCalls[index][recordIndex], apiclient.StateQueued
			}
		}
		if m == a.activeNode && c.isSent && !c.isRepeatable() && !isKept {
			c.abandon()
		}
	}
}

// mayLackBlocks reports whether the manual permits an unknown past.
func (a *application) mayLackBlocks() bool { return a.hasPrunedLoss }

func (r *record) hasRevokedParty() bool {
	return r.author.isRevoked || slices.ContainsFunc(r.recipients, func(a *application) bool { return a.isRevoked })
}
