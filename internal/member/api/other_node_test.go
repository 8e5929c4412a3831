package api_test

import (
	"errors"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/api/apitest"
	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/member/public"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

// passBarrier publishes blocks of rounds that node attends, without a report of another node.
func passBarrier(t *testing.T, cluster *apitest.Cluster, node *apitest.Node) {
	for range 20 {
		cluster.PublishBlock(cluster.Chain.AppendBlock())
		tip := cluster.Chain.Tip
		testutil.RequireSuccess(t, node.Writer().Advance(mailbox.View{Tip: tip, BarrierRound: 1, AttendedRounds: []uint64{tip.Round}}))
	}
}

// returnAfterFailover returns a node that has scanned its own entry A, its standby's public entry B
// and the received record c, and has no report of the standby yet.
func returnAfterFailover(t *testing.T) (*apitest.Cluster, *apitest.Node) {
	cluster := newCluster(t)
	standby := startNode(t, cluster, 0)
	saveInitials(t, cluster, standby, "A", "")
	stopped := standby.Clone()
	for range 20 {
		cluster.PublishBlock(cluster.Chain.AppendBlock())
	}
	saveInitials(t, cluster, standby, "B", "")
	saveInitials(t, cluster, startNode(t, cluster, 1), "c", "member-0")
	returned := cluster.RestoreNode(0, stopped)
	for _, direction := range []client.Direction{client.DirectionSent, client.DirectionReceived} { // waits for the scans
		must.Get(returned.Client.ReadTimeline(t.Context(), client.RecordQuery{Filter: client.RecordFilter{Direction: direction, Counterparty: "member-1"}}))
	}
	return cluster, returned
}

func TestListsOfAReturnedNodeWaitForTheReportOfItsStandby(t *testing.T) {
	_, node := returnAfterFailover(t)
	for _, path := range []string{"/v1/records", "/v1/outbox"} {
		checkResponseContains(t, node, newRequest("GET "+path+"?stale=true", ""), 200, "another node with its key")
	}
	// A node that is cut off refuses at once what it would wait for.
	node.EditHealth(func(h *public.Health) {
		h.IsCatchingUp, h.Alarms = true, []public.Alarm{{Kind: public.AlarmDisconnected}}
	})
	for query, statusCode := range map[string]int{"limit=1": 200, "limit=2": 503, "limit=1&direction=received": 200, "limit=1&counterparty=member-1": 200} {
		checkResponseContains(t, node, newRequest("GET /v1/records?"+query, ""), statusCode, "")
	}
	node.EditHealth(func(h *public.Health) { h.IsCatchingUp, h.Alarms, h.IsDuplicate = false, nil, true })
	testutil.RequireSuccess(t, node.Writer().Advance(mailbox.View{Tip: node.Store().Tip(), BarrierRound: 1, IsDuplicate: true}))
	node.EditHealth(func(*public.Health) {})
	for _, path := range []string{"/v1/records?limit=2", "/v1/outbox"} {
		checkResponseContains(t, node, newRequest("GET "+path, ""), 200, string(client.OmissionLostOutbox))
	}
}

func TestListsOfAReturnedNodeWaitOnlyWhileAReportCanCome(t *testing.T) {
	for _, editHealth := range []func(*public.Health){
		func(h *public.Health) { h.IsPaused = true },
		func(h *public.Health) { h.Round = 1000 },
		func(h *public.Health) { h.Membership = mailbox.MembershipPending },
	} {
		_, node := returnAfterFailover(t)
		node.EditHealth(editHealth)
		expectLists(t, node, client.RecordFilter{}, "c", "A", "Ac")
	}
	cluster, node := returnAfterFailover(t)
	passBarrier(t, cluster, node)
	expectLists(t, node, client.RecordFilter{}, "c", "A", "Ac")
}

func TestKnownIssueListBeforeALateDuplicateReportLacksPublicEntries(t *testing.T) {
	expected := errors.New("the timeline has neither the standby's public entry nor an omission")
	for name, endWait := range map[string]func(*testing.T, *apitest.Cluster, *apitest.Node){
		"in a pause": func(_ *testing.T, _ *apitest.Cluster, node *apitest.Node) {
			node.EditHealth(func(h *public.Health) { h.IsPaused = true })
		},
		"after the barrier": passBarrier,
	} {
		t.Run(name, func(t *testing.T) {
			cluster, node := returnAfterFailover(t)
			endWait(t, cluster, node)
			query := client.RecordQuery{Filter: client.RecordFilter{Direction: client.DirectionSent}}
			var result error
			if page, err := node.Client.ReadTimeline(t.Context(), query); err == nil && len(page.Records) == 1 && len(page.Omissions) == 0 {
				result = expected
			}
			// The report shows that the node could detect the entry.
			node.EditHealth(func(h *public.Health) { h.IsDuplicate = true })
			testutil.RequireSuccess(t, node.Writer().Advance(mailbox.View{Tip: node.Store().Tip(), BarrierRound: 1, IsDuplicate: true}))
			node.EditHealth(func(*public.Health) {})
			checkResponseContains(t, node, newRequest("GET /v1/records", ""), 200, string(client.OmissionLostOutbox))
			testutil.ExpectFailure(t, expected, result)
		})
	}
}
