package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/api/apitest"
)

func connectToHandler(t *testing.T, handler http.HandlerFunc) *client.Client {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	c, err := client.New(server.URL+"/", "token\r\n")
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestNewRefusesInvalidArguments(t *testing.T) {
	for baseURL, token := range map[string]string{"node.invalid:80": "t", "ftp://node.invalid": "t", "http://node.invalid/#t": "t", "http://node.invalid": "\n"} {
		if _, err := client.New(baseURL, token); err == nil {
			t.Errorf("New(%q, %q) succeeds", baseURL, token)
		}
	}
}

func TestInvalidSubmissionIsRefused(t *testing.T) {
	cluster := apitest.NewCluster()
	defer cluster.Close()
	c := cluster.StartNode(0).Client
	for _, submission := range []client.Submission{{Recipients: []string{}}, {IdempotencyKey: "a\r\nb: c"}, {IdempotencyKey: "\xff"}, {OrderingKey: "a "}} {
		submission.Payload = []byte("confidential")
		_, err := c.Submit(t.Context(), submission)
		_, batchErr := c.SubmitBatch(t.Context(), []client.Submission{submission})
		if client.GetStatusCode(err) != http.StatusBadRequest || client.GetStatusCode(batchErr) != http.StatusBadRequest {
			t.Errorf("%+v: errors are %v and %v, expected status 400", submission, err, batchErr)
		}
	}
}

func TestRedirectIsNotFollowed(t *testing.T) {
	c := connectToHandler(t, http.RedirectHandler("/login", http.StatusFound).ServeHTTP)
	if _, err := c.GetStatus(t.Context()); client.GetStatusCode(err) != http.StatusFound || !strings.Contains(err.Error(), "not from a Meridian") {
		t.Errorf("error is %v", err)
	}
}

func TestStreamResumesAndDetectsGaps(t *testing.T) {
	exchanges := []struct {
		from       string
		statusCode int
		body       string
	}{
		{"", 200, `{"height":4}`},
		{"5", 200, ": heartbeat\n\nid: 5\ndata: {\"height\":5}\n\nid: 6\ndata: {\"hei"},
		{"6", 503, `{"error":"starting"}`},
		{"6", 200, "data: {\"height\":6}\n\ndata: {\"height\":8}\n\n"},
	}
	var requestCount atomic.Int32
	c := connectToHandler(t, func(w http.ResponseWriter, r *http.Request) {
		exchange := exchanges[requestCount.Add(1)-1]
		if from := r.URL.Query().Get("from"); from != exchange.from {
			t.Errorf("from is %q, expected %q", from, exchange.from)
		}
		w.WriteHeader(exchange.statusCode)
		fmt.Fprint(w, exchange.body)
	})
	var results []string
	for block, err := range c.StreamBlocks(t.Context(), 0) {
		results = append(results, fmt.Sprint(block.Height, err))
	}
	if expected := []string{"5 <nil>", "6 <nil>", "0 event has height 8, expected 7"}; !slices.Equal(results, expected) {
		t.Errorf("results are %q, expected %q", results, expected)
	}
}

func TestStreamEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	c := connectToHandler(t, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "data: {\"height\":1}\n\n") })
	var err error
	for _, err = range c.StreamBlocks(ctx, 1) {
		cancel()
	}
	if !errors.Is(err, context.Canceled) {
		t.Errorf("last error is %v, expected context.Canceled", err)
	}
}
