package api_test

import (
	"net/http"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/mailbox"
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

func TestRevokedMemberKnowsOnlyItsOwnRecordsAreComplete(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t)
	node := startNode(t, cluster, 0)
	id := submitRecord(t, node, "record", "member-1")
	cluster.SaveQueuedEntries()
	revocation := cluster.Chain.AppendChange(&ledger.Change{Revoke: []string{"member-0"}})
	cluster.PublishBlock(revocation)
	_, err := node.Client.GetReceipt(t.Context(), ledger.Hash{1}) // Status 404 waits for all scans.
	requireStatusCode(t, err, http.StatusNotFound)
	node.EditHealth(func(health *public.Health) {
		health.Membership, health.TipHeight = mailbox.MembershipRevoked, revocation.Header.Height
		health.IsCatchingUp, health.Alarms = true, []public.Alarm{{Kind: public.AlarmRevoked}}
	})
	t.Run("own_records", func(t *testing.T) {
		page := must.Get(node.Client.ReadOutbox(t.Context(), client.RecordQuery{}))
		testutil.RequireEqual(t, "record and omission counts", [2]int{len(page.Records), len(page.Omissions)}, [2]int{1, 0})
		testutil.RequireSuccess(t, must.Get(node.Client.GetReceipt(t.Context(), id)).Verify(cluster.Chain.Genesis))
	})
	t.Run("later_entry", func(t *testing.T) {
		_, err := node.Client.GetReceipt(t.Context(), ledger.Hash{1})
		requireStatusCode(t, err, http.StatusServiceUnavailable)
	})
}
