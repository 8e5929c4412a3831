package api_test

import (
	"net/http"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

func TestBatchWithAmbiguousFieldNamesQueuesNothing(t *testing.T) {
	t.Parallel()
	node := startNode(t, newCluster(t), 0)
	for fields, expected := range map[string]int{
		`"to":["member-1"],"to":null,"public":true`: http.StatusBadRequest, `"PUBLIC":true`: http.StatusBadRequest, `"public":true`: http.StatusAccepted,
	} {
		testutil.RequireEqual(t, fields, serveRequest(t, node, newRequest("POST /v1/batch", `{"items":[{"payload":"YQ==",`+fields+`}]}`, "Content-Type: application/json")).Code, expected)
	}
	testutil.RequireEqual(t, "queued entries", must.Get(node.Client.GetStatus(t.Context())).QueuedCount, 1)
}

// Without a block, the node cannot confirm a cancellation.
func TestBatchWithACancellingItemIsQueuedOnce(t *testing.T) {
	t.Parallel()
	node, cancelled := startNode(t, newCluster(t), 0), client.Submission{Payload: []byte("a"), IsPublic: true, IdempotencyKey: "a"}
	_, err := node.Client.CancelEntry(t.Context(), must.Get(node.Client.Submit(t.Context(), cancelled)).ID)
	requireStatusCode(t, err, http.StatusConflict)
	queuedCount := must.Get(node.Client.GetStatus(t.Context())).QueuedCount
	statuses := must.Get(node.Client.SubmitBatch(t.Context(), []client.Submission{cancelled, {Payload: []byte("b"), IsPublic: true}}))
	testutil.RequireEqual(t, "reason", statuses[0].Reason, "cancelling")
	testutil.RequireEqual(t, "queued entries", must.Get(node.Client.GetStatus(t.Context())).QueuedCount, queuedCount+1)
}
