package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/ledger"
	"meridian.example/meridian/test/faults/history"
)

const (
	senderCount      = 3 // concurrent submitters per member
	batchSender      = 0 // the submitter that uses batch requests
	orderingKeyCount = 32
	// sealedShare of the requests are sealed records of 1 to 3 entries.
	sealedShare       = 0.1
	prefixSize        = 16
	minRecordSize     = 32
	maxRecordSize     = 2400
	entriesPerRequest = 1 + sealedShare
	// After every packInterval requests a member also submits packRecordCount short records
	// for the same recipients in one batch, and as many one at a time, which the node may merge.
	packInterval, packRecordCount, maxPackedRecordSize = 40, 6, 400
	// keylessShare of the other sealed records have no ordering key.
	keylessShare = 0.3
	// revocableShare of the sealed records are also sealed to the member that the change revokes.
	revocableShare = 0.1
	// The client tries to cancel cancelledShare of the requests, straight after their acknowledgment.
	cancelledShare = 0.03
	labelCount     = 8
	// Member i has the weight 1/(i+rankOffset). At 40 entries a second, that keeps
	// the busiest of 12 members just within its allowance of 8 per round.
	rankOffset = 4
	// Each poll also checks savedSampleSize saved requests again.
	savedSampleSize = 2
	// maxArrivalInterval keeps the interval finite at a rate of 0.
	maxArrivalInterval = 24 * time.Hour
)

// These ordering keys have a fixed sender: a revoked recipient would make a whole batch invalid.
const packOrderingKey, mergeOrderingKey, revocableOrderingKey = "pack", "merge", "revocable"

// stateRefused is the client's own state for a request to a revoked recipient.
const stateRefused client.State = "refused"

type request struct {
	history.Request
	key string
	// isRecorded and shouldCancel belong to the request's sender.
	isRecorded, shouldCancel bool
	// isListed means that the request is submitted in one batch with the adjacent ones that have it.
	isListed bool
	// hasEntryIDs reports a recorded status with the saved entries, and belongs to the driver's mutex.
	hasEntryIDs bool
	// status is the latest one, and is guarded by the driver's mutex.
	status client.EntryStatus
}

func (r *request) isAcknowledged() bool {
	return r.status.State != "" && r.status.State != client.StateUnknown
}

func (r *request) lacksEntryIDs() bool { return r.status.State == client.StateSaved && !r.hasEntryIDs }

func (r *request) isFinished() bool {
	return r.isAcknowledged() && !r.status.State.IsPending() && !r.lacksEntryIDs()
}

func (r *request) deriveBody() []byte {
	body := make([]byte, r.BodySize)
	_, _ = rand.NewChaCha8(history.HashBody([]byte(r.key))).Read(body) // It never fails.
	if r.IsEvent {
		writeEvent(body[prefixSize+len(r.Label)+2:])
	}
	if r.Label != "" {
		copy(body[prefixSize:], " "+r.Label+" ")
	}
	return body
}

func (d *driver) selectRequests(isSelected func(*request) bool) (selected []*request) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, r := range d.requests {
		if isSelected(r) {
			selected = append(selected, r)
		}
	}
	return selected
}

