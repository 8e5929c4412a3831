package api_test

import (
	"net/http"
	"testing"

	"meridian.example/meridian/internal/member/api"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/internal/testutil"
)

// nodeWithoutOutbox has not finished loading its outbox.
type nodeWithoutOutbox struct{ api.Node }

func (nodeWithoutOutbox) Writer() *writer.Writer { return nil }

func TestMetricsTokenDoesNotWaitForTheOutbox(t *testing.T) {
	node := newCluster(t).StartNode(0, func(o *api.Options) { o.Node, o.GetTokens = nodeWithoutOutbox{o.Node}, getScopedTokens })
	for _, path := range []string{"/v1/status", "/v1/health", "/metrics", "/readyz"} {
		request := newRequest("GET "+path, "")
		request.Header.Set("Authorization", "Bearer metrics")
		testutil.RequireEqual(t, "status code of "+path, serveRequest(t, node, request).Code, http.StatusOK)
	}
}
