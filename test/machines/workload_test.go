package machines

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/crypto/seal/sealtest"
	"meridian.example/meridian/ledger"
)

const (
	subscriptionName = "erp"
	postInterval     = 140 * time.Millisecond
	// minRequestTimeout is that of a client whose machine may be frozen.
	minRequestTimeout = 2 * time.Second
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
	// refusedBodies are those of the submissions whose only answer was 503.
	refusedBodies []string
	// replyIDs are the records to member 0 that member 1 has acknowledged.
	replyIDs []ledger.Hash
	// isConsumed has each record that the subscription has returned, and tells whether a machine has confirmed its acknowledgement.
	isConsumed map[ledger.Hash]bool
	// timeoutCounts has the number of timeouts of each operation since its latest success.
	timeoutCounts map[string]int
	answers       []answer
}

// answer is the result of one request to a machine.
type answer struct {
	Operation    string        `json:"operation"`
	MachineIndex int           `json:"machine_index"`
	StartTime    time.Time     `json:"start_time"`
	Duration     time.Duration `json:"duration_ns"`
	// Subject is the start of a body, an ID or a cursor.
	Subject string `json:"subject,omitempty"`
	Error   string `json:"error,omitempty"`
}

func (m *memberTest) startWorkload() *workload {
	ctx, stop := context.WithCancel(m.Context())
	w := &workload{memberTest: m, stop: stop, receiveTimes: map[ledger.Hash]time.Time{}, isConsumed: map[ledger.Hash]bool{}, timeoutCounts: map[string]int{}}
	m.Cleanup(w.stopClients)
	callUntilAnswered(m, "the subscription exists", func(ctx context.Context) (client.Subscription, error) {
		return m.Machines[0].Client.Subscribe(ctx, subscriptionName, client.SubscriptionSettings{})
	})
	for _, step := range []func(context.Context, int){w.postInOrder, w.postOnce, w.consumeRecords} {
		w.loops.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				step(ctx, index)
				time.Sleep(postInterval)
			}
		})
	}
	w.loops.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(postInterval) { // The iterator ends if its first request has no answer.
			for record, err := range m.Members[1].Client.FollowInbox(ctx, client.InboxQuery{}) {
				w.mutex.Lock()
				if err == nil && w.receiveTimes[record.ID].IsZero() {
					w.receiveTimes[record.ID] = time.Now()
				}
				w.mutex.Unlock()
			}
		}
	})
	return w
}

func (w *workload) stopClients() {
	w.stop()
	w.loops.Wait()
}

// callAnyMachine doubles the timeout of an operation after three timeouts without a success, since on a saturated host no machine may meet it.
func callAnyMachine[T any](ctx context.Context, w *workload, operation, subject string, call func(context.Context, *client.Client) (T, error)) (T, error) {
	w.mutex.Lock()
	ctx, cancel := context.WithTimeout(ctx, minRequestTimeout<<min(w.timeoutCounts[operation]/3, 3))
	w.mutex.Unlock()
	defer cancel()
	recorded := answer{Operation: operation, MachineIndex: rand.IntN(machineCount), StartTime: time.Now(), Subject: fmt.Sprintf("%.64s", subject)}
	result, err := call(ctx, w.Machines[recorded.MachineIndex].Client)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if recorded.Duration = time.Since(recorded.StartTime); err == nil {
		w.timeoutCounts[operation] = 0
	} else if recorded.Error = err.Error(); ctx.Err() != nil {
		w.timeoutCounts[operation]++
	}
	w.answers = append(w.answers, recorded)
	return result, err
}

func (w *workload) post(ctx context.Context, submission client.Submission, shouldCancel bool) error {
	posted := acknowledgement{body: string(submission.Payload), postTime: time.Now(), isPublic: submission.IsPublic, isOrdered: submission.IdempotencyKey != "", mayBeCancelled: shouldCancel}
	status, err := callAnyMachine(ctx, w, "submit", cmp.Or(submission.IdempotencyKey, posted.body), func(ctx context.Context, c *client.Client) (client.EntryStatus, error) {
		return c.Submit(ctx, submission)
	})
	if code := client.GetStatusCode(err); code != 0 && code < http.StatusInternalServerError {
		w.Errorf("a submission is refused: %v", err)
	}
	if posted.id = status.ID; err != nil {
		return err
	}
	if shouldCancel {
		_, err = callAnyMachine(ctx, w, "cancel", status.ID.String(), func(ctx context.Context, c *client.Client) (client.EntryStatus, error) {
			return c.CancelEntry(ctx, status.ID)
		})
		posted.isCancelled = err == nil
	} else {
		_, err = callAnyMachine(ctx, w, "get", status.ID.String(), func(ctx context.Context, c *client.Client) (client.Record, error) {
			return c.GetRecord(ctx, status.ID)
		})
	}
	if client.GetStatusCode(err) == http.StatusNotFound {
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
	if index%4 == 0 && client.GetStatusCode(w.post(ctx, submission, false)) == http.StatusServiceUnavailable {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.refusedBodies = append(w.refusedBodies, string(submission.Payload))
	}
}

// consumeRecords makes member 1 send a record, and acknowledges a page of the subscription.
func (w *workload) consumeRecords(ctx context.Context, index int) {
	if index%4 == 0 {
		status, err := w.Members[1].Client.Submit(ctx, client.Submission{Recipients: []string{w.Members[0].Name}, Payload: fmt.Append(nil, "reply ", index)})
		if err == nil {
			w.replyIDs = append(w.replyIDs, status.ID)
		}
	}
	page, err := callAnyMachine(ctx, w, "read", "", func(ctx context.Context, c *client.Client) (client.RecordPage, error) {
		return c.ReadSubscription(ctx, subscriptionName, 0, 0)
	})
	if client.GetStatusCode(err) == http.StatusNotFound || slices.ContainsFunc(page.Records, func(r client.Record) bool { return w.isConsumed[r.ID] }) {
		w.Errorf("a machine has lost the subscription or its cursor: %v", err)
	}
	if len(page.Records) == 0 {
		return
	}
	_, err = callAnyMachine(ctx, w, "acknowledge", page.Cursor, func(ctx context.Context, c *client.Client) (client.Subscription, error) {
		return c.Acknowledge(ctx, subscriptionName, page.Cursor)
	})
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, record := range page.Records {
		w.isConsumed[record.ID] = err == nil
	}
}

// countConfirmations returns the numbers of cancellations and of consumed records that a machine has confirmed.
func (w *workload) countConfirmations() (cancelledCount, consumedCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, a := range w.acknowledged {
		if a.isCancelled {
			cancelledCount++
		}
	}
	for _, isConsumed := range w.isConsumed {
		if isConsumed {
			consumedCount++
		}
	}
	return cancelledCount, consumedCount
}

// waitForConfirmations returns once the workload has done what checkRecords requires.
func (w *workload) waitForConfirmations() {
	w.Helper()
	w.waitUntil("a cancellation and a cursor are confirmed", func(context.Context) bool {
		cancelledCount, consumedCount := w.countConfirmations()
		return cancelledCount > 0 && consumedCount > 0
	})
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

// hasUnsentRecord reports whether a record that was never cancelled is not saved.
func (w *workload) hasUnsentRecord(records []client.Record) bool {
	return slices.ContainsFunc(w.acknowledged, func(a acknowledgement) bool {
		return !a.mayBeCancelled && slices.ContainsFunc(records, func(r client.Record) bool { return r.ID == a.id && r.State != client.StateSaved })
	})
}
