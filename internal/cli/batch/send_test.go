package batch

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/api/apitest"
	"meridian.example/meridian/internal/must"
)

type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func startSender(t *testing.T) (*apitest.Cluster, *apitest.Node, Sender) {
	cluster := apitest.NewCluster()
	t.Cleanup(cluster.Close)
	node := cluster.StartNode(0)
	return cluster, node, Sender{Client: node.Client, OnProgress: func(int) {}, OnRetry: func(error) {}}
}

func TestResumeAfterUnavailableNodeAndLostResponse(t *testing.T) {
	_, node, sender := startSender(t)
	transport, requestCount := node.Client.HTTPClient.Transport, 0
	node.Client.HTTPClient.Transport = transportFunc(func(r *http.Request) (*http.Response, error) {
		if requestCount++; requestCount == 1 {
			return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: http.NoBody}, nil
		}
		response, err := transport.RoundTrip(r)
		if err == nil && requestCount == 3 {
			return nil, errors.Join(errors.New("connection reset"), response.Body.Close())
		}
		return response, err
	})
	text := strings.Repeat("{}\n", 1100)
	first, err := sender.QueueSubmissions(t.Context(), buildLines(Options{IsPublic: true}, text))
	if err == nil || len(first) != client.MaxBatchItemCount {
		t.Fatalf("first run has %d statuses and error %v, expected %d and an error", len(first), err, client.MaxBatchItemCount)
	}
	second := must.Get(sender.QueueSubmissions(t.Context(), buildLines(Options{IsPublic: true}, text)))
	entries := node.ListQueuedEntries()
	if len(entries) != 1100 {
		t.Fatalf("outbox has %d entries, expected 1100", len(entries))
	}
	for index, entry := range entries {
		if entry.ID() != second[index].ID {
			t.Fatalf("entry %d of the outbox is out of order", index)
		}
	}
}

func TestBatchLargerThanTheOutbox(t *testing.T) {
	cluster, node, sender := startSender(t)
	const totalCount = apitest.MaxQueuedEntries + 100
	var retryCount, completedCount int
	sender.OnRetry = func(err error) {
		if queuedCount := node.Writer().GetQueuedCount(); queuedCount != client.MaxBatchItemCount {
			t.Errorf("sender waits after %v with %d queued entries, expected one chunk", err, queuedCount)
		}
		retryCount++
		cluster.SaveQueuedEntries()
	}
	statuses := must.Get(sender.QueueSubmissions(t.Context(), buildLines(Options{IsPublic: true, IsUnordered: true}, strings.Repeat("{}\n", totalCount))))
	sender.OnProgress = func(count int) {
		completedCount = count
		if count == client.MaxBatchItemCount {
			cluster.SaveQueuedEntries()
		}
	}
	if err := sender.WaitWhilePending(t.Context(), statuses); err != nil || retryCount != 1 || completedCount != totalCount {
		t.Errorf("error is %v after %d retries and %d saved, expected 1 and %d", err, retryCount, completedCount, totalCount)
	}
}

func TestLargeRecordsAreSplitAcrossRequests(t *testing.T) {
	_, _, sender := startSender(t)
	line := fmt.Sprintf("%q\n", strings.Repeat("a", client.MaxRecordSize-2))
	options := Options{Recipients: []string{"member-1"}, OrderingKey: strings.Repeat("<", client.MaxKeySize)}
	if statuses, err := sender.QueueSubmissions(t.Context(), buildLines(options, strings.Repeat(line, 60))); err != nil || len(statuses) != 60 {
		t.Errorf("result has %d statuses and error %v, expected 60", len(statuses), err)
	}
}

func TestWaitFailsOnUnknownID(t *testing.T) {
	_, _, sender := startSender(t)
	if err := sender.WaitWhilePending(t.Context(), []client.EntryStatus{{State: client.StateQueued}}); err == nil || !strings.Contains(err.Error(), "no longer") {
		t.Errorf("error is %v, expected one about the outbox", err)
	}
}

func TestRetryEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := RetryWhileBusy(ctx, func(error) { cancel() }, func() (int, error) { return 0, &client.Error{StatusCode: http.StatusTooManyRequests} })
	if !errors.Is(err, context.Canceled) {
		t.Errorf("error is %v, expected %v", err, context.Canceled)
	}
}

func TestRetryEndsWhenTheNodeMakesNoProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const progressDuration = 5 * time.Minute
		startTime := time.Now()
		_, err := RetryWhileBusy(t.Context(), func(error) {}, func() (int, error) {
			return 0, &client.Error{StatusCode: http.StatusServiceUnavailable, Message: min(time.Since(startTime), progressDuration).String()}
		})
		delay := time.Since(startTime) - progressDuration - maxUnavailableDuration
		if client.GetStatusCode(err) != http.StatusServiceUnavailable || delay < 0 || delay > 3*maxRetryDelay {
			t.Errorf("error is %v, %v after the expected time", err, delay)
		}
	})
}

func TestFullOutboxDoesNotShortenPacks(t *testing.T) {
	cluster, node, sender := startSender(t)
	sender.OnRetry = func(error) { cluster.SaveQueuedEntries() }
	var progress []int
	sender.OnProgress = func(count int) { progress = append(progress, count) }
	must.Get(sender.QueueSubmissions(t.Context(), buildLines(Options{Recipients: []string{"member-1"}}, strings.Repeat("{}\n", 2000))))
	cluster.SaveQueuedEntries()
	entryCount := 0
	for _, block := range cluster.Chain.Blocks {
		entryCount += len(block.Entries)
	}
	if !slices.Equal(progress, []int{1000, 2000}) || entryCount > 50 || node.Writer().GetQueuedCount() > 0 {
		t.Errorf("progress is %v with %d entries, expected two packed chunks of 1,000", progress, entryCount)
	}
}

func TestChunkThatExceedsAnEmptyOutboxIsSplit(t *testing.T) {
	cluster, _, sender := startSender(t)
	cluster.MaxQueuedEntries = 15
	sender.Client = cluster.StartNode(1).Client
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	sender.OnRetry = func(error) { cancel() }
	submissions := slices.Repeat([]client.Submission{{Payload: []byte("gate in"), Recipients: []string{"member-1"}}}, 16)
	if statuses, err := sender.QueueSubmissions(ctx, submissions); len(statuses) != 8 {
		t.Errorf("%d submissions are queued with error %v, expected 8", len(statuses), err)
	}
}
