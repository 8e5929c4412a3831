package api_test

import (
	"net/http"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/public"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

// Without a block, the node has not passed its start-up barrier.
func TestUnconfirmedCancellationGives503OnlyFromANodeThatIsBehind(t *testing.T) {
	t.Parallel()
	node := startNode(t, newCluster(t), 0)
	id := must.Get(node.Client.Submit(t.Context(), client.Submission{Payload: []byte("a"), IsPublic: true, IdempotencyKey: "a"})).ID
	_, err := node.Client.CancelEntry(t.Context(), id)
	requireStatusCode(t, err, http.StatusConflict)
	testutil.RequireEqual(t, "reason", must.Get(node.Client.GetEntry(t.Context(), id, 0)).Reason, "cancelling")
	node.EditHealth(func(health *public.Health) {
		health.IsCatchingUp, health.Alarms = true, []public.Alarm{{Kind: public.AlarmDisconnected}}
	})
	_, err = node.Client.CancelEntry(t.Context(), id)
	requireStatusCode(t, err, http.StatusServiceUnavailable)
}
