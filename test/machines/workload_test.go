package machines

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/crypto/seal/sealtest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

const (
	subscriptionName = "erp"
	postInterval     = 140 * time.Millisecond
	// requestTimeout is that of a client whose machine may be frozen.
	requestTimeout = 2 * time.Second
)

// acknowledgement is a submission to which some machine has answered 202.
type acknowledgement struct {
	id       ledger.Hash
	body     string
	postTime time.Time
	isPublic bool
	// isOrdered means that every earlier one was acknowledged before this one was posted.
	isOrdered bool
	// isCancelled follows a 200, and mayBeCancelled any other answer to a cancellation.
	isCancelled, mayBeCancelled bool
}

// workload is the clients of member 0, which use its machines at random.
type workload struct {
	*memberTest
	stop  context.CancelFunc
	loops sync.WaitGroup

	mutex        sync.Mutex
	acknowledged []acknowledgement
	// receiveTimes tells when member 1 had a record.
	receiveTimes map[ledger.Hash]time.Time
	// consumedIDs are the records of the subscription that a machine has confirmed as acknowledged.
	consumedIDs map[ledger.Hash]bool
}

func (m *memberTest) startWorkload() *workload {
	ctx, stop := context.WithCancel(m.Context())
	w := &workload{memberTest: m, stop: stop, receiveTimes: map[ledger.Hash]time.Time{}, consumedIDs: map[ledger.Hash]bool{}}
	m.Cleanup(w.stopClients)
	must.Get(m.Machines[0].Client.Subscribe(ctx, subscriptionName, client.SubscriptionSettings{}))
	for _, step := range []func(context.Context, int){w.postInOrder, w.postOnce, w.consumeRecords} {
		w.loops.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				step(ctx, index)
				time.Sleep(postInterval)
			}
		})
	}
	w.loops.Go(func() {
		for record := range m.Members[1].Client.FollowInbox(ctx, client.InboxQuery{}) {
			w.mutex.Lock()
			w.receiveTimes[record.ID] = time.Now()
			w.mutex.Unlock()
		}
	})
	return w
}

func (w *workload) stopClients() {
	w.stop()
	w.loops.Wait()
}

func callAnyMachine[T any](ctx context.Context, w *workload, call func(context.Context, *client.Client) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return call(ctx, w.Machines[rand.IntN(machineCount)].Client)
}

func getStatusCode(err error) int {
	if refusal, isRefusal := errors.AsType[*client.Error](err); isRefusal {
		return refusal.StatusCode
	}
	return 0
}

