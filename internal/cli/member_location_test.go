package cli

import (
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

func TestRunningCommandAcceptsARenewedCertificate(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Cross-Origin-Resource-Policy", "same-origin")
		_, _ = w.Write([]byte("{}"))
	}))
	defer server.Close()
	renewed, previous := server.Certificate().Raw, slices.Clone(server.Certificate().Raw)
	previous[len(previous)-1]++
	path := testutil.WriteTemporaryFile(t, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: previous})))
	nodeClient := must.Get(client.New(server.URL, "token"))
	defer nodeClient.Close()
	testutil.RequireSuccess(t, (&nodeLocation{certificatePath: path}).configureTLS(nodeClient))
	_, err := nodeClient.GetHealth(t.Context())
	testutil.RequireErrorContains(t, err, "certificate differs")
	must.Succeed(os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: renewed}), 0o600))
	_, err = nodeClient.GetHealth(t.Context())
	testutil.RequireSuccess(t, err)
}
