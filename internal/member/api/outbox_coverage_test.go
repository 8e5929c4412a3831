package api_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/api"
	"meridian.example/meridian/internal/member/api/apitest"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/internal/member/public"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

func requireOutboxOmissions(t *testing.T, node *apitest.Node, expected ...client.OmissionKind) {
	t.Helper()
	var kinds []client.OmissionKind
	for _, omission := range must.Get(node.Client.ReadOutbox(t.Context(), client.RecordQuery{})).Omissions {
		kinds = append(kinds, omission.Kind)
	}
	testutil.RequireEqual(t, "omissions", fmt.Sprint(kinds), fmt.Sprint(expected))
}

func TestOutboxOfACutOffNodeSaysThatItIsBehind(t *testing.T) {
	node := startNode(t, newCluster(t), 0)
	requireOutboxOmissions(t, node)
	node.EditHealth(func(health *public.Health) {
		health.IsCatchingUp, health.Alarms = true, []public.Alarm{{Kind: public.AlarmDisconnected}}
	})
	requireOutboxOmissions(t, node, client.OmissionBehind)
}

// openingNode has no sent archive at the first call of Sent after isClosed is set.
type openingNode struct {
	api.Node
	isClosed atomic.Bool
}

func (n *openingNode) Sent() *inbox.Scanner {
	if n.isClosed.Swap(false) {
		return nil
	}
	return n.Node.Sent()
}

func TestArchiveThatOpensDuringAListIsAnOmission(t *testing.T) {
	var opening openingNode
	node := newCluster(t).StartNode(0, func(options *api.Options) { opening.Node, options.Node = options.Node, &opening })
	requireOutboxOmissions(t, node)
	opening.isClosed.Store(true)
	requireOutboxOmissions(t, node, client.OmissionMissingBodies)
}
