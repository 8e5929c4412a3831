package api_test

import (
	"bufio"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/api"
	"meridian.example/meridian/internal/member/api/apitest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

const webhookKey = "a key of twenty-four bytes or more"

var webhookSecret = "whsec_" + base64.StdEncoding.EncodeToString([]byte(webhookKey))

func sendToFirstMember(t *testing.T, cluster *apitest.Cluster, author *apitest.Node, bodies ...string) {
	for _, body := range bodies {
		must.Get(author.Client.Submit(t.Context(), client.Submission{Payload: []byte(body), Recipients: []string{"member-0"}}))
		cluster.SaveQueuedEntries()
	}
}

func joinPageBodies(page client.RecordPage) (text string) {
	for _, record := range page.Records {
		text += string(record.Body) + ";"
	}
	return text
}

func TestSubscriptionRepeatsRecordsUntilAcknowledged(t *testing.T) {
	cluster, disk := newCluster(t), memfs.New(1)
	useDisk := func(o *api.Options) { o.Directory = disk }
	node, author, ctx := startNode(t, cluster, 0, useDisk), startNode(t, cluster, 1), t.Context()
	settings := client.SubscriptionSettings{SubscriptionFilter: client.SubscriptionFilter{Text: "gate", Author: "member-1"}}
	sendToFirstMember(t, cluster, author, "gate in", "berth")
	must.Get(node.Client.Subscribe(ctx, "erp", settings))
	sendToFirstMember(t, cluster, author, "gate out")
	first := must.Get(node.Client.ReadSubscription(ctx, "erp", 1, 0))
	testutil.RequireEqual(t, "first page", joinPageBodies(first), "gate in;")
	testutil.RequireEqual(t, "repeated page", joinPageBodies(must.Get(node.Client.ReadSubscription(ctx, "erp", 0, 0))), "gate in;gate out;")
	must.Get(node.Client.Acknowledge(ctx, "erp", first.Cursor))

	disk.LosePower()
	node = startNode(t, cluster, 0, useDisk)
	testutil.RequireEqual(t, "cursor", must.Get(node.Client.Subscribe(ctx, "erp", settings)).Cursor, first.Cursor)
	second := must.Get(node.Client.ReadSubscription(ctx, "erp", 0, time.Minute))
	testutil.RequireEqual(t, "page after a restart", joinPageBodies(second), "gate out;")
	must.Get(node.Client.Acknowledge(ctx, "erp", second.Cursor))
	must.Get(node.Client.Acknowledge(ctx, "erp", first.Cursor))
	last := must.Get(node.Client.ReadSubscription(ctx, "erp", 0, 0))
	testutil.RequireEqual(t, "last page", joinPageBodies(last)+last.Cursor, second.Cursor)
	must.Get(node.Client.Unsubscribe(ctx, "erp"))
	testutil.RequireEqual(t, "subscription count", len(must.Get(node.Client.ListSubscriptions(ctx))), 0)
}

func TestSubscriptionRefusesBadInput(t *testing.T) {
	node := startNode(t, newCluster(t), 0, func(o *api.Options) { o.GetTokens = getScopedTokens })
	const webhook = `{"webhook": {"url": "http://localhost/", "secret": "whsec_AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA"}}`
	for _, test := range []struct {
		line, body   string
		expectedCode int
		expectedText string
	}{
		{"PUT /v1/subscriptions/erp", "{}", 200, `"cursor":"0-0"`},
		{"PUT /v1/subscriptions/erp", `{"query": "gate"}`, 409, "exists with the filter"},
		{"PUT /v1/subscriptions/a%20b", "{}", 400, "letters"},
		{"PUT /v1/subscriptions/new", `{"author": "nobody"}`, 400, "not a member"},
		{"PUT /v1/subscriptions/new", `{"sender": "member-1"}`, 400, "sender"},
		{"PUT /v1/subscriptions/new", `{"query": "` + strings.Repeat("x", 257) + `"}`, 400, "256 bytes"},
		{"PUT /v1/subscriptions/new", webhook, 403, "api_token_file"},
		{"GET /v1/subscriptions/new/records", "", 404, "does not exist"},
		{"POST /v1/subscriptions/new/ack", `{"cursor": "0-0"}`, 404, "does not exist"},
		{"POST /v1/subscriptions/erp/ack", `{}`, 400, "cursor"},
		{"POST /v1/subscriptions/erp/ack", `{"cursor": "999-0"}`, 400, "beyond the inbox"},
		{"GET /v1/subscriptions/erp/records?after=0-0", "", 400, "unknown"},
	} {
		r := newRequest(test.line, test.body, "Content-Type: application/json")
		r.Header.Set("Authorization", "Bearer read")
		if response := serveRequest(t, node, r); response.Code != test.expectedCode || !strings.Contains(response.Body.String(), test.expectedText) {
			t.Errorf("%s %s: response is %d %s, expected %d with %q", test.line, test.body, response.Code, response.Body, test.expectedCode, test.expectedText)
		}
	}
}

func TestSubscriptionStreamResumesAfterLastEvent(t *testing.T) {
	cluster := newCluster(t)
	node, author := startNode(t, cluster, 0), startNode(t, cluster, 1)
	must.Get(node.Client.Subscribe(t.Context(), "erp", client.SubscriptionSettings{}))
	sendToFirstMember(t, cluster, author, "first")
	readEvents := func(lastID string, onOpen func(), count int) (page client.RecordPage) {
		request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodGet, node.Server.URL+"/v1/subscriptions/erp/events", nil))
		request.Header = http.Header{"Authorization": {"Bearer " + apitest.Token}, "Last-Event-Id": {lastID}}
		response, err := node.Client.HTTPClient.Do(request)
		testutil.RequireSuccess(t, err)
		defer response.Body.Close()
		onOpen()
		for lines := bufio.NewScanner(response.Body); len(page.Records) < count && lines.Scan(); {
			if id, isID := strings.CutPrefix(lines.Text(), "id: "); isID {
				page.Cursor, page.Records = id, append(page.Records, client.Record{})
				lines.Scan()
				testutil.RequireSuccess(t, json.Unmarshal(lines.Bytes()[len("data: "):], &page.Records[len(page.Records)-1]))
			}
		}
		return page
	}
	page := readEvents("", func() { sendToFirstMember(t, cluster, author, "second") }, 2)
	testutil.RequireEqual(t, "events", joinPageBodies(page), "first;second;")
	testutil.RequireEqual(t, "resumed events", joinPageBodies(readEvents(page.Cursor, func() { sendToFirstMember(t, cluster, author, "third") }, 1)), "third;")
	testutil.RequireEqual(t, "events without an acknowledgement", joinPageBodies(readEvents("", func() {}, 1)), "first;")
}