// generateRequests creates requests in an open-loop Poisson process.
func (d *driver) generateRequests(ctx context.Context, loadEnd <-chan struct{}) {
	memberCount, totalWeight := d.Layout.Shape.MemberCount, 0.0
	for index := range memberCount {
		totalWeight += 1 / float64(index+rankOffset)
	}
	rate := d.Rate / entriesPerRequest / totalWeight / float64(d.member.Index+rankOffset)
	random, runID := rand.New(rand.NewPCG(d.Seed, uint64(d.member.Index))), history.GetTime()
	requestCount := 0
	drawRequests := func(count int) (requests []*request) {
		for range count {
			requests = append(requests, d.drawRequest(random, fmt.Sprintf("%s/%x/%d", d.name, runID, requestCount)))
			requestCount++
		}
		return requests
	}
	for arrival, arrivalCount := time.Now(), 1; ; arrivalCount++ {
		arrival = arrival.Add(time.Duration(min(random.ExpFloat64()/rate, maxArrivalInterval.Seconds()) * float64(time.Second)))
		for hasArrived := false; !hasArrived; {
			select {
			case <-ctx.Done():
				return
			case <-loadEnd:
				if len(d.Backlogs) == 0 {
					return
				}
			case count := <-d.Backlogs:
				backlog := drawRequests(count)
				for _, r := range backlog {
					r.makePublic(fmt.Sprint(random.IntN(orderingKeyCount))) // A member that is cut off seals nothing.
				}
				d.addRequests(backlog...)
			case <-time.After(time.Until(arrival)):
				hasArrived = true
			}
		}
		d.addRequests(drawRequests(1)...)
		if interval := d.UnrepeatedBatchInterval; interval > 0 && arrivalCount%interval == 0 {
			d.submitUnrepeatedBatch(ctx, drawRequests(unrepeatedBatchSize), arrivalCount/interval%2 == 1)
			d.submitWithoutAudience(ctx, drawRequests(1)[0])
		}
		switch arrivalCount % packInterval {
		case packInterval / 2:
			d.addShortRecords(random, drawRequests(packRecordCount), packOrderingKey)
		case packInterval / 4:
			d.addShortRecords(random, drawRequests(packRecordCount), mergeOrderingKey)
		}
	}
}

func (d *driver) addShortRecords(random *rand.Rand, requests []*request, orderingKey string) {
	recipients := d.drawRecipients(random)
	for _, r := range requests {
		r.OrderingKey, r.IsKeyless = orderingKey, false
		r.makeSealed(random, recipients, maxPackedRecordSize)
	}
	d.addRequests(requests...)
}

func (d *driver) drawRequest(random *rand.Rand, key string) *request {
	r := &request{key: key}
	r.makePublic(fmt.Sprint(random.IntN(orderingKeyCount)))
	r.shouldCancel = random.Float64() < cancelledShare
	if random.Float64() < sealedShare {
		r.makeSealed(random, d.drawRecipients(random), maxRecordSize)
		if revoked := listRevokedMembers(d.Layout); len(revoked) > 0 && random.Float64() < revocableShare {
			r.OrderingKey, r.Recipients = revocableOrderingKey, append(r.Recipients, revoked...)
		} else if random.Float64() < keylessShare {
			r.OrderingKey, r.IsKeyless = "", true
		}
	}
	return r
}

func (d *driver) drawRecipients(random *rand.Rand) (names []string) {
	memberCount := d.Layout.Shape.MemberCount
	for _, index := range random.Perm(memberCount)[:min(memberCount, 1+random.IntN(3))] {
		names = append(names, d.getMemberName(index))
	}
	return names
}

func drawLabel(random *rand.Rand) string { return fmt.Sprintf("TSTU%07d", random.IntN(labelCount)) }

func (r *request) makePublic(orderingKey string) {
	r.Request, r.shouldCancel = history.Request{OrderingKey: orderingKey, BodySize: ledger.MaxPayloadSize}, false
	r.BodyHash = history.HashBody(r.deriveBody())
}

func (r *request) makeSealed(random *rand.Rand, recipients []string, maxSize int) {
	r.Recipients, r.Label, r.BodySize = recipients, drawLabel(random), minRecordSize+random.IntN(maxSize-minRecordSize)
	r.describeBody()
}

func (r *request) describeBody() {
	body := r.deriveBody()
	r.BodyPrefix, r.BodyHash = body[:prefixSize], history.HashBody(body)
}

func (r *request) getSender() int {
	switch r.OrderingKey {
	case packOrderingKey:
		return batchSender
	case "", mergeOrderingKey:
		return batchSender + 2
	case revocableOrderingKey:
		return batchSender + 1
	}
	return int(history.HashBody([]byte(r.OrderingKey))[0]) % senderCount
}

func (d *driver) addRequests(requests ...*request) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.requests = append(d.requests, requests...)
}

