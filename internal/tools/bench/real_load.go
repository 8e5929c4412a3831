package bench

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/ledger"
)

// listPollInterval is the resolution of the save times in a list, except for the last of each
// batch, and the time between two offers of a batch to a full outbox.
const listPollInterval = 5 * time.Second

// retryWhileUnavailable repeats request for as long as it fails with status 503.
func retryWhileUnavailable[T any](ctx context.Context, request func() (T, error)) (response T, err error) {
	waitErr := devnet.WaitUntil(ctx, func() bool {
		response, err = request()
		return client.GetStatusCode(err) != http.StatusServiceUnavailable
	})
	return response, errors.Join(waitErr, err)
}

// postRecords posts each record at its scheduled time, and the end marker once all are saved.
// Records without an ordering key have a client of their own, so that a list delays no others.
func (r *realMemberRun) postRecords(ctx context.Context) error {
	w := r.workload
	var listed, unkeyed, keyed []*entryOutcome
	for index := range r.result.Submissions {
		switch record := &r.result.Submissions[index]; {
		case w.arrivals[record.Index].isListed:
			listed = append(listed, record)
		case w.getOrderingKey(record.Index) == "":
			unkeyed = append(unkeyed, record)
		default:
			keyed = append(keyed, record)
		}
	}
	tasks, recordContext := errgroup.WithContext(ctx)
	tasks.Go(func() error { return r.postLiveRecords(recordContext, keyed, tasks) })
	tasks.Go(func() error {
		if err := r.postList(recordContext, listed, tasks); err != nil {
			return err
		}
		return r.postLiveRecords(recordContext, unkeyed, tasks)
	})
	if err := tasks.Wait(); err != nil {
		return err
	}
	_, err := r.submit(ctx, client.Submission{IsPublic: true, Payload: w.generateEndMarker(r.member), IdempotencyKey: "end"})
	return err
}

func (r *realMemberRun) submit(ctx context.Context, request client.Submission) (client.EntryStatus, error) {
	return retryWhileUnavailable(ctx, func() (client.EntryStatus, error) { return r.client.Submit(ctx, request) })
}

func (r *realMemberRun) newSubmission(index int) client.Submission {
	request := client.Submission{Payload: r.workload.generatePayload(index), IdempotencyKey: strconv.Itoa(index), OrderingKey: r.workload.getOrderingKey(index)}
	for _, recipient := range r.workload.listRecipients(index) {
		request.Recipients = append(request.Recipients, r.getName(recipient))
	}
	return request
}

// postLiveRecords sends one request per record, and adds a task that waits for it to tasks.
func (r *realMemberRun) postLiveRecords(ctx context.Context, records []*entryOutcome, tasks *errgroup.Group) error {
	for _, record := range records {
		request := r.newSubmission(record.Index)
		if err := devnet.SleepUntil(ctx, r.workload.startTime.Add(r.workload.arrivals[record.Index].offset)); err != nil {
			return err
		}
		switch status, err := r.submit(ctx, request); {
		case client.GetStatusCode(err) == http.StatusTooManyRequests:
			record.IsRejected = true
		case err != nil:
			return fmt.Errorf("post record %d: %w", record.Index, err)
		default:
			record.ID, record.AcceptedOffset = status.ID, time.Since(r.workload.startTime)
			tasks.Go(func() error { return r.waitUntilSaved(ctx, record) })
		}
	}
	return nil
}

// postList sends records in the largest batches, and adds a task that waits for each to tasks.
func (r *realMemberRun) postList(ctx context.Context, records []*entryOutcome, tasks *errgroup.Group) error {
	for batch := range slices.Chunk(records, client.MaxBatchItemCount) {
		requests := make([]client.Submission, len(batch))
		for index, record := range batch {
			requests[index] = r.newSubmission(record.Index)
		}
		statuses, err := r.submitBatch(ctx, requests)
		if err != nil {
			return fmt.Errorf("post the batch that starts with record %d: %w", batch[0].Index, err)
		}
		for index, record := range batch {
			record.ID = statuses[index].ID
		}
		tasks.Go(func() error { return r.waitUntilBatchSaved(ctx, batch) })
	}
	return nil
}

// submitBatch waits for room in a full outbox, because a list is done only when all of it is saved.
func (r *realMemberRun) submitBatch(ctx context.Context, requests []client.Submission) ([]client.EntryStatus, error) {
	for {
		statuses, err := retryWhileUnavailable(ctx, func() ([]client.EntryStatus, error) { return r.client.SubmitBatch(ctx, requests) })
		if client.GetStatusCode(err) != http.StatusTooManyRequests {
			return statuses, err
		}
		if err := devnet.SleepUntil(ctx, time.Now().Add(listPollInterval)); err != nil {
			return nil, err
		}
	}
}

func (r *realMemberRun) waitUntilSaved(ctx context.Context, record *entryOutcome) error {
	status, err := r.client.WaitUntilSaved(ctx, record.ID)
	if err != nil && !errors.Is(err, client.ErrNotSaved) {
		return fmt.Errorf("get the status of record %d: %w", record.Index, err)
	}
	r.applyStatus(record, status)
	return nil
}

func (r *realMemberRun) waitUntilBatchSaved(ctx context.Context, batch []*entryOutcome) (err error) {
	for len(batch) > 0 && err == nil {
		batch, err = r.updateStatuses(ctx, batch, listPollInterval)
	}
	return err
}

// updateStatuses applies the statuses of batch, once none is pending or after wait, and
// returns the pending records.
func (r *realMemberRun) updateStatuses(ctx context.Context, batch []*entryOutcome, wait time.Duration) (pending []*entryOutcome, err error) {
	ids := make([]ledger.Hash, len(batch))
	for index, record := range batch {
		ids[index] = record.ID
	}
	statuses, err := retryWhileUnavailable(ctx, func() ([]client.EntryStatus, error) { return r.client.GetEntries(ctx, ids, wait) })
	if err != nil {
		return nil, fmt.Errorf("get the statuses of %d records from record %d on: %w", len(batch), batch[0].Index, err)
	}
	for index, record := range batch {
		if r.applyStatus(record, statuses[index]); statuses[index].State.IsPending() {
			pending = append(pending, record)
		}
	}
	return pending, nil
}

// applyStatus leaves a record that is neither saved nor pending without offsets, so it counts as lost.
func (r *realMemberRun) applyStatus(record *entryOutcome, status client.EntryStatus) {
	record.Attempts, record.Collisions, record.QueuedOffset = status.Attempts, status.Collisions, 0
	switch offset := time.Since(r.workload.startTime); {
	case status.State == client.StateSaved:
		record.SavedOffset, record.Position, record.EntryIDs = offset, position{status.Height, status.Index}, status.EntryIDs
	case status.State.IsPending():
		record.QueuedOffset = offset
	}
}

// recordFinalStatuses asks once more about the accepted records that are not saved.
func (r *realMemberRun) recordFinalStatuses(ctx context.Context) error {
	var unsaved []*entryOutcome
	for index := range r.result.Submissions {
		if record := &r.result.Submissions[index]; record.ID != (ledger.Hash{}) && !record.isSaved() {
			unsaved = append(unsaved, record)
		}
	}
	for batch := range slices.Chunk(unsaved, client.MaxBatchItemCount) {
		if _, err := r.updateStatuses(ctx, batch, 0); err != nil {
			return err
		}
	}
	return nil
}