func TestWebhookGetsSignedPagesInOrderUntilItAccepts(t *testing.T) {
	cluster := newCluster(t)
	node, author := startNode(t, cluster, 0), startNode(t, cluster, 1)
	ctx, cancel := context.WithCancel(t.Context())
	var pusher sync.WaitGroup
	pusher.Go(func() { node.Service.RunWebhooks(ctx) })
	deliveries, statusCodes := make(chan string), make(chan int)
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, mac := must.Get(io.ReadAll(r.Body)), hmac.New(sha256.New, []byte(webhookKey))
		mac.Write([]byte(r.Header.Get("Webhook-Id") + "." + r.Header.Get("Webhook-Timestamp") + "." + string(body)))
		if r.URL.Path != "/hook" || r.Header.Get("Webhook-Signature") != "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)) {
			t.Errorf("request for %s has the header %v", r.URL, r.Header)
		}
		var page client.RecordPage
		must.Succeed(json.Unmarshal(body, &page))
		deliveries <- joinPageBodies(page)
		w.Header().Set("Location", "/elsewhere")
		w.WriteHeader(<-statusCodes)
	}))
	defer func() { cancel(); pusher.Wait(); receiver.Close() }()

	sendToFirstMember(t, cluster, author, "first")
	created := must.Get(node.Client.Subscribe(ctx, "erp", client.SubscriptionSettings{Webhook: &client.Webhook{URL: receiver.URL + "/hook", Secret: webhookSecret}}))
	testutil.RequireEqual(t, "secret in the response", created.Webhook.Secret, "")
	for _, statusCode := range []int{http.StatusTemporaryRedirect, http.StatusInternalServerError} {
		testutil.RequireEqual(t, "delivery", <-deliveries, "first;")
		statusCodes <- statusCode
	}
	testutil.RequireEqual(t, "delivery", <-deliveries, "first;")
	testutil.RequireEqual(t, "error", must.Get(node.Client.ListSubscriptions(ctx))[0].WebhookError, "the webhook answered with status 500, expected 200 to 299")
	statusCodes <- http.StatusNoContent
	sendToFirstMember(t, cluster, author, "second")
	testutil.RequireEqual(t, "delivery after the acceptance", <-deliveries, "second;")
	testutil.RequireEqual(t, "unacknowledged records", joinPageBodies(must.Get(node.Client.ReadSubscription(ctx, "erp", 0, 0))), "second;")
	statusCodes <- http.StatusOK
}
