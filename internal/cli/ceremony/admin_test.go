package ceremony

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/server/admin"
	"meridian.example/meridian/internal/testutil"
)

// serveResponses answers requests for path with responses in turn, of which an int is a status code.
func serveResponses(t *testing.T, path string, responses ...any) *AdminClient {
	queued := make(chan any, len(responses))
	for _, response := range responses {
		queued <- response
	}
	close(queued)
	mux := http.NewServeMux()
	mux.HandleFunc(path, func(w http.ResponseWriter, _ *http.Request) {
		response := <-queued
		if statusCode, isStatusCode := response.(int); isStatusCode {
			w.WriteHeader(statusCode)
		}
		_ = json.NewEncoder(w).Encode(response)
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return must.Get(NewAdminClient(server.URL, ledgertest.New(ledgertest.Options{}).Genesis))
}

func TestServerWithoutBlocksDoesNotPassForTheGenesis(t *testing.T) {
	client := serveResponses(t, "/v1/status", admin.Status{Height: 7, KnownHeight: 7}, admin.Status{KnownHeight: 7}, admin.Status{})
	for range 2 {
		_, _, err := client.FetchCheckpoint(t.Context())
		testutil.RequireErrorContains(t, err, "height 7")
	}
	_, tip, err := client.FetchCheckpoint(t.Context())
	testutil.RequireSuccess(t, err)
	testutil.RequireEqual(t, "hash", tip.Hash, client.genesis.Tip().Hash)
}

func TestPresenceIsAwaitedAfterAChange(t *testing.T) {
	client := serveResponses(t, "/v1/presence",
		http.StatusServiceUnavailable, admin.Presence{Round: 1, IsProvisional: true}, admin.Presence{Round: 2},
		admin.Presence{Round: 3, IsProvisional: true}, http.StatusConflict, http.StatusConflict)
	testutil.RequireEqual(t, "round", must.Get(client.FetchPresence(t.Context(), client.genesis.Configuration)).Round, 2)
	testutil.RequireEqual(t, "round of an aggregator that yields", must.Get(client.FetchPresence(t.Context(), client.genesis.Configuration)).Round, 3)
	_, err := client.FetchPresence(t.Context(), client.genesis.Configuration)
	testutil.RequireErrorContains(t, err, ErrNoPresence.Error())
}
