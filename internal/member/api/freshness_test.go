package api_test

import (
	"context"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/api/apitest"
	"meridian.example/meridian/internal/member/public"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// newValidRequest returns a well-formed request for an operation, about id and height 1.
func newValidRequest(operation string, id ledger.Hash) *http.Request {
	replace := strings.NewReplacer("{id}", id.String(), "{height}", "1", "{name}", "erp").Replace
	body, isJSON := map[string]string{
		"POST /v1/batch":                    `{"items":[{"payload":"eA==","to":["member-1"]}]}`,
		"PUT /v1/subscriptions/{name}":      "{}",
		"POST /v1/subscriptions/{name}/ack": `{"cursor":"1-0"}`,
		"POST /v1/batch/status":             `{"ids":["{id}"]}`,
		"POST /v1/entries/{id}/authorship":  "{}",
		"POST /v1/file-hashes":              `{"size":1,"sha256":"{id}"}`,
	}[operation]
	line := replace(operation) + map[string]string{
		"POST /v1/records": "?to=member-1", "GET /v1/custody": "?subject=a", "GET /v1/disclosure": "?query=gate", "GET /v1/disclosure/count": "?query=gate",
		"POST /v1/documents": "?to=member-1&name=a", "POST /v1/file-hashes": "?to=member-1&name=a", "GET /v1/documents/estimate": "?size=1", "POST /v1/shares": "?to=member-1&query=gate",
	}[operation]
	if isJSON {
		return newRequest(line, replace(body), "Content-Type: application/json")
	}
	return newRequest(line, "x", "Content-Type: application/octet-stream")
}

func TestNodeThatIsBehindGivesNoWrongAnswer(t *testing.T) {
	const monitoring = "GET /(healthz|metrics|v1/health)"
	const independent = monitoring + "|GET /v1/(openapi.yaml|blocked-senders|documents/estimate)|POST /v1/entries|(GET|PUT) /v1/subscriptions(/{name})?|DELETE /v1/subscriptions/{name}"
	node := startNode(t, newCluster(t), 0)
	expired, cancel := context.WithCancel(t.Context())
	cancel()
	for alarmKind, answered := range map[string]string{
		public.AlarmClock:        independent,
		public.AlarmDisconnected: independent + "|GET /v1/(status|outbox)",
		public.AlarmFork:         monitoring,
	} {
		node.EditHealth(func(h *public.Health) {
			h.IsCatchingUp, h.Alarms = true, []public.Alarm{{Kind: alarmKind, Message: "cause"}}
		})
		for operation := range node.Service.ListOperations() {
			serveRequest(t, node, newValidRequest("PUT /v1/subscriptions/{name}", ledger.Hash{}))
			request, isAnswered := newValidRequest(operation, ledger.Hash{1}), regexp.MustCompile("^("+answered+")$").MatchString(operation)
			if !isAnswered {
				request = request.WithContext(expired)
			}
			response := serveRequest(t, node, request)
			if isAnswered && response.Code >= http.StatusBadRequest || !isAnswered && response.Code != http.StatusServiceUnavailable {
				t.Errorf("%s with alarm %s: response is %d %s", operation, alarmKind, response.Code, response.Body)
			}
		}
	}
}

func submitRecord(t *testing.T, node *apitest.Node, body string, recipients ...string) ledger.Hash {
	return must.Get(node.Client.Submit(t.Context(), client.Submission{Payload: []byte(body), Recipients: recipients})).ID
}

func TestCutOffNodeAnswersWhatItKnows(t *testing.T) {
	cluster := newCluster(t)
	node := startNode(t, cluster, 0)
	savedID := submitRecord(t, node, "gate in", "member-0").String()
	cluster.SaveQueuedEntries()
	must.Get(node.Client.ReadTimeline(t.Context(), client.RecordQuery{}))
	queuedID := submitRecord(t, node, "gate out", "member-0").String()
	node.EditHealth(func(h *public.Health) {
		h.IsCatchingUp, h.Alarms = true, []public.Alarm{{Kind: public.AlarmDisconnected}}
	})
	for target, expected := range map[string]int{
		"/v1/entries/" + queuedID: 200, "/v1/records/" + savedID + "/disclosure": 200, "/v1/entries/" + savedID + "/receipt": 200,
		"/v1/blocks/1": 200, "/v1/blocks/2": 503, "/v1/blocks/2?stale=true": 404, "/v1/blocks?from=1": 503,
		"/v1/inbox?limit=1": 200, "/v1/inbox?limit=2": 503, "/v1/inbox?limit=1&count=true": 503, "/v1/inbox?limit=1&before=end": 503, "/v1/inbox?stale=true": 200,
	} {
		if response := serveRequest(t, node, newRequest("GET "+target, "")); response.Code != expected {
			t.Errorf("%s: response is %d %s, expected %d", target, response.Code, response.Body, expected)
		}
	}
}

func TestReadsWaitForABlockThatOthersHave(t *testing.T) {
	cluster := newCluster(t)
	author, recipient := startNode(t, cluster, 0), startNode(t, cluster, 1)
	id := submitRecord(t, author, "gate in", "member-1")
	recipient.EditHealth(func(h *public.Health) { h.TipHeight = 1 })
	entry := author.TakeSealedEntries()[0]
	var reads sync.WaitGroup
	for _, path := range strings.Fields("inbox inbox?before=end records records/{id} records/{id}/receipts entries/{id}/receipt blocks blocks/1") {
		reads.Go(func() {
			response, expectedID := serveRequest(t, recipient, newValidRequest("GET /v1/"+path, id)), id
			if strings.HasPrefix(path, "blocks") || strings.HasSuffix(path, "receipts") {
				expectedID = entry.ID()
			}
			if response.Code != http.StatusOK || !strings.Contains(response.Body.String(), expectedID.String()) {
				t.Errorf("%s: response is %d %s, expected record %s", path, response.Code, response.Body, id)
			}
		})
	}
	time.Sleep(20 * time.Millisecond)
	cluster.SaveQueuedEntries()
	reads.Wait()
}

func TestFollowerGetsElementsWithoutTheProofThatTheyAreTheLast(t *testing.T) {
	cluster := newCluster(t)
	author, recipient := startNode(t, cluster, 0), startNode(t, cluster, 1)
	id := submitRecord(t, author, "gate in", "member-1")
	cluster.SaveQueuedEntries()
	_, err := recipient.Client.Subscribe(t.Context(), "all", client.SubscriptionSettings{})
	testutil.RequireSuccess(t, err)
	recipient.EditHealth(func(h *public.Health) { h.TipHeight = 2 })
	for path, expected := range map[string]string{
		"inbox?follow=true&wait=1m": id.String(), "subscriptions/all/records?wait=1m": id.String(), "blocks?from=1&follow=true": `"height":1`,
	} {
		response := serveRequest(t, recipient, newRequest("GET /v1/"+path, ""))
		if response.Code != http.StatusOK || !strings.Contains(response.Body.String(), expected) {
			t.Errorf("%s: response is %d %.200s, expected %s", path, response.Code, response.Body, expected)
		}
	}
	// An empty page still claims that the list has ended.
	testutil.RequireEqual(t, "status of an empty page", serveRequest(t, recipient, newRequest("GET /v1/blocks?from=2&follow=true", "")).Code, http.StatusServiceUnavailable)
}