// sendRequests submits the unacknowledged requests of the sender's ordering keys,
// oldest first, until one fails.
func (d *driver) sendRequests(ctx context.Context, sender int) error {
	pending := d.selectRequests(func(r *request) bool { return !r.isAcknowledged() && r.getSender() == sender })
	if sender == batchSender && len(pending) > 0 {
		return d.sendBatch(ctx, pending)
	}
	for index, r := range pending {
		if r.isListed {
			list := pending[index:]
			if end := slices.IndexFunc(list, func(r *request) bool { return !r.isListed }); end >= 0 {
				list = list[:end]
			}
			return d.sendBatch(ctx, list)
		}
		d.recordRequest(r)
		err := d.submitRequest(ctx, r)
		if r.OrderingKey == revocableOrderingKey && client.GetStatusCode(err) == http.StatusBadRequest {
			d.swapStatus(r, client.EntryStatus{State: stateRefused})
		}
		if err != nil {
			return err
		}
		d.cancelRequests(ctx, r)
	}
	return nil
}

// sendBatch submits as many of requests as fit in one batch.
func (d *driver) sendBatch(ctx context.Context, requests []*request) error {
	batch := requests[:min(len(requests), client.MaxBatchItemCount)]
	err := d.submitBatch(ctx, batch)
	if err == nil {
		d.cancelRequests(ctx, batch...)
	}
	return err
}

// cancelRequests tries once to cancel those of the acknowledged requests that should be.
func (d *driver) cancelRequests(ctx context.Context, requests ...*request) {
	for _, r := range requests {
		// The first status shows which entries must never be saved.
		if r.shouldCancel && d.readStatus(ctx, r, d.getEntry) == nil {
			_ = d.readStatus(ctx, r, d.member.Client.CancelEntry) // It may be too late.
		}
		r.shouldCancel = false
	}
}

func (d *driver) getEntry(ctx context.Context, id ledger.Hash) (client.EntryStatus, error) {
	return d.member.Client.GetEntry(ctx, id, 0)
}

// readStatus records the status that call returns for r. Unlike a list, it has the entries of a pack.
func (d *driver) readStatus(ctx context.Context, r *request, call func(context.Context, ledger.Hash) (client.EntryStatus, error)) error {
	status, startTime, err := callAPI(ctx, d, func(ctx context.Context) (client.EntryStatus, error) { return call(ctx, d.listIDs(r)[0]) })
	if err == nil {
		d.recordEvent(history.Event{Kind: history.KindStatus, StartTime: startTime, Key: r.key, Status: &status})
		d.swapStatus(r, status)
	}
	return err
}

func (d *driver) recordRequest(r *request) {
	if !r.isRecorded {
		r.isRecorded = true
		d.recordEvent(history.Event{Kind: history.KindRequest, Key: r.key, Request: &r.Request})
	}
}

func (r *request) buildSubmission() client.Submission {
	return client.Submission{Payload: r.deriveBody(), Recipients: r.Recipients, IsPublic: len(r.Recipients) == 0, IdempotencyKey: r.key, OrderingKey: r.OrderingKey}
}

func (d *driver) submitRequest(ctx context.Context, r *request) error {
	status, startTime, err := callAPI(ctx, d, func(ctx context.Context) (client.EntryStatus, error) {
		return d.member.Client.Submit(ctx, r.buildSubmission())
	})
	d.recordResponses(history.Event{StartTime: startTime}, []*request{r}, []client.EntryStatus{status}, err)
	return err
}

func (d *driver) submitBatch(ctx context.Context, requests []*request, extraItems ...client.Submission) error {
	var submissions []client.Submission
	for _, r := range requests {
		d.recordRequest(r)
		submissions = append(submissions, r.buildSubmission())
	}
	statuses, startTime, err := callAPI(ctx, d, func(ctx context.Context) ([]client.EntryStatus, error) {
		return d.member.Client.SubmitBatch(ctx, slices.Concat(submissions, extraItems))
	})
	d.recordResponses(history.Event{StartTime: startTime, Stream: startTime}, requests, statuses, err)
	return err
}

// recordResponses records a copy of event for each request, with err or its status.
func (d *driver) recordResponses(event history.Event, requests []*request, statuses []client.EntryStatus, err error) {
	if err == nil && !d.checkStatusCount(statuses, requests) {
		return
	}
	for index, r := range requests {
		event.Kind, event.Key = history.KindResponse, r.key
		if err != nil {
			event.StatusCode, event.Error = client.GetStatusCode(err), err.Error()
			d.recordEvent(event)
			continue
		}
		event.Status = &statuses[index]
		d.recordEvent(event)
		d.swapStatus(r, statuses[index])
	}
}

