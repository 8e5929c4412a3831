package api_test

import (
	"strings"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/api/apitest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

func TestRecordAlsoSentToOneselfIsListedByItsOtherRecipient(t *testing.T) {
	ctx, cluster := t.Context(), newCluster(t)
	intact := startNode(t, cluster, 0)
	submitRecord(t, intact, "bill of lading", "member-0", "member-1")
	cluster.SaveQueuedEntries()
	testutil.RequireEqual(t, "received records", len(must.Get(intact.Client.ReadInbox(ctx, client.InboxQuery{})).Records), 1)
	cluster.Checkpoint = must.Get(intact.Client.GetCheckpoint(ctx))
	must.Get(intact.Writer().ReleaseBlocks(1))
	node := cluster.RestoreNode(0, apitest.Disks{OutboxDisk: intact.OutboxDisk, InboxDisk: intact.InboxDisk})
	cluster.PublishBlock(cluster.Chain.AppendBlock())
	page := must.Get(node.Client.ReadTimeline(ctx, client.RecordQuery{Filter: client.RecordFilter{Counterparty: "member-1"}, ShouldCount: true}))
	testutil.RequireEqual(t, "count", *page.Count, 1)
	testutil.RequireEqual(t, "listed records", len(page.Records), 1)
	testutil.RequireEqual(t, "body", string(page.Records[0].Body), "bill of lading")
}

func TestTimelineHasTheRecipientsOfARecordToOneself(t *testing.T) {
	cluster := newCluster(t)
	node := startNode(t, cluster, 0)
	submitRecord(t, node, "bill of lading", "member-0", "member-1")
	cluster.SaveQueuedEntries()
	page := must.Get(node.Client.ReadTimeline(t.Context(), client.RecordQuery{}))
	testutil.RequireEqual(t, "listed records", len(page.Records), 1)
	testutil.RequireEqual(t, "recipients", strings.Join(page.Records[0].Recipients, ","), "member-0,member-1")
}
