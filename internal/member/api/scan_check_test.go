package api_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/api"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/internal/member/private/inbox/inboxtest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

// resettingNode empties its inbox at a chosen call of Received, and fills it when a request waits.
type resettingNode struct {
	api.Node
	received           *inbox.Scanner
	remainingCallCount int
}

func (n *resettingNode) Received() *inbox.Scanner {
	if n.remainingCallCount--; n.remainingCallCount == 0 {
		must.Succeed(n.received.Reset())
		must.Get(n.received.Update(func(*archive.Transaction) error { return nil }))
	}
	return n.received
}

func (n *resettingNode) Changed() <-chan struct{} {
	must.Succeed(inboxtest.ScanAllBlocks(n.received))
	return n.Node.Changed()
}

func TestArchiveResetDuringARequestGivesNoShortAnswer(t *testing.T) {
	cluster := newCluster(t)
	var resetting resettingNode
	scanOptions := inbox.Options{FS: memfs.New(1), Genesis: cluster.Chain.Genesis}
	node := cluster.StartNode(0, func(options *api.Options) {
		resetting.Node, options.Node, scanOptions.Keyring = options.Node, &resetting, options.Keyring
	})
	saveInitials(t, cluster, startNode(t, cluster, 1), "a", "member-0")
	scanOptions.Ledger = node.Store()
	resetting.received = inboxtest.OpenAndScan(t, inbox.OpenReceived, scanOptions)
	for _, line := range []string{"GET /v1/inbox?count=true", "GET /v1/records", "GET /v1/disclosure?direction=" + string(client.DirectionReceived)} {
		expected := serveRequest(t, node, newRequest(line, "")).Body.String()
		for callCount := 1; resetting.remainingCallCount <= 0; callCount++ {
			resetting.remainingCallCount = callCount
			if response, isAborted := serveAbortableRequest(node.Service, newRequest(line, "")); !isAborted && response.Code != http.StatusServiceUnavailable && response.Body.String() != expected {
				t.Errorf("%s with a reset at call %d: status %d and body %.200q, expected %.200q", line, callCount, response.Code, response.Body, expected)
			}
			testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(resetting.received))
		}
		resetting.remainingCallCount = 0
	}
}

func serveAbortableRequest(handler http.Handler, r *http.Request) (response *httptest.ResponseRecorder, isAborted bool) {
	defer func() {
		cause := recover()
		err, _ := cause.(error)
		if isAborted = errors.Is(err, http.ErrAbortHandler); cause != nil && !isAborted {
			panic(cause)
		}
	}()
	response = httptest.NewRecorder()
	handler.ServeHTTP(response, r)
	return response, false
}