func (w *workload) post(ctx context.Context, submission client.Submission, shouldCancel bool) error {
	posted := acknowledgement{body: string(submission.Payload), postTime: time.Now(), isPublic: submission.IsPublic, isOrdered: submission.IdempotencyKey != "", mayBeCancelled: shouldCancel}
	status, err := callAnyMachine(ctx, w, func(ctx context.Context, c *client.Client) (client.EntryStatus, error) {
		return c.Submit(ctx, submission)
	})
	if code := getStatusCode(err); code != 0 && code < http.StatusInternalServerError {
		w.Errorf("a submission is refused: %v", err)
	}
	if posted.id = status.ID; err != nil {
		return err
	}
	if shouldCancel {
		_, err = callAnyMachine(ctx, w, func(ctx context.Context, c *client.Client) (client.EntryStatus, error) {
			return c.CancelEntry(ctx, status.ID)
		})
		posted.isCancelled = err == nil
	} else {
		_, err = callAnyMachine(ctx, w, func(ctx context.Context, c *client.Client) (client.Record, error) { return c.GetRecord(ctx, status.ID) })
	}
	if getStatusCode(err) == http.StatusNotFound {
		w.Errorf("a machine does not know an acknowledged submission: %v", err)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.acknowledged = append(w.acknowledged, posted)
	return nil
}

// postInOrder repeats a request until a machine acknowledges it.
func (w *workload) postInOrder(ctx context.Context, index int) {
	submission := client.Submission{Recipients: []string{w.Members[1].Name}, Payload: sealtest.GenerateEvent(index), IdempotencyKey: fmt.Sprint("event-", index)}
	for w.post(ctx, submission, index%7 == 6) != nil && ctx.Err() == nil {
		time.Sleep(postInterval / 4)
	}
}

// postOnce has no idempotency key, so only the machines can prevent a second copy.
func (w *workload) postOnce(ctx context.Context, index int) {
	submission := client.Submission{IsPublic: index%8 == 0, Payload: fmt.Append(nil, "notice ", index)}
	if !submission.IsPublic {
		submission.Recipients = []string{w.Members[1].Name}
	}
	if index%4 == 0 {
		_ = w.post(ctx, submission, false)
	}
}

// consumeRecords makes member 1 send a record, and acknowledges a page of the subscription.
func (w *workload) consumeRecords(ctx context.Context, index int) {
	if index%4 == 0 {
		_, _ = w.Members[1].Client.Submit(ctx, client.Submission{Recipients: []string{w.Members[0].Name}, Payload: fmt.Append(nil, "reply ", index)})
	}
	page, err := callAnyMachine(ctx, w, func(ctx context.Context, c *client.Client) (client.RecordPage, error) {
		return c.ReadSubscription(ctx, subscriptionName, 0, 0)
	})
	if getStatusCode(err) == http.StatusNotFound || slices.ContainsFunc(page.Records, func(r client.Record) bool { return w.consumedIDs[r.ID] }) {
		w.Errorf("a machine has lost the subscription or its cursor: %v", err)
	}
	if len(page.Records) == 0 {
		return
	}
	_, err = callAnyMachine(ctx, w, func(ctx context.Context, c *client.Client) (client.Subscription, error) {
		return c.Acknowledge(ctx, subscriptionName, page.Cursor)
	})
	for _, record := range page.Records {
		w.consumedIDs[record.ID] = err == nil
	}
}

// waitForFlow returns once member 1 has a record that was posted after startTime.
func (w *workload) waitForFlow(startTime time.Time) {
	w.Helper()
	w.waitUntil("a new record arrives", func(context.Context) bool {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		return slices.ContainsFunc(w.acknowledged, func(a acknowledgement) bool {
			return a.postTime.After(startTime) && !w.receiveTimes[a.id].IsZero()
		})
	})
}

func readAllRecords(t testing.TB, read func(cursor string) (client.RecordPage, error)) (records []client.Record) {
	t.Helper()
	for cursor := ""; ; {
		page, err := read(cursor)
		testutil.RequireSuccess(t, err)
		if len(page.Omissions) > 0 {
			t.Errorf("a list has the omissions %+v", page.Omissions)
		}
		if records, cursor = append(records, page.Records...), page.Cursor; len(page.Records) == 0 {
			return records
		}
	}
}

// checkRecords compares what the first count machines and member 1 have with what was acknowledged.
func (w *workload) checkRecords(count int) {
	w.Helper()
	ctx := w.Context()
	var outboxes [][]client.Record
	for _, machine := range w.Machines[:count] {
		w.waitUntil("the queue is empty", func(ctx context.Context) bool {
			status, err := machine.Client.GetStatus(ctx)
			return err == nil && status.QueuedCount == 0
		})
		outboxes = append(outboxes, readAllRecords(w, func(cursor string) (client.RecordPage, error) {
			return machine.Client.ReadOutbox(ctx, client.RecordQuery{After: cursor})
		}))
		isEqual := func(a, b client.Record) bool {
			return a.ID == b.ID && a.State == b.State && a.Height == b.Height && slices.Equal(a.Recipients, b.Recipients) && slices.Equal(a.Body, b.Body)
		}
		testutil.RequireEqual(w, machine.Name+" has the outbox of the first machine", slices.EqualFunc(outboxes[0], outboxes[len(outboxes)-1], isEqual), true)
	}
	inbox := readAllRecords(w, func(cursor string) (client.RecordPage, error) {
		return w.Members[1].Client.ReadInbox(ctx, client.InboxQuery{After: cursor})
	})
	positions := map[string][]int{}
	for position, record := range inbox {
		positions[string(record.Body)] = append(positions[string(record.Body)], position)
		testutil.RequireEqual(w, "FollowsGap", record.FollowsGap, false)
	}
	for height := range must.Get(w.Members[1].GetHeight(ctx)) {
		for _, entry := range must.Get(w.Members[1].Client.GetBlock(ctx, height+1)).Entries {
			positions[string(entry.Payload)] = append(positions[string(entry.Payload)], -1)
		}
	}
	for body, copies := range positions {
		testutil.RequireEqual(w, fmt.Sprintf("copies of %.50q", body), len(copies), 1)
	}
	lastPosition, cancelledCount := -1, 0
	for _, a := range w.acknowledged {
		index := slices.IndexFunc(outboxes[0], func(r client.Record) bool { return r.ID == a.id })
		testutil.RequireEqual(w, fmt.Sprintf("the outbox has %.50q", a.body), index >= 0, true)
		switch state := outboxes[0][index].State; {
		case state == client.StateCancelled && a.mayBeCancelled && len(positions[a.body]) == 0:
			cancelledCount++
		case state != client.StateSaved || a.isCancelled || len(positions[a.body]) == 0:
			w.Errorf("%+v is %s, and has the positions %v", a, state, positions[a.body])
		case a.isOrdered && positions[a.body][0] < lastPosition:
			w.Errorf("%+v precedes an earlier record", a)
		case a.isOrdered:
			lastPosition = positions[a.body][0]
		}
	}
	w.Logf("%d acknowledged submissions, %d of them cancelled; %d records of the subscription", len(w.acknowledged), cancelledCount, len(w.consumedIDs))
	testutil.RequireEqual(w, "the workload has cancelled and consumed records", cancelledCount > 0 && len(w.consumedIDs) > 0, true)
}

func (w *workload) hasCancellation() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.ContainsFunc(w.acknowledged, func(a acknowledgement) bool { return a.isCancelled })
}

// hasUnsentRecord reports whether a record that was never cancelled is not saved.
func (w *workload) hasUnsentRecord(records []client.Record) bool {
	return slices.ContainsFunc(w.acknowledged, func(a acknowledgement) bool {
		return !a.mayBeCancelled && slices.ContainsFunc(records, func(r client.Record) bool { return r.ID == a.id && r.State != client.StateSaved })
	})
}
