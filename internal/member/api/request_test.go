package api_test

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"reflect"
	"strings"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/must"
)

func TestOpenAPIDocumentMatchesRoutes(t *testing.T) {
	node := startNode(t, newCluster(t), 0)
	described := map[string][]string{}
	for path, item := range document.Paths.Map() {
		for method, operation := range item.Operations() {
			names := []string{}
			for _, parameter := range operation.Parameters {
				if parameter.Value.In == "query" {
					names = append(names, parameter.Value.Name)
				}
			}
			described[method+" "+path] = names
		}
	}
	if served := node.Service.ListOperations(); !reflect.DeepEqual(served, described) {
		t.Errorf("served operations are %v, described ones %v", served, described)
	}
	if serveRequest(t, node, newRequest("GET /v1/openapi.yaml", "")).Body.String() != string(must.Get(os.ReadFile("openapi.yaml"))) {
		t.Error("the served document differs from openapi.yaml")
	}
}

func TestInvalidRequestsQueueNothing(t *testing.T) {
	node := startNode(t, newCluster(t), 0)
	id := strings.Repeat("ab", 32)
	const validItem = `{"payload":"eA==","public":true}`
	newBatch := func(items string) *http.Request {
		return newRequest("POST /v1/batch", `{"items":[`+validItem+","+items+"]}")
	}
	chunked := newRequest("POST /v1/entries", strings.Repeat("x", 1025))
	chunked.ContentLength = -1
	for _, test := range []struct {
		request *http.Request
		code    int
		message string
	}{
		{newRequest("GET /", ""), 404, "does not exist"},
		{newRequest("GET /v1/status/", ""), 404, "does not exist"},
		{newRequest("GET /v1//status", ""), 404, "does not exist"},
		{newRequest("OPTIONS /v1/entries", ""), 405, "expected POST"},
		{newRequest("POST /v1/entries", ""), 400, "empty"},
		{newRequest("POST /v1/entries", strings.Repeat("x", 1025)), 413, "1025 bytes"},
		{chunked, 413, "1024 bytes"},
		{newRequest("POST /v1/entries?to=member-1", "x"), 400, "unknown"},
		{newRequest("POST /v1/entries?to=%zz", "x"), 400, "malformed"},
		{newRequest("POST /v1/entries", "x", "Ordering-Key: "+strings.Repeat("k", 257)), 400, "257 bytes"},
		{newRequest("POST /v1/entries", "x", "Idempotency-Key: \xff"), 400, "UTF-8"},
		{newRequest("POST /v1/entries", "x", "Idempotency-Key: a", "Idempotency-Key: b"), 400, "2 times"},
		{newRequest("POST /v1/records", "x"), 400, "to is missing"},
		{newRequest("POST /v1/records?to=member-1&to=member-2", "x"), 400, "2 times"},
		{newRequest("POST /v1/records?to=member-1,nobody", "x"), 400, "nobody"},
		{newRequest("POST /v1/records?to=a,b,c,d,e,f,g,h,i", "x"), 400, "9 recipients"},
		{newRequest("POST /v1/records?to=member-1", strings.Repeat("x", 65537)), 413, "65537 bytes"},
		{newBatch(`{"payload":"","public":true}`), 400, "items[1]: invalid request: payload is empty"},
		{newBatch(`{"payload":"?"}`), 400, "base64"},
		{newBatch(`{"payload":"eA==","to":[]}`), 400, "0 recipients"},
		{newBatch(`{"payload":"eA==","to":[` + strings.Repeat(`"",`, 1_000_000) + `""]}`), 400, "at most 8 names"},
		{newRequest("POST /v1/entries", "x", "Idempotency-Key: a", "First-Submission-Time: yesterday"), 400, "RFC 3339"},
		{newRequest("POST /v1/entries", "x", "First-Submission-Time: 2026-01-01T00:00:00Z"), 400, "needs an idempotency key"},
		{newBatch(`{"payload":"eA==","to":null}`), 400, "0 recipients"},
		{newBatch(`{"payload":"eA=="}`), 400, "0 recipients"},
		{newBatch(`{"payload":"eA==","public":false}`), 400, "0 recipients"},
		{newBatch(`{"payload":"eA==","public":true,"to":["member-1"]}`), 400, "exactly one"},
		{newBatch(`{"payload":"eA==","recipients":["member-1"]}`), 400, "unknown field"},
		{newBatch(`{"public":true,"payload":"` + base64.StdEncoding.EncodeToString(make([]byte, 1025)) + `"}`), 413, "items[1]"},
		{newBatch(`{"payload":"eA==","public":true,"idempotency_key":"k"},{"payload":"eQ==","public":true,"idempotency_key":"k"}`), 409, "conflict"},
		{newBatch(strings.Repeat(validItem+",", 999) + validItem), 413, "1000 elements"},
		{newBatch(strings.Repeat(" ", client.MaxBatchBodySize) + validItem), 413, "limit"},
		{newBatch(validItem + `]}{"items":[`), 400, "continues"},
		{newRequest("POST /v1/batch", `{"items":[`+validItem), 400, "invalid"},
		{newRequest("POST /v1/batch", `{"items":[]}`), 400, "items is empty"},
		{newRequest("POST /v1/batch", `[]`), 400, "expected {"},
		{newRequest("POST /v1/batch/status", `{"ids":["`+strings.Repeat(id+`","`, 1000)+id+`"]}`), 413, "1001"},
		{newRequest("POST /v1/entries/"+id+"/authorship", `{"statement":"`+strings.Repeat("s", 1025)+`"}`), 413, "1025"},
		{newRequest("GET /v1/entries/abc", ""), 400, "hexadecimal"},
		{newRequest("GET /v1/entries/"+id+"?wait=10m", ""), 404, id},
		{newRequest("GET /v1/entries/"+id+"?wait=30", ""), 400, "30s"},
		{newRequest("GET /v1/entries/"+id+"?wait=11m", ""), 400, "10m"},
		{newRequest("GET /v1/entries/"+id+"/receipt", ""), 404, id},
		{newRequest("GET /v1/records/"+id+"/receipts", ""), 404, id},
		{newRequest("GET /v1/blocks/0", ""), 404, "start at 1"},
		{newRequest("GET /v1/blocks/1", ""), 404, "up to 0"},
		{newRequest("GET /v1/blocks/18446744073709551615", ""), 404, "up to 0"},
		{newRequest("GET /v1/blocks/-1", ""), 400, "height"},
		{newRequest("GET /v1/blocks?limit=101", ""), 400, "limit"},
		{newRequest("GET /v1/events?from=x", ""), 400, "from"},
		{newRequest("GET /v1/inbox?after=x", ""), 400, "cursor"},
		{newRequest("GET /v1/outbox?before=x", ""), 400, "cursor"},
		{newRequest("GET /v1/inbox?before=end&after=1-0", ""), 400, "at most one"},
		{newRequest("GET /v1/inbox?since=2026-03-01", ""), 400, "RFC 3339"},
		{newRequest("GET /v1/inbox?until=0001-01-01T00:00:00Z", ""), 400, "after 0001-01-01"},
		{newRequest("GET /v1/outbox?state=lost", ""), 400, "cancelled"},
		{newRequest("GET /v1/records?query="+strings.Repeat("x", 257), ""), 400, "256 bytes"},
		{newRequest("GET /v1/disclosure?query=", ""), 400, "every record"},
		{newRequest("GET /v1/disclosure?query=&direction=sent", ""), 400, "query is empty"},
		{newRequest("GET /v1/disclosure?counterparty=&since=2027-01-01T00:00:00Z", ""), 400, "counterparty is empty"},
		{newRequest("GET /v1/disclosure?query=gate&until=", ""), 400, "until is empty"},
		{newRequest("GET /v1/records/"+id, ""), 404, id},
		{newRequest("DELETE /v1/entries/"+id, ""), 404, ""},
		{newRequest("GET /v1/checkpoint", ""), 404, "not verified"},
	} {
		if response := serveRequest(t, node, test.request); response.Code != test.code || !strings.Contains(response.Body.String(), test.message) {
			t.Errorf("%s %s: response is %d %s, expected %d with %q", test.request.Method, test.request.URL, response.Code, response.Body, test.code, test.message)
		}
	}
	if count := node.Writer().GetQueuedCount(); count != 0 {
		t.Errorf("%d entries are queued", count)
	}
}

func FuzzRequest(f *testing.F) {
	node := startNode(f, newCluster(f), 0)
	lines := []string{"POST /v1/batch", "POST /v1/batch/status", "POST /v1/records", "GET /v1/blocks", "GET /v1/inbox"}
	f.Add(uint8(0), "", `{"items":[{"payload":"eA==","to":["member-1"],"ordering_key":"k"}]}`)
	f.Add(uint8(1), "wait=1s", `{"ids":["`+strings.Repeat("0", 64)+`"]}`)
	f.Add(uint8(2), "to=member-1,member-2", "body")
	f.Add(uint8(3), "from=1&limit=2", "")
	f.Add(uint8(4), "after=1-2", "")
	ctx, cancel := context.WithCancel(f.Context())
	cancel() // Ends every wait at once.
	f.Fuzz(func(t *testing.T, lineIndex uint8, query, body string) {
		r := newRequest(lines[int(lineIndex)%len(lines)], body).WithContext(ctx)
		r.URL.RawQuery = query
		response := httptest.NewRecorder()
		if node.Service.ServeHTTP(response, r); response.Code >= http.StatusInternalServerError || !json.Valid(response.Body.Bytes()) {
			t.Fatalf("response is %d %s", response.Code, response.Body)
		}
	})
}