// checkStatusCount records a failure and returns false unless each request has a status.
func (d *driver) checkStatusCount(statuses []client.EntryStatus, requests []*request) bool {
	if len(statuses) != len(requests) {
		d.recordEvent(history.Event{Kind: history.KindFailure, Error: fmt.Sprintf("%d statuses for %d requests", len(statuses), len(requests))})
	}
	return len(statuses) == len(requests)
}

func (d *driver) swapStatus(r *request, status client.EntryStatus) (previous client.EntryStatus) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	previous, r.status = r.status, status
	r.hasEntryIDs = r.hasEntryIDs || status.State == client.StateSaved && len(status.EntryIDs) > 0
	return previous
}

func (d *driver) listIDs(requests ...*request) (ids []ledger.Hash) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, r := range requests {
		ids = append(ids, r.status.ID)
	}
	return ids
}

// pollMember reads the tip and the statuses of all pending and some saved requests.
// At random it also repeats a saved request, fetches a proof of it, or reads a list.
func (d *driver) pollMember(ctx context.Context, random *rand.Rand) error {
	if err := d.readTip(ctx); err != nil {
		return err
	}
	polled := d.selectRequests(func(r *request) bool { return r.status.State.IsPending() })
	saved := d.selectRequests(func(r *request) bool { return r.status.State == client.StateSaved })
	if len(saved) == 0 {
		return d.pollStatuses(ctx, polled)
	}
	// A crash is most likely to affect the latest saved requests.
	sample := saved[random.IntN(len(saved))]
	if err := d.pollStatuses(ctx, slices.Concat(polled, saved[max(0, len(saved)-savedSampleSize):], []*request{sample})); err != nil {
		return err
	}
	switch random.IntN(8) {
	case 0:
		if d.Rate > 0 { // A repetition can sync the outbox, which an idle application does not.
			return d.submitRequest(ctx, sample)
		}
	case 1:
		return d.readReceipt(ctx, sample, "")
	case 2:
		return d.readReceipt(ctx, sample, sample.key)
	case 3:
		sealed := slices.DeleteFunc(saved, func(r *request) bool { return len(r.Recipients) == 0 })
		if len(sealed) > 0 {
			r := sealed[random.IntN(len(sealed))]
			return d.readDisclosure(ctx, history.ListedRecord{ID: d.listIDs(r)[0], BodyHash: r.BodyHash})
		}
	case 4:
		return d.probeBlock(ctx, d.streamHeight.Load())
	}
	return nil
}

// pollStatuses records every changed state and every saved one.
func (d *driver) pollStatuses(ctx context.Context, requests []*request) error {
	for _, r := range d.selectRequests((*request).lacksEntryIDs) {
		if d.readStatus(ctx, r, d.getEntry) != nil {
			requests = append(slices.Clip(requests), r)
		}
	}
	return d.readStatuses(ctx, requests, false)
}

// recordFinalStatuses lets the checker tell the requests that are still queued from lost ones.
func (d *driver) recordFinalStatuses(ctx context.Context) error {
	err := d.readStatuses(ctx, d.selectRequests(func(r *request) bool { return r.status.State.IsPending() }), true)
	return errors.Join(err, d.pollStatuses(ctx, nil)) // The second poll reads the entries of newly saved packs.
}

func (d *driver) readStatuses(ctx context.Context, requests []*request, isFinalPoll bool) error {
	for batch := range slices.Chunk(requests, client.MaxBatchItemCount) {
		statuses, startTime, err := callAPI(ctx, d, func(ctx context.Context) ([]client.EntryStatus, error) {
			return d.member.Client.GetEntries(ctx, d.listIDs(batch...), 0)
		})
		if err != nil {
			return err
		}
		if !d.checkStatusCount(statuses, batch) {
			continue
		}
		for index, status := range statuses {
			if previous := d.swapStatus(batch[index], status); isFinalPoll || previous.State != status.State || status.State == client.StateSaved {
				d.recordEvent(history.Event{Kind: history.KindStatus, StartTime: startTime, Key: batch[index].key, Status: &status, IsFinalPoll: isFinalPoll})
			}
		}
	}
	return nil
}
