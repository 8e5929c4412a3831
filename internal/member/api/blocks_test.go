package api_test

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/member/api/apitest"
	"meridian.example/meridian/internal/member/public"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// openStream returns a function that reads the ID of the stream's next event.
func openStream(ctx context.Context, t *testing.T, node *apitest.Node, query string, headers ...string) func() string {
	r := must.Get(http.NewRequestWithContext(ctx, http.MethodGet, node.Server.URL+"/v1/events"+query, nil))
	r.Header = newRequest("GET /", "", headers...).Header
	response, err := node.Server.Client().Do(r)
	if err != nil || response.StatusCode != http.StatusOK {
		t.Fatalf("open the stream: %v, %v", response, err)
	}
	t.Cleanup(func() { response.Body.Close() })
	lines, mayNameStart := bufio.NewScanner(response.Body), query == "" && len(headers) == 0
	return func() string {
		for id := ""; lines.Scan(); {
			if value, ok := strings.CutPrefix(lines.Text(), "id: "); ok {
				if id != "" && !mayNameStart {
					t.Errorf("event %s has no data", id)
				}
				id, mayNameStart = value, mayNameStart && id == ""
			} else if strings.HasPrefix(lines.Text(), "data: ") {
				return id
			}
		}
		return ""
	}
}

func TestEventsStartAtTheRequestedHeight(t *testing.T) {
	cluster := newCluster(t)
	for range 4 {
		cluster.Chain.AppendBlock()
	}
	ctx, node := t.Context(), startNode(t, cluster, 0)
	streams := map[int]func() string{
		1: openStream(ctx, t, node, "?from=0"),
		2: openStream(ctx, t, node, "?from=2"),
		4: openStream(ctx, t, node, "?from=1", "Last-Event-ID: 3"),
		5: openStream(ctx, t, node, ""),
		7: openStream(ctx, t, node, "?from=7"),
	}
	for range 4 {
		cluster.PublishBlock(cluster.Chain.AppendBlock())
	}
	for first, readID := range streams {
		for height := first; height <= 8; height++ {
			if id := readID(); id != fmt.Sprint(height) {
				t.Fatalf("stream from %d: event ID is %q, expected %d", first, id, height)
			}
		}
	}
}

func TestEventStreamNamesItsStartBeforeItsFirstBlock(t *testing.T) {
	cluster := newCluster(t)
	cluster.Chain.AppendBlock()
	node := startNode(t, cluster, 0)
	r := must.Get(http.NewRequestWithContext(t.Context(), http.MethodGet, node.Server.URL+"/v1/events", nil))
	r.Header = newRequest("GET /", "").Header
	response, err := node.Server.Client().Do(r)
	testutil.RequireSuccess(t, err)
	defer response.Body.Close()
	testutil.RequireEqual(t, "first line", must.Get(bufio.NewReader(response.Body).ReadString('\n')), "id: 1\n")
}

func TestBlockPages(t *testing.T) {
	cluster := newCluster(t)
	node := startNode(t, cluster, 0)
	if page := must.Get(node.Client.ListBlocks(t.Context(), 0, 0)); len(page.Blocks) > 0 || page.NextHeight != 1 {
		t.Errorf("page of an empty ledger is %+v", page)
	}
	for index := range 10 {
		cluster.PublishBlock(cluster.Chain.AppendBlock(ledgertest.NewEntries(fmt.Sprint(index), 80, 16)...))
	}
	for _, test := range []struct{ from, limit, first, next uint64 }{
		{1, 2, 1, 3}, {2, 0, 2, 6}, {9, 0, 9, 11}, {11, 0, 11, 11}, {20, 0, 20, 20}, {0, 3, 8, 11}, {0, 0, 7, 11},
	} {
		page := must.Get(node.Client.ListBlocks(t.Context(), test.from, int(test.limit)))
		if page.NextHeight != test.next || uint64(len(page.Blocks)) != test.next-test.first {
			t.Fatalf("%+v: %d blocks with next height %d", test, len(page.Blocks), page.NextHeight)
		}
		for offset, block := range page.Blocks {
			header := cluster.Chain.Blocks[int(test.first)+offset-1].Header
			if block.Hash != header.Hash() || block.PreviousHash != header.PreviousHash || len(block.Entries) != 80 || len(block.Certificate) != 6 {
				t.Errorf("%+v: block %d differs from height %d", test, offset, header.Height)
			}
		}
	}
}

