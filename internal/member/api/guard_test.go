package api_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"sync"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/api"
	"meridian.example/meridian/internal/member/api/apitest"
	"meridian.example/meridian/internal/must"
)

func TestSourceChecks(t *testing.T) {
	cluster := newCluster(t)
	local, remote := startNode(t, cluster, 0), startNode(t, cluster, 1, func(o *api.Options) { o.AllowRemote = true })
	const host, peer = "localhost:7400", "[::1]:50000"
	for _, test := range []struct {
		host, peer, header    string
		localCode, remoteCode int
	}{
		{host, peer, "Origin: http://" + host, 200, 200},
		{"[::1]:7400", peer, "Sec-Fetch-Site: none", 200, 200},
		{"127.0.0.1", peer, "Sec-Fetch-Site: same-origin", 200, 200},
		{"rebound.invalid:7400", peer, "Sec-Fetch-Site: same-origin", 403, 200},
		{"localhost.rebound.invalid", peer, "Accept: */*", 403, 200},
		{"127.0.0.1.rebound.invalid", peer, "Accept: */*", 403, 200},
		{"0.0.0.0:7400", peer, "Accept: */*", 403, 200},
		{host, "192.0.2.1:50000", "X-Forwarded-For: 127.0.0.1", 403, 200},
		{host, peer, "Origin: http://localhost:7401", 403, 403},
		{host, peer, "Origin: null", 403, 403},
		{host, peer, "Sec-Fetch-Site: same-site", 403, 403},
		{host, peer, "Sec-Fetch-Site: cross-site", 403, 403},
	} {
		for node, expected := range map[*apitest.Node]int{local: test.localCode, remote: test.remoteCode} {
			r := newRequest("GET /v1/status", "", test.header)
			r.Host, r.RemoteAddr = test.host, test.peer
			if code := serveRequest(t, node, r).Code; code != expected {
				t.Errorf("%+v: status is %d, expected %d", test, code, expected)
			}
		}
	}
}

func TestUnauthenticatedResponsesAreIdentical(t *testing.T) {
	cluster := newCluster(t)
	idle, busy := startNode(t, cluster, 0), startNode(t, cluster, 1)
	id := must.Get(busy.Client.Submit(t.Context(), client.Submission{Payload: []byte("x"), IsPublic: true})).ID
	cluster.SaveQueuedEntries()
	var expected *httptest.ResponseRecorder
	operations := busy.Service.ListOperations()
	operations["GET /unknown"] = nil
	for operation := range operations {
		for _, authorization := range []string{"", "Bearer", "Bearer " + apitest.Token[1:], "Bearer " + apitest.Token + "x", "Basic " + apitest.Token} {
			for _, node := range []*apitest.Node{idle, busy} {
				r := newRequest(strings.NewReplacer("{id}", id.String(), "{height}", "1").Replace(operation), "x")
				r.Header.Set("Authorization", authorization)
				response := serveRequest(t, node, r)
				if expected == nil {
					expected = response
				}
				if response.Code != http.StatusUnauthorized || !reflect.DeepEqual(response, expected) {
					t.Fatalf("%s with %q: response is %+v, expected 401 and %+v", operation, authorization, response, expected)
				}
			}
		}
	}
}

func TestUnusableTokenIsRefused(t *testing.T) {
	for _, token := range []string{"", "two words", "line\r"} {
		if _, err := api.New(api.Options{Token: token}); err == nil {
			t.Errorf("token %q is accepted", token)
		}
	}
}

func TestConsoleNeedsSourceCheckButNoToken(t *testing.T) {
	node := startNode(t, newCluster(t), 0, func(o *api.Options) {
		o.Console = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) })
	})
	for r, expected := range map[*http.Request]int{
		newRequest("GET /", ""):                               204,
		newRequest("GET /", "", "Sec-Fetch-Site: cross-site"): 403,
		newRequest("GET /metrics", ""):                        401,
		newRequest("GET /v1/status", ""):                      401,
	} {
		r.Header.Del("Authorization")
		response := httptest.NewRecorder()
		if node.Service.ServeHTTP(response, r); response.Code != expected {
			t.Errorf("%s: status is %d, expected %d", r.URL, response.Code, expected)
		}
	}
}

func TestConcurrencyLimits(t *testing.T) {
	node := startNode(t, newCluster(t), 0)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for range api.MaxStreamCount {
		openStream(ctx, t, node, "")
	}
	if response := serveRequest(t, node, newRequest("GET /v1/events", "")); response.Code != http.StatusServiceUnavailable || response.Header().Get("Retry-After") == "" {
		t.Errorf("stream above the limit: response is %+v, expected 503 with Retry-After", response)
	}
	var handlers sync.WaitGroup
	for range api.MaxRequestCount {
		r := newRequest("POST /v1/entries", "")
		var upload *io.PipeWriter
		r.Body, upload = io.Pipe()
		context.AfterFunc(ctx, func() { upload.CloseWithError(io.ErrUnexpectedEOF) })
		handlers.Go(func() { node.Service.ServeHTTP(httptest.NewRecorder(), r) })
		must.Get(upload.Write([]byte("partial body")))
	}
	_, err := node.Client.GetStatus(t.Context())
	requireStatusCode(t, err, http.StatusServiceUnavailable)
	unauthenticated := newRequest("GET /v1/status", "")
	unauthenticated.Header.Del("Authorization")
	if code := serveRequest(t, node, unauthenticated).Code; code != http.StatusUnauthorized {
		t.Errorf("status without a token is %d under load, expected 401", code)
	}
	cancel()
	handlers.Wait()
	if status := must.Get(node.Client.GetStatus(t.Context())); status.QueuedCount != 0 {
		t.Errorf("%d truncated bodies were queued", status.QueuedCount)
	}
}
