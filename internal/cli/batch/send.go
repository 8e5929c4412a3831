package batch

import (
	"context"
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/cenkalti/backoff/v5"

	"meridian.example/meridian/client"
	"meridian.example/meridian/ledger"
)

const (
	// maxItemOverhead bounds the JSON of a submission's field names, IDs and time, and
	// maxEscapeLength that of one byte of a key or name.
	maxItemOverhead, maxEscapeLength = 400, 6

	// maxUnavailableDuration is how long status 503 is retried while its message shows no progress.
	maxUnavailableDuration = 30 * time.Second
	initialRetryDelay      = 100 * time.Millisecond
	maxRetryDelay          = 2 * time.Second
	pollInterval           = time.Second
)

// IsBusy reports whether the request that failed with err can succeed later.
func IsBusy(err error) bool {
	code := client.GetStatusCode(err)
	return code == http.StatusTooManyRequests || code == http.StatusServiceUnavailable
}

// RetryWhileBusy repeats request with exponential backoff while the node answers 429, or
// 503 with progress, until ctx ends. It passes each such refusal to onRetry.
func RetryWhileBusy[T any](ctx context.Context, onRetry func(error), request func() (T, error)) (T, error) {
	delays := backoff.NewExponentialBackOff()
	delays.InitialInterval, delays.MaxInterval = initialRetryDelay, maxRetryDelay
	var lastMessage string
	var progressTime time.Time
	return backoff.Retry(ctx, func() (T, error) {
		result, err := request()
		if err != nil && err.Error() != lastMessage {
			lastMessage, progressTime = err.Error(), time.Now()
		}
		if IsBusy(err) && (client.GetStatusCode(err) == http.StatusTooManyRequests || time.Since(progressTime) < maxUnavailableDuration) {
			return result, err
		}
		return result, backoff.Permanent(err)
	}, backoff.WithBackOff(delays), backoff.WithMaxElapsedTime(0), backoff.WithNotify(func(err error, _ time.Duration) { onRetry(err) }))
}

// Sender delivers submissions to a node. All fields are required.
type Sender struct {
	Client *client.Client
	// OnProgress receives the number of submissions that the running method has completed.
	OnProgress func(completedCount int)
	// OnRetry receives each refusal after which the Sender waits.
	OnRetry func(error)
}

// QueueSubmissions queues submissions in order. With or without an error, it returns
// the statuses of the prefix that the node has acknowledged.
func (s Sender) QueueSubmissions(ctx context.Context, submissions []client.Submission) ([]client.EntryStatus, error) {
	var statuses []client.EntryStatus
	for chunkLength := client.MaxBatchItemCount; len(statuses) < len(submissions); chunkLength = min(2*chunkLength, client.MaxBatchItemCount) {
		accepted, err := RetryWhileBusy(ctx, s.OnRetry, func() ([]client.EntryStatus, error) {
			for {
				chunk := selectChunk(submissions[len(statuses):], chunkLength)
				accepted, err := s.Client.SubmitBatch(ctx, chunk)
				if client.GetStatusCode(err) != http.StatusTooManyRequests || !s.shouldSplit(ctx, chunk) {
					return accepted, checkResponse(accepted, len(chunk), err)
				}
				chunkLength = len(chunk) / 2
			}
		})
		if err != nil {
			return statuses, err
		}
		statuses = append(statuses, accepted...)
		s.OnProgress(len(statuses))
	}
	return statuses, nil
}

// shouldSplit reports whether a chunk that the outbox has refused exceeds even an empty
// one. Otherwise it waits: short chunks pack badly, and take the space of urgent records.
func (s Sender) shouldSplit(ctx context.Context, chunk []client.Submission) bool {
	status, err := s.Client.GetStatus(ctx)
	return len(chunk) > 1 && err == nil && status.QueuedCount == 0
}

// selectChunk returns a nonempty prefix of at most maxLength submissions that fits in
// one request.
func selectChunk(submissions []client.Submission, maxLength int) []client.Submission {
	size := 0
	for index, submission := range submissions {
		size += base64.StdEncoding.EncodedLen(len(submission.Payload)) + maxItemOverhead +
			maxEscapeLength*len(submission.IdempotencyKey+submission.OrderingKey+submission.Subject+submission.HandsTo+strings.Join(submission.Recipients, ","))
		if index == maxLength || size > client.MaxBatchBodySize {
			return submissions[:max(index, 1)]
		}
	}
	return submissions
}

func checkResponse(statuses []client.EntryStatus, expectedCount int, err error) error {
	if err == nil && len(statuses) != expectedCount {
		return fmt.Errorf("response has %d statuses, expected %d", len(statuses), expectedCount)
	}
	return err
}

// WaitWhilePending updates statuses in place until none is pending.
func (s Sender) WaitWhilePending(ctx context.Context, statuses []client.EntryStatus) error {
	// window holds the indices of the pending statuses below nextIndex.
	var window []int
	for nextIndex := 0; ; {
		for ; nextIndex < len(statuses) && len(window) < client.MaxBatchItemCount; nextIndex++ {
			if statuses[nextIndex].State.IsPending() {
				window = append(window, nextIndex)
			}
		}
		if s.OnProgress(nextIndex - len(window)); len(window) == 0 {
			return nil
		}
		ids := make([]ledger.Hash, len(window))
		for offset, index := range window {
			ids[offset] = statuses[index].ID
		}
		current, err := RetryWhileBusy(ctx, s.OnRetry, func() ([]client.EntryStatus, error) { return s.Client.GetEntries(ctx, ids, pollInterval) })
		if err := checkResponse(current, len(ids), err); err != nil {
			return err
		}
		var pending []int
		for offset, status := range current {
			statuses[window[offset]] = status
			if status.State == client.StateUnknown {
				return fmt.Errorf("id %s is no longer in the node's outbox", status.ID)
			} else if status.State.IsPending() {
				pending = append(pending, window[offset])
			}
		}
		window = pending
	}
}
