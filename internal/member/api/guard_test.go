package api_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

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
	delete(operations, "GET /healthz")
	delete(operations, "GET /readyz")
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

func TestEachTokenGrantsOnlyItsOperations(t *testing.T) {
	node := startNode(t, newCluster(t), 0, func(o *api.Options) {
		o.GetTokens = getScopedTokens
	})
	const probes, common = "GET /(healthz|readyz)", "|GET /v1/(status|health|openapi.yaml)"
	for token, permitted := range map[string]string{
		"":        probes,
		"metrics": probes + common + "|GET /metrics",
		"post":    probes + common + "|POST /v1/(entries|records|batch|batch/status|documents|file-hashes)|(GET|DELETE) /v1/entries/{id}|GET /v1/(members|documents/estimate)",
		"read":    probes + "|GET /metrics|GET /v1/.*|POST /v1/batch/status|PUT /v1/subscriptions/{name}|POST /v1/subscriptions/{name}/ack",
	} {
		for operation := range node.Service.ListOperations() {
			// The unknown parameter ends every authorized request with status 400.
			r := newRequest(operation+"?unknown", "")
			r.Header.Set("Authorization", "Bearer "+token)
			expected := http.StatusForbidden
			if regexp.MustCompile("^(" + permitted + ")$").MatchString(operation) {
				expected = http.StatusBadRequest
			} else if token == "" {
				expected = http.StatusUnauthorized
			}
			if code := serveRequest(t, node, r).Code; code != expected {
				t.Errorf("%s with token %q: status is %d, expected %d", operation, token, code, expected)
			}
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

func TestSaturatedClassesStarveNoOther(t *testing.T) {
	node := startNode(t, newCluster(t), 0)
	submission := client.Submission{Payload: []byte("x"), IsPublic: true}
	id := must.Get(node.Client.Submit(t.Context(), submission)).ID
	ctx, cancel := context.WithCancel(t.Context())
	var handlers sync.WaitGroup
	defer handlers.Wait()
	defer cancel()
	const stalledUploadCount = 12
	responses := make(chan *httptest.ResponseRecorder, api.MaxStreamCount+api.MaxLongPollCount+api.MaxFilteredPollCount+3+stalledUploadCount)
	startRequest := func(r *http.Request) {
		handlers.Go(func() {
			response := httptest.NewRecorder()
			node.Service.ServeHTTP(response, r.WithContext(ctx))
			responses <- response
		})
	}
	for line, limit := range map[string]int{
		"GET /v1/events": api.MaxStreamCount, "GET /v1/entries/" + id.String() + "?wait=10m": api.MaxLongPollCount,
		"GET /v1/inbox?author=member-1&wait=10m": api.MaxFilteredPollCount,
	} {
		for range limit + 1 {
			startRequest(newRequest(line, ""))
		}
	}
	for range stalledUploadCount {
		r := newRequest("POST /v1/batch", "")
		var upload *io.PipeWriter
		r.Body, upload = io.Pipe()
		context.AfterFunc(ctx, func() { upload.CloseWithError(io.ErrUnexpectedEOF) })
		startRequest(r)
		must.Get(upload.Write([]byte(`{"items":[{"payload":"eA==","public":true}]}`)))
	}
	for range 3 {
		if response := <-responses; response.Code != http.StatusServiceUnavailable || response.Header().Get("Retry-After") == "" {
			t.Errorf("request above the limit: response is %+v, expected 503 with Retry-After", response)
		}
	}
	unauthenticated := newRequest("GET /v1/events", "")
	unauthenticated.Header.Del("Authorization")
	if code := serveRequest(t, node, unauthenticated).Code; code != http.StatusUnauthorized {
		t.Errorf("status without a token is %d in a saturated class, expected 401", code)
	}
	must.Get(node.Client.Submit(ctx, submission))
	must.Get(node.Client.SubmitBatch(ctx, []client.Submission{submission}))
	for _, path := range []string{"/metrics", "/healthz", "/v1/health", "/v1/status", "/v1/inbox", "/v1/inbox?query=a", "/v1/entries/" + id.String()} {
		if code := serveRequest(t, node, newRequest("GET "+path, "")).Code; code != http.StatusOK {
			t.Errorf("%s: status is %d, expected 200", path, code)
		}
	}
	cancel()
	handlers.Wait()
	if count := must.Get(node.Client.GetStatus(t.Context())).QueuedCount; count != 3 {
		t.Errorf("%d entries are queued, expected 3 and none from a truncated body", count)
	}
}

func TestEmptyTokenGrantsNothing(t *testing.T) {
	node := newCluster(t).StartNode(0, func(options *api.Options) {
		options.GetTokens = func() map[string]api.Permission {
			return map[string]api.Permission{"": api.PermissionAll, apitest.Token: api.PermissionAll}
		}
	})
	request := newRequest("GET /v1/status", "")
	request.Header.Set("Authorization", "Bearer ")
	if code := serveRequest(t, node, request).Code; code != http.StatusUnauthorized {
		t.Errorf("status is %d, expected 401", code)
	}
}

func TestReplacedTokenEndsItsLongPollAndItsStream(t *testing.T) {
	for target, expectedCode := range map[string]int{"/v1/inbox?wait=10m": http.StatusUnauthorized, "/v1/events": http.StatusOK, "/v1/events?from=1": http.StatusOK} {
		var isReplaced atomic.Bool
		cluster := newCluster(t)
		node := cluster.StartNode(0, func(options *api.Options) {
			options.GetTokens = func() map[string]api.Permission {
				if isReplaced.Swap(true) {
					return nil
				}
				return getScopedTokens()
			}
		})
		cluster.PublishBlock(cluster.Chain.AppendBlock())
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		response, served := httptest.NewRecorder(), make(chan struct{})
		go func() {
			defer close(served)
			node.Service.ServeHTTP(response, newRequest("GET "+target, "").WithContext(ctx))
		}()
		for isServed := false; !isServed; {
			select {
			case <-served:
				isServed = true
			case <-time.After(10 * time.Millisecond):
				cluster.PublishBlock(cluster.Chain.AppendBlock())
			}
		}
		if ctx.Err() != nil || response.Code != expectedCode || strings.Contains(response.Body.String(), "data:") {
			t.Errorf("%s ends with status %d, context error %v and body %.100q, expected %d without an error or an event", target, response.Code, ctx.Err(), response.Body, expectedCode)
		}
		cancel()
	}
}

func getScopedTokens() map[string]api.Permission {
	return map[string]api.Permission{"metrics": api.PermissionMetrics, "post": api.PermissionPost, "read": api.PermissionRead, apitest.Token: api.PermissionAll}
}

func TestMetricsTokenCannotTellAnActiveMemberFromAnIdleOne(t *testing.T) {
	var responses [2]string
	cluster := newCluster(t)
	setTokens := func(o *api.Options) { o.GetTokens = getScopedTokens }
	idle, active := startNode(t, cluster, 1, setTokens), startNode(t, cluster, 0, setTokens)
	submitRecord(t, active, "saved", "member-0")
	cluster.SaveQueuedEntries()
	serveRequest(t, active, newRequest("GET /v1/inbox", ""))
	submitRecord(t, active, "queued", "member-0")
	for index, node := range []*apitest.Node{idle, active} {
		for _, path := range []string{"/metrics", "/v1/status", "/v1/health"} {
			request := newRequest("GET "+path, "")
			request.Header.Set("Authorization", "Bearer metrics")
			responses[index] += strings.ReplaceAll(serveRequest(t, node, request).Body.String(), "member-1", "member-0")
		}
	}
	if responses[0] != responses[1] || !strings.Contains(responses[0], "meridian_member_height 1") {
		t.Errorf("an idle member responds\n%s\nand an active one\n%s", responses[0], responses[1])
	}
}