func TestPrunedBlocksAreGone(t *testing.T) {
	cluster := newCluster(t)
	cluster.RetainBlocks = 1
	node := startNode(t, cluster, 0)
	id := must.Get(node.Client.Submit(t.Context(), client.Submission{Payload: []byte("x"), IsPublic: true})).ID
	cluster.SaveQueuedEntries()
	must.Get(node.Client.ReadTimeline(t.Context(), client.RecordQuery{})) // It waits for the scans.
	for node.Store().FirstHeight() == 1 {
		cluster.PublishBlock(cluster.Chain.AppendBlock())
	}
	must.Succeed(must.Get(node.Client.GetReceipt(t.Context(), id)).Verify(cluster.Chain.Genesis))
	for _, target := range []string{"/v1/blocks/1", "/v1/blocks?from=1", "/v1/events?from=1"} {
		if response := serveRequest(t, node, newRequest("GET "+target, "")); response.Code != http.StatusGone {
			t.Errorf("%s: response is %d %s, expected 410", target, response.Code, response.Body)
		}
	}
}

func TestNodeDescription(t *testing.T) {
	ctx, cluster := t.Context(), newCluster(t)
	cluster.Chain.AppendChange(&ledger.Change{Revoke: []string{"member-2"}})
	node := startNode(t, cluster, 0)
	node.EditHealth(func(h *public.Health) {
		h.ParticipantCount, h.ClockOffset, h.Groups[1] = 9, -1500*time.Millisecond, public.GroupHealth{Name: "b", IsConnected: true, IsPaused: true}
		h.Alarms, h.Traffic = []public.Alarm{{Kind: "clock", Message: "skew"}}, []public.RoundTraffic{{Round: 4, UploadBytes: 100}}
	})
	if h := must.Get(node.Client.GetHealth(ctx)); h.ClockOffsetSeconds != -1.5 || !h.Groups[1].IsPausingRounds || h.Alarms[0].Message != "skew" || h.Traffic[0].UploadBytes != 100 {
		t.Errorf("health is %+v", h)
	}
	if members := must.Get(node.Client.ListMembers(ctx)); len(members) != 12 || members[2] != (client.Member{Name: "member-2", IsRevoked: true}) {
		t.Errorf("members are %+v", members)
	}
	tip := must.Get(must.Get(node.Client.GetCheckpoint(ctx)).Verify(cluster.Chain.Genesis))
	if status := must.Get(node.Client.GetStatus(ctx)); status.Height != 1 || status.Hash != tip.Hash || status.Hash != cluster.Chain.Tip.Hash {
		t.Errorf("status is %+v, and the checkpoint has hash %s", status, tip.Hash)
	}
	serveRequest(t, node, newRequest("GET /readyz", "")) // Over a socket, the response can precede its count.
	metrics := serveRequest(t, node, newRequest("GET /metrics", "")).Body.String()
	for _, sample := range []string{"height 1", "caught_up 1", "participants 9", "alarms 1", `group_connected{group="b"} 1`, `api_requests_total{code="200",path="/readyz"} 1`} {
		if !strings.Contains(metrics, "\nmeridian_member_"+sample+"\n") {
			t.Errorf("metrics lack %s", sample)
		}
	}
}

func TestOnlyRandomLookingEntriesAreOmitted(t *testing.T) {
	cluster := newCluster(t)
	entries := ledgertest.NewEntries("a", 4, 1)
	for index, payload := range [][]byte{generateBytes(1024), generateBytes(1023), make([]byte, 1024), []byte(strings.Repeat("é", 512))} {
		entries[index].Payload = payload
	}
	cluster.Chain.AppendBlock(entries...)
	block := must.Get(startNode(t, cluster, 0).Client.ReadBlocks(t.Context(), client.BlockQuery{IsReadableOnly: true})).Blocks[0]
	if block.EntryCount != 4 || len(block.Entries) != 3 || block.Entries[0].Index != 1 {
		t.Errorf("block has %d of %d entries, expected the last 3 of 4", len(block.Entries), block.EntryCount)
	}
}
