package api_test

import (
	"net/http"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

func TestNoSubmissionPrecedesTheZeroCursor(t *testing.T) {
	node := startNode(t, newCluster(t), 0)
	submitRecord(t, node, "bill of lading", "member-1")
	for cursor, expected := range map[string]int{"0": 0, client.InboxEnd: 1} {
		page := must.Get(node.Client.ReadOutbox(t.Context(), client.RecordQuery{Before: cursor, ShouldCount: true}))
		testutil.RequireEqual(t, "records before "+cursor, len(page.Records), expected)
		testutil.RequireEqual(t, "count", *page.Count, 1)
	}
}

func TestReadOfAClosedArchiveIsUnavailable(t *testing.T) {
	cluster := newCluster(t)
	node := startNode(t, cluster, 0)
	submitRecord(t, node, "bill of lading", "member-0")
	cluster.SaveQueuedEntries()
	testutil.RequireEqual(t, "received records", len(must.Get(node.Client.ReadInbox(t.Context(), client.InboxQuery{})).Records), 1)
	node.CloseStores()
	_, err := node.Client.ReadInbox(t.Context(), client.InboxQuery{})
	requireStatusCode(t, err, http.StatusServiceUnavailable)
}
