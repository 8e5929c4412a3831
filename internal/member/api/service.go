// Package api is the HTTP interface of a member node. openapi.yaml describes it, and
// package client defines its JSON types and limits.
//
// Requests and responses reveal what the member writes and receives. The checks in
// guard.go therefore precede every handler, and no request causes network traffic
// towards the ledger's servers.
package api

import (
	"cmp"
	"crypto/tls"
	"log/slog"
	"net/http"
	"path"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/httpserver"
	"meridian.example/meridian/internal/member/private/subscription"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// Options configures a Service.
type Options struct {
	Node    Node
	Genesis *ledger.Genesis
	Keyring *config.Keyring
	// GetTokens maps each valid bearer token to its rights. Every request calls it.
	GetTokens func() map[string]Permission
	// AllowRemote accepts peers and Host headers other than loopback. It is off by
	// default because the timing of requests reveals the member's activity even under
	// TLS; set it only on a network that is as trusted as the node.
	AllowRemote bool
	// Directory is the data directory, which holds the subscriptions and the documents during their upload.
	Directory vfs.FS
	// Subscriptions, if not nil, is the store of Directory. Machines is nil for a member on one machine.
	Subscriptions *subscription.Store
	Machines      Machines
	// AllowRemoteWebhooks is the member's setting of that name.
	AllowRemoteWebhooks bool
	// TLS is nil for an unencrypted API.
	TLS *tls.Config
	// Logger may be nil. It never receives an ID, key, name or payload of a request.
	Logger *slog.Logger
	// Console, if not nil, serves the paths that the API does not have, without a token.
	// Its responses must be static.
	Console http.Handler
}

// Service is the http.Handler of the member API. It authorizes and admits a request, and
// passes it to the handler of its resource.
type Service struct {
	options  Options
	reader   freshReader
	guard    *guard
	mux      *http.ServeMux
	metrics  *metrics
	pusher   *subscription.Pusher
	limiters [classCount]*httpserver.Limiter
}

// New returns the API of options.Node, whose outbox and archives may open later.
func New(options Options) *Service {
	s := &Service{options: options, reader: freshReader{nodeView{options.Node, options.Node.Store()}}, guard: &guard{options.AllowRemote, options.GetTokens}}
	for class, limits := range classLimits {
		s.limiters[class] = httpserver.NewLimiter(limits)
	}
	s.metrics = newMetrics(statusHandler{s.reader, s.guard, options.Machines})
	s.pusher = &subscription.Pusher{Store: cmp.Or(options.Subscriptions, subscription.NewStore(options.Directory)), ReadPage: s.readWebhookPage, AllowsRemote: options.AllowRemoteWebhooks}
	if s.mux = s.buildMux(); options.Machines != nil {
		options.Machines.SetCallHandler(s.serveForwardedRequest)
	}
	return s
}

// GetServerOptions returns the options of the HTTP server for s.
func (s *Service) GetServerOptions() httpserver.Options {
	options := httpserver.Options{Handler: s, WrapListener: gate.WrapListener, TLS: s.options.TLS, Logger: s.options.Logger}
	for _, limits := range classLimits {
		options.RequestCount += limits.RequestCount
	}
	return options
}

// ServeHTTP implements http.Handler. A response to a request without a token does not
// depend on the outbox or the inbox.
func (s *Service) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	setSecurityHeaders(w.Header())
	switch err := s.guard.checkSource(r); {
	case err != nil:
		writeError(w, err)
	case r.URL.Path != path.Clean("/"+r.URL.Path):
		s.serveOtherPath(w, r) // http.ServeMux would answer with a redirect in HTML.
	default:
		s.mux.ServeHTTP(w, r)
	}
}
