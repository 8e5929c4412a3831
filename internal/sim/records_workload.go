package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	apiclient "meridian.example/meridian/client"
	"meridian.example/meridian/ledger"
)

// record is the history of one sealed record or public entry.
type record struct {
	// name is the idempotency key, if the record has one, and the start of its payload.
	name       string
	submission apiclient.Submission
	author     *application
	recipients []*application
	// servedRecipients has a recipient once for each complete pack in which it can open the record.
	servedRecipients []*application
	// request is nil unless the record is public.
	request *request
	// index is the position among the author's records.
	index int
	// creationHeight is that of the chain when the client created the record.
	creationHeight uint64

	// id is that of the latest acknowledgment, and ids has every ID that the author's nodes have reported.
	id  ledger.Hash
	ids []ledger.Hash
	// status is the latest one since that acknowledgment, and saved the first with StateSaved.
	status, saved apiclient.EntryStatus
	// deliveredID is zero until an inbox has the record.
	deliveredID ledger.Hash

	hasCancelRequest bool
	// isCancelled is true after a confirmation that no later loss of the outbox has voided.
	isCancelled bool
	// hasLostOutbox is true if the author lost an outbox, or changed nodes, after the first submission.
	hasLostOutbox bool
	// hasSecondCopy is true if an outbox that does not know its cancellation may send the record.
	hasSecondCopy bool
	// isAbandoned is true if the client can no longer learn the outcome. The record may then arrive at most once, at any time.
	isAbandoned bool
}

// call is one request to the API: a single record or a batch.
type call struct {
	records []*record
	isBatch bool
	// isSent is true once the node may have stored it.
	isSent bool
}

// isRepeatable reports whether the records have idempotency keys. All of one call have one, or none.
func (c *call) isRepeatable() bool { return c.records[0].submission.IdempotencyKey != "" }

// workload is the distribution of the records of one run.
type workload struct {
	// hubs receive most records, as customs and a carrier do.
	hubs []*application
	// The probabilities are per call, except those of an ordering key, a large payload and a public entry.
	batchProbability, orderingKeyProbability, largeProbability, publicProbability, unrepeatableProbability, cancelProbability float64
	// hasPortPattern sends each record to the hubs and one other member. Otherwise the recipients are any subset.
	hasPortPattern bool
	// hasBulk makes some batches long lists, and some records nearly as large as they can be.
	hasBulk bool
	// remainingCount is the number of records that may still be created.
	remainingCount int
}

func (s *simulation) drawWorkload() workload {
	w := workload{
		hubs:                    s.applications[1 : 2+s.random.IntN(2)],
		batchProbability:        drawItem(s, []float64{0, 0.1, 0.4}),
		orderingKeyProbability:  drawItem(s, []float64{0, 0, 0.3, 1}),
		largeProbability:        drawItem(s, []float64{0, 0.1, 0.3}),
		publicProbability:       drawItem(s, []float64{0, 0, 0.2}),
		unrepeatableProbability: drawItem(s, []float64{0, 0, 0.3}),
		cancelProbability:       drawItem(s, []float64{0, 0.1, 0.4}),
		hasPortPattern:          s.drawBool(0.6),
		hasBulk:                 s.hasBulkSeed(),
		remainingCount:          drawItem(s, []int{20, 60, 150}),
	}
	if w.hasBulk { // A list with ordering keys or public entries would take thousands of rounds.
		w.orderingKeyProbability, w.publicProbability, w.remainingCount = 0, 0, 60
	}
	return w
}

// scheduleCalls creates calls in bursts until the faults end. The first member is the busiest author.
func (s *simulation) scheduleCalls() {
	if s.now >= s.faults.endTime {
		return
	}
	author := s.applications[0]
	if s.drawBool(0.25) {
		author = drawItem(s, s.applications)
	}
	for range min(1+s.random.IntN(8), s.workload.remainingCount) {
		author.createCall()
	}
	s.schedulePrivately(s.drawDuration(0, 3*time.Second), s.scheduleCalls)
}

func (a *application) createCall() {
	s, w := a.sim, &a.sim.workload
	created, count, isRepeatable := &call{isBatch: s.drawBool(w.batchProbability)}, 1, !s.drawBool(w.unrepeatableProbability)
	if created.isBatch {
		count += s.random.IntN(16)
	}
	w.remainingCount -= count
	if w.hasBulk && s.drawBool(0.04) {
		created.isBatch, count = true, 200+s.random.IntN(500)
	}
	recipients := a.drawRecipients()
	for range count {
		if s.drawBool(0.6) {
			recipients = a.drawRecipients()
		}
		created.records = append(created.records, a.createRecord(recipients, isRepeatable))
	}
	a.calls = append(a.calls, created)
	if s.drawBool(w.cancelProbability) {
		// The record may by then be queued, in flight, partly saved or saved.
		cancelled := drawItem(s, created.records)
		s.scheduleAfter(s.drawDuration(0, 4*time.Second), func() { a.cancellations = append(a.cancellations, cancelled) })
	}
}

func (a *application) drawRecipients() []*application {
	s := a.sim
	recipients := []*application{drawItem(s, s.applications)}
	for _, other := range s.applications {
		isHub := slices.Contains(s.workload.hubs, other)
		if other != recipients[0] && (s.workload.hasPortPattern && isHub || !s.workload.hasPortPattern && s.drawBool(0.3)) {
			recipients = append(recipients, other)
		}
	}
	return recipients
}

func (a *application) createRecord(recipients []*application, isRepeatable bool) *record {
	s := a.sim
	r := &record{name: fmt.Sprintf("%s/%d", a.name, len(a.records)), author: a, recipients: recipients, index: len(a.records), creationHeight: s.chain.getTip().Height}
	r.submission.Payload = s.drawPayload(r.name)
	if s.drawBool(s.workload.publicProbability) {
		r.request = &request{name: r.name, payload: r.name + " " + strings.Repeat(".", s.random.IntN(ledger.MaxPayloadSize-len(r.name)))}
		r.recipients, r.submission = nil, apiclient.Submission{Payload: []byte(r.request.payload), IsPublic: true}
	}
	for _, recipient := range r.recipients {
		r.submission.Recipients = append(r.submission.Recipients, recipient.name)
	}
	if isRepeatable {
		r.submission.IdempotencyKey = r.name
	}
	if s.drawBool(s.workload.orderingKeyProbability) {
		r.submission.OrderingKey = drawItem(s, []string{"a", "b", r.name})
	}
	a.records, s.records[r.name] = append(a.records, r), r
	return r
}

// drawPayload returns name, a space, compressible text and incompressible bytes.
func (s *simulation) drawPayload(name string) []byte {
	payload := []byte(name + " " + strings.Repeat("container ", s.random.IntN(90)))
	randomSize := s.random.IntN(drawItem(s, []int{20, 300, 800}))
	switch w := &s.workload; {
	case w.hasBulk && s.drawBool(0.003):
		randomSize = apiclient.MaxRecordSize - len(payload) - s.random.IntN(2)*s.random.IntN(40_000)
	case w.hasBulk:
		randomSize = s.random.IntN(20)
	case s.drawBool(w.largeProbability):
		randomSize = 600 + s.random.IntN(2400)
	}
	for range randomSize {
		payload = append(payload, byte(s.random.Uint32()))
	}
	return payload
}
