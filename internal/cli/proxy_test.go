package cli

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// startProxy returns the flags that select a proxy. It forwards the requests that handleRequest does not answer.
func (t *memberTest) startProxy(handleRequest func(http.ResponseWriter, *http.Request) bool) string {
	upstream := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(t.node.Server.URL)))
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !handleRequest(w, r) {
			upstream.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(proxy.Close)
	return " --token-file api.token --url " + proxy.URL
}

func TestProxyErrorMeansThatTheNodeIsUnreachable(parent *testing.T) {
	t := newMemberTest(parent)
	t.writeFile("record.txt", "record")
	for _, statusCode := range []int{http.StatusBadGateway, http.StatusGatewayTimeout, http.StatusNotFound} {
		flags := t.startProxy(func(w http.ResponseWriter, _ *http.Request) bool {
			http.Error(w, "<html>", statusCode)
			return true
		})
		for _, line := range []string{"submit --public record.txt", "show " + ledger.Hash{1}.String(), "cancel " + ledger.Hash{1}.String()} {
			t.expectExitCode(exitCodeNoAccess, line+flags, "no answer from the node")
		}
	}
}

func TestCutDisclosureLeavesNoFile(parent *testing.T) {
	t := newMemberTest(parent)
	flags := t.startProxy(func(w http.ResponseWriter, _ *http.Request) bool {
		w.Header().Set("Cross-Origin-Resource-Policy", "same-origin")
		_, _ = w.Write([]byte(`{"disclosure":1,"messages":[{}`))
		return true
	})
	t.expectExitCode(exitCodeNoAccess, "disclose --query TSTU -o claim.json"+flags, "cut short")
	if _, err := os.Stat("claim.json"); err == nil {
		t.Error("claim.json exists, expected no file")
	}
}

func TestCancelAsksForEveryID(parent *testing.T) {
	t := newMemberTest(parent)
	submitEntry := func(idempotencyKey string) string {
		return must.Get(t.node.Client.Submit(t.Context(), client.Submission{IsPublic: true, Payload: []byte("entry"), IdempotencyKey: idempotencyKey})).ID.String()
	}
	firstID, secondID := submitEntry(""), submitEntry("")
	flags := t.startProxy(func(w http.ResponseWriter, r *http.Request) bool {
		isFirst := strings.HasSuffix(r.URL.Path, firstID)
		if isFirst {
			http.Error(w, `{"error":"the disk failed"}`, http.StatusInternalServerError)
		}
		return isFirst
	})
	output, err := t.executeCommand("cancel " + firstID + " " + secondID + flags)
	testutil.RequireErrorContains(t, err, firstID)
	t.expectText(output, secondID, "cancelled")

	// Without a block, the node stores this cancellation but cannot confirm it.
	t.expectExitCode(exitCodeIncomplete, "cancel "+submitEntry("key"), "is pending")
}

func TestCancelWaitsOnceForASilentNode(t *testing.T) {
	requestCount, nodeClient := 0, must.Get(client.New("http://node.invalid", "token"))
	nodeClient.HTTPClient.Transport = transportFunc(func(*http.Request) (*http.Response, error) {
		requestCount++
		return nil, client.ErrSilent
	})
	err := (&memberSession{ctx: t.Context(), client: nodeClient}).cancelSubmissions([]string{ledger.Hash{1}.String(), ledger.Hash{2}.String()})
	testutil.RequireErrorContains(t, err, ledger.Hash{2}.String()+" may not be cancelled")
	testutil.RequireEqual(t, "requests", requestCount, 1)
}

type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }
