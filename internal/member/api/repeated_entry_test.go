package api_test

import (
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

func TestRepeatedPublicEntryKeepsItsProofs(t *testing.T) {
	ctx, cluster := t.Context(), newCluster(t)
	cluster.RetainBlocks = 4
	submission := client.Submission{Payload: []byte("berth 4 is closed"), IsPublic: true, IdempotencyKey: "berth"}
	id := must.Get(startNode(t, cluster, 0).Client.Submit(ctx, submission)).ID
	cluster.SaveQueuedEntries()
	node := startNode(t, cluster, 0)
	must.Get(node.Client.ReadTimeline(ctx, client.RecordQuery{})) // It waits for the scans.
	repeated := must.Get(node.Client.Submit(ctx, submission))
	testutil.RequireEqual(t, "state of the repetition", repeated.State, client.StateSaved)
	for node.Store().FirstHeight() <= repeated.Height {
		cluster.PublishBlock(cluster.Chain.AppendBlock())
	}
	receipt, err := node.Client.GetReceipt(ctx, id)
	testutil.RequireSuccess(t, err)
	testutil.RequireSuccess(t, receipt.Verify(cluster.Chain.Genesis))
	testutil.RequireEqual(t, "ID of the receipt", receipt.ID(), id)
	receipts, err := node.Client.GetRecordReceipts(ctx, id)
	testutil.RequireSuccess(t, err)
	testutil.RequireEqual(t, "receipt count", len(receipts), 1)
	testutil.RequireSuccess(t, receipts[0].Verify(cluster.Chain.Genesis))
	testutil.RequireEqual(t, "ID of the listed receipt", receipts[0].EntryID, id)
	testutil.RequireSuccess(t, must.Get(node.Client.ProveAuthorship(ctx, id, "claim")).Verify(cluster.Chain.Genesis))
}
