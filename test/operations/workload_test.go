package operations

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/tools/devnet"
)

const (
	orderingKeyCount = 2
	// maxQueuedCount is the number of unsaved entries at which a workload waits.
	maxQueuedCount = 3
)

// workload keeps one member's outbox nonempty, also across restarts of the member.
type workload struct {
	member     *node
	task       errgroup.Group
	isStopping atomic.Bool
	// acceptedCount belongs to task while that runs.
	acceptedCount int
	hasAccepted   atomic.Bool
}

func (w *workload) buildSubmission(index int) client.Submission {
	orderingKey := fmt.Sprintf("%s/%d", w.member.Name, index%orderingKeyCount)
	payload := fmt.Sprintf("%s:%d", orderingKey, index)
	return client.Submission{Payload: []byte(payload), IsPublic: true, IdempotencyKey: payload, OrderingKey: orderingKey}
}

// submitEntries repeats each submission until the member accepts it.
func (w *workload) submitEntries(ctx context.Context) error {
	var submitErr error
	for failureCount := 0; submitErr != nil || !w.isStopping.Load(); {
		if status, err := w.member.client.GetStatus(ctx); submitErr != nil || err == nil && status.QueuedCount < maxQueuedCount {
			if _, submitErr = w.member.client.Submit(ctx, w.buildSubmission(w.acceptedCount)); submitErr == nil {
				w.acceptedCount, failureCount = w.acceptedCount+1, 0
				w.hasAccepted.Store(true)
			} else if failureCount++; failureCount > timeoutRounds && w.isStopping.Load() {
				return submitErr
			}
		}
		if err := devnet.SleepUntil(ctx, time.Now().Add(roundDuration/orderingKeyCount)); err != nil {
			return err
		}
	}
	return nil
}

// startLoad starts or resumes the workloads of members, and waits until each has had an entry accepted.
func (d *deployment) startLoad(members ...string) {
	for _, name := range members {
		if d.workloads[name] == nil {
			d.workloads[name] = &workload{member: d.nodes[name]}
		}
		w := d.workloads[name]
		w.isStopping.Store(false)
		w.task.Go(func() error { return w.submitEntries(d.Context()) })
	}
	for _, name := range members {
		d.waitUntil(func() error {
			if !d.workloads[name].hasAccepted.Load() {
				return fmt.Errorf("%s has accepted no entry", name)
			}
			return nil
		})
	}
}

func (d *deployment) stopLoad(member string) {
	d.workloads[member].isStopping.Store(true)
	d.requireSuccess(d.workloads[member].task.Wait())
}

func (d *deployment) waitForEmptyOutbox(member string) {
	d.Helper()
	var status client.Status
	d.waitUntil(func() (err error) {
		if status, err = d.nodes[member].client.GetStatus(d.Context()); err == nil && status.QueuedCount > 0 {
			return fmt.Errorf("%s has %d queued entries, expected 0", member, status.QueuedCount)
		}
		return err
	})
	d.waitForHeight(status.Height)
}

// checkLedger ends the load. Every accepted entry must be saved exactly once and in
// the order of its ordering key, and all running nodes must have the same chain.
func (d *deployment) checkLedger() {
	d.Helper()
	for name := range d.workloads {
		d.stopLoad(name)
	}
	expected, saved, entryCount := map[string][]string{}, map[string][]string{}, 0
	for name, w := range d.workloads {
		d.waitForEmptyOutbox(name)
		entryCount += w.acceptedCount
		replacedCount := 0
		for index := range w.acceptedCount {
			submission := w.buildSubmission(index)
			if d.hasSuccession && d.isReplaced(w.member, submission) {
				replacedCount++
				continue
			}
			expected[submission.OrderingKey] = append(expected[submission.OrderingKey], string(submission.Payload))
		}
		if replacedCount > maxQueuedCount {
			d.Errorf("%d entries of %s have failed as round_replaced, expected at most the %d that were unsaved", replacedCount, name, maxQueuedCount)
		}
	}
	for _, payload := range d.listPayloads() {
		orderingKey, _, _ := strings.Cut(payload, ":")
		saved[orderingKey] = append(saved[orderingKey], payload)
	}
	for orderingKey, payloads := range expected {
		if !slices.Equal(saved[orderingKey], payloads) {
			d.Errorf("ordering key %s has the entries %v, expected %v", orderingKey, saved[orderingKey], payloads)
		}
	}
	for _, n := range d.listRunningNodes() {
		status, err := n.fetchStatus()
		d.requireSuccess(err)
		if expected := d.getBlock(status.Height).Hash; status.Hash != expected {
			d.Errorf("%s has hash %s at height %d, expected %s", n.Name, status.Hash, status.Height, expected)
		}
	}
	d.Logf("checked %d entries in %d blocks", entryCount, d.getHeight())
}

// isReplaced reports whether a succession has made an accepted submission fail. The ledger must then lack it.
func (d *deployment) isReplaced(member *node, submission client.Submission) bool {
	d.Helper()
	var status client.EntryStatus
	d.waitUntil(func() (err error) {
		status, err = member.client.Submit(d.Context(), submission)
		return err
	})
	return status.State == client.StateFailed && status.Reason == "round_replaced"
}

// listPayloads returns the payloads of the whole ledger in order.
func (d *deployment) listPayloads() (payloads []string) {
	for offset := range d.getHeight() {
		for _, entry := range d.getBlock(offset + 1).Entries {
			payloads = append(payloads, string(entry.Payload))
		}
	}
	return payloads
}

// submitEntry queues payload at author, sealed if there are recipients.
func (d *deployment) submitEntry(author, payload string, recipients ...string) client.EntryStatus {
	d.Helper()
	status, err := d.nodes[author].client.Submit(d.Context(), client.Submission{Payload: []byte(payload), Recipients: recipients, IsPublic: len(recipients) == 0})
	d.requireSuccess(err)
	return status
}

// saveEntry is submitEntry followed by a wait until the observer has the entry.
func (d *deployment) saveEntry(author, payload string, recipients ...string) (status client.EntryStatus) {
	d.Helper()
	id := d.submitEntry(author, payload, recipients...).ID
	d.waitUntil(func() (err error) {
		if status, err = d.nodes[author].client.GetEntry(d.Context(), id, roundDuration); err == nil && status.State != client.StateSaved {
			return fmt.Errorf("entry %q of %s has state %s", payload, author, status.State)
		}
		return err
	})
	d.waitForHeight(status.Height)
	return status
}

// expectInbox waits until the inbox of member holds exactly the records
// "AUTHOR: BODY" of expected.
func (d *deployment) expectInbox(member string, expected ...string) {
	d.Helper()
	d.waitUntil(func() error {
		page, err := d.nodes[member].client.ReadInbox(d.Context(), client.InboxQuery{})
		var records []string
		for _, record := range page.Records {
			records = append(records, record.Author+": "+string(record.Body))
		}
		if err == nil && !slices.Equal(records, expected) {
			return fmt.Errorf("inbox of %s has the records %q, expected %q", member, records, expected)
		}
		return err
	})
}
