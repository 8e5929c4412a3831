package sim

import (
	"context"
	"net/http"
	"net/http/httptest"

	apiclient "meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/api"
	"meridian.example/meridian/internal/must"
)

const apiToken = "simulation"

// newAPIClient returns a client of the HTTP API of the member process p. Its reads are stale
// reads, because no simulated time passes during a request.
func (p *process) newAPIClient() *apiclient.Client {
	service := api.New(api.Options{
		Node: p.member, Genesis: p.sim.fixture.Genesis, Keyring: &p.keyring, AllowRemote: true,
		GetTokens: func() map[string]api.Permission { return map[string]api.Permission{apiToken: api.PermissionAll} },
	})
	c := must.Get(apiclient.New("http://member.invalid", apiToken))
	c.HTTPClient, c.AllowsStaleReads = &http.Client{Transport: handlerTransport{service}}, true
	return c
}

// handlerTransport serves each request on the calling goroutine, without a connection.
type handlerTransport struct{ handler http.Handler }

// RoundTrip implements http.RoundTripper.
func (t handlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	recorder := httptest.NewRecorder()
	t.handler.ServeHTTP(recorder, request.WithContext(nonblockingContext{ctx, cancel}))
	return recorder.Result(), nil
}

// nonblockingContext ends as soon as its request waits, as if the client had disconnected then.
type nonblockingContext struct {
	context.Context
	cancel context.CancelFunc
}

// Done implements context.Context.
func (c nonblockingContext) Done() <-chan struct{} {
	c.cancel()
	return c.Context.Done()
}
