package api_test

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/api"
	"meridian.example/meridian/internal/member/api/apitest"
	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/member/public"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/ledger"
)

// distantNode passes every check until a read barrier is created, and then returns checkBarrier.
type distantNode struct {
	api.Node
	hasBarrier   bool
	checkBarrier func() error
}

func (n *distantNode) wrapNode(options *api.Options) { n.Node, options.Node = options.Node, n }

func (n *distantNode) NewReadBarrier() public.ReadBarrier {
	n.hasBarrier = true
	return public.ReadBarrier{}
}

func (n *distantNode) CheckCaughtUp(public.ReadBarrier) error {
	if n.hasBarrier {
		return n.checkBarrier()
	}
	return nil
}

func (n *distantNode) CheckTipCurrent(barrier public.ReadBarrier) error {
	return n.CheckCaughtUp(barrier)
}

func checkResponseContains(t *testing.T, node *apitest.Node, request *http.Request, statusCode int, text string) {
	t.Helper()
	if response := serveRequest(t, node, request); response.Code != statusCode || !strings.Contains(response.Body.String(), text) {
		t.Errorf("%s: response is %d %.300s, expected %d with %q", request.URL, response.Code, response.Body, statusCode, text)
	}
}

func TestAnswersIncludeABlockInTransit(t *testing.T) {
	for _, test := range []struct {
		line       string
		statusCode int
		text       string
	}{
		{"GET /v1/members", 200, "insurer"},
		{"GET /v1/inbox?author=insurer", 200, ""},
		{"POST /v1/records?to=insurer", 202, ""},
		{"POST /v1/records?to=nobody", 400, "not a member"},
		{"GET /v1/outbox?state=saved", 200, "member-1"},
	} {
		cluster, distant := newCluster(t), new(distantNode)
		distant.checkBarrier = func() error {
			if cluster.Chain.Tip.Height == 0 {
				cluster.SaveQueuedEntries()
				admitted, _ := cluster.Chain.NewMember("insurer", 0)
				cluster.PublishBlock(cluster.Chain.AppendChange(&ledger.Change{Admit: []ledger.Member{admitted}}))
			}
			return nil
		}
		node := startNode(t, cluster, 0, distant.wrapNode)
		submitRecord(t, node, "gate in", "member-1")
		checkResponseContains(t, node, newValidRequest(test.line, ledger.Hash{}), test.statusCode, test.text)
	}
}

func TestSubmissionsAndOutboxDoNotRequireTheBarrier(t *testing.T) {
	distant := &distantNode{checkBarrier: func() error { return mailbox.ErrBehind }}
	node := startNode(t, newCluster(t), 0, distant.wrapNode)
	expired, cancel := context.WithCancel(t.Context())
	cancel()
	checkResponseContains(t, node, newValidRequest("POST /v1/records?to=insurer", ledger.Hash{}).WithContext(expired), 503, mailbox.ErrBehind.Error())
	submitRecord(t, node, "gate in", "member-1")
	node.EditHealth(func(h *public.Health) { h.Alarms = []public.Alarm{{Kind: public.AlarmPaused}} })
	checkResponseContains(t, node, newRequest("GET /v1/outbox?state=saved", ""), 200, string(client.OmissionBehind))
}

func TestFullOutboxPageNeedsNoBarrier(t *testing.T) {
	cluster, distant := newCluster(t), &distantNode{checkBarrier: func() error { return nil }}
	node := startNode(t, cluster, 0, distant.wrapNode)
	submitRecord(t, node, "gate in", "member-1")
	cluster.SaveQueuedEntries()
	submitRecord(t, node, "gate out", "member-1")
	checkResponseContains(t, node, newRequest("GET /v1/outbox", ""), 200, "member-1") // waits for the scan
	for query, expected := range map[string]bool{
		"state=saved&limit=1": false, "state=saved&limit=2": true, "state=saved&limit=1&before=end": true, "state=saved&limit=1&count=true": true,
	} {
		distant.hasBarrier = false
		checkResponseContains(t, node, newRequest("GET /v1/outbox?"+query, ""), 200, "member-1")
		if distant.hasBarrier != expected {
			t.Errorf("%s: hasBarrier is %t, expected %t", query, distant.hasBarrier, expected)
		}
	}
}

func TestOutboxPageOfAStandbyIncludesARecordInTransit(t *testing.T) {
	for _, query := range []string{"state=saved&limit=1", "limit=1", ""} {
		cluster, distant := newCluster(t), &distantNode{checkBarrier: func() error { return nil }}
		active := startNode(t, cluster, 0)
		repeated := client.Submission{Recipients: []string{"member-1"}, Payload: []byte("gate in"), IdempotencyKey: "event-1"}
		must.Get(active.Client.Submit(t.Context(), repeated))
		cluster.SaveQueuedEntries()
		latestID := must.Get(active.Client.Submit(t.Context(), client.Submission{Recipients: []string{"member-1"}, Payload: []byte("gate out")})).ID
		standby := startNode(t, cluster, 0, distant.wrapNode)
		standby.EditHealth(func(health *public.Health) { health.IsDuplicate = true })
		must.Get(standby.Client.ReadOutbox(t.Context(), client.RecordQuery{})) // waits for the scan
		must.Get(standby.Client.Submit(t.Context(), repeated))                 // is listed at the time of the repetition
		distant.hasBarrier, distant.checkBarrier = false, sync.OnceValue(func() error {
			cluster.SaveQueuedEntries()
			return nil
		})
		checkResponseContains(t, standby, newRequest("GET /v1/outbox?"+query, ""), 200, latestID.String())
	}
}
