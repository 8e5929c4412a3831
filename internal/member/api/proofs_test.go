package api_test

import (
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/public"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestAuthorProvesEachEntryOfItsRecord(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t)
	node := startNode(t, cluster, 0)
	id := submitRecord(t, node, string(generateBytes(3000)), "member-1")
	cluster.SaveQueuedEntries()
	entryIDs := must.Get(node.Client.WaitUntilSaved(t.Context(), id)).EntryIDs
	testutil.RequireEqual(t, "the record has several entries", len(entryIDs) > 2, true)
	for _, entryID := range entryIDs {
		for _, receipt := range []*ledger.Receipt{must.Get(node.Client.GetReceipt(t.Context(), entryID)), must.Get(node.Client.ProveAuthorship(t.Context(), entryID, ""))} {
			testutil.RequireEqual(t, "ID of the receipt", receipt.ID(), entryID)
			testutil.RequireSuccess(t, receipt.Verify(cluster.Chain.Genesis))
		}
	}
}

func TestRevokedAndCutOffMemberProvesItsAuthorship(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t)
	node := startNode(t, cluster, 0)
	id := submitRecord(t, node, "record", "member-1")
	cluster.SaveQueuedEntries()
	cluster.PublishBlock(cluster.Chain.AppendChange(&ledger.Change{Revoke: []string{"member-0"}}))
	must.Get(node.Client.ReadOutbox(t.Context(), client.RecordQuery{})) // The list waits for the scan of sent records.
	node.EditHealth(func(health *public.Health) {
		health.IsCatchingUp, health.Alarms = true, []public.Alarm{{Kind: public.AlarmDisconnected}}
	})
	receipt := must.Get(node.Client.ProveAuthorship(t.Context(), id, "claim 7"))
	testutil.RequireSuccess(t, receipt.Verify(cluster.Chain.Genesis))
	testutil.RequireEqual(t, "author", receipt.Authorship.MemberName, "member-0")
}
