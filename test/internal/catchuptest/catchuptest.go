// Package catchuptest makes a test's requests wait until a member has caught up.
//
// A member answers 503 after a few seconds in which it could not confirm that it has the latest
// block, and docs/api.md tells clients to repeat the request. A starved host causes that at any time.
// Only this refusal is repeated, so a test still sees every other 503 and the first real answer.
package catchuptest

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"testing"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/tools/devnet"
)

const repeatDelay = 50 * time.Millisecond

// behindPattern matches the refusals that end by themselves. Such a request has had no effect.
var behindPattern = regexp.MustCompile(`the node (has not caught up|is starting|has scanned its blocks|has yet to verify)`)

// Transport repeats a request until its answer is no refusal for being behind, or its context ends.
type Transport struct{ Base http.RoundTripper }

// RoundTrip implements http.RoundTripper. If the context ends, it returns the latest refusal.
func (t Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	body, err := readBody(request.Body)
	if err != nil {
		return nil, err
	}
	var refusal *http.Response
	for {
		attempt := request.Clone(request.Context())
		if len(body) > 0 {
			attempt.Body = io.NopCloser(bytes.NewReader(body))
		}
		response, err := t.Base.RoundTrip(attempt)
		if err != nil && refusal != nil && request.Context().Err() != nil {
			return refusal, nil //nolint:nilerr // The refusal names the cause.
		}
		if err != nil || response.StatusCode != http.StatusServiceUnavailable {
			return response, err
		}
		message, err := readBody(response.Body)
		if err != nil {
			return nil, err
		}
		refusal, response.Body = response, io.NopCloser(bytes.NewReader(message))
		if !behindPattern.Match(message) || devnet.SleepUntil(request.Context(), time.Now().Add(repeatDelay)) != nil {
			return refusal, nil //nolint:nilerr // The refusal names the cause.
		}
	}
}

// CloseIdleConnections serves http.Client.CloseIdleConnections.
func (t Transport) CloseIdleConnections() { (&http.Client{Transport: t.Base}).CloseIdleConnections() }

func readBody(body io.ReadCloser) ([]byte, error) {
	if body == nil {
		return nil, nil
	}
	defer body.Close()
	return io.ReadAll(body)
}

// WrapClient gives c a Transport, and returns c. Its SilenceTimeout bounds the repetitions.
func WrapClient(c *client.Client) *client.Client {
	c.HTTPClient.Transport = Transport{c.HTTPClient.Transport}
	return c
}

// WrapMembers calls WrapClient for each member's client.
func WrapMembers(members []*devnet.Member) {
	for _, member := range members {
		WrapClient(member.Client)
	}
}

// StartProxy returns the URL of a proxy for apiURL with a Transport, for the requests of other programs.
func StartProxy(t testing.TB, apiURL string) string {
	proxy := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(apiURL)))
	proxy.Transport = Transport{http.DefaultTransport}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return server.URL
}
