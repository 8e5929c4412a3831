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
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"path"
	"sync/atomic"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/httpserver"
	"meridian.example/meridian/internal/member"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// Node is the member that a Service exposes.
type Node interface {
	Writer() *writer.Writer
	Store() *store.Store
	GetHealth() member.Health
	// Changed returns a channel that is closed at the next change of store or writer.
	Changed() <-chan struct{}
}

// Options configures a Service.
type Options struct {
	Node    Node
	Genesis *ledger.Genesis
	Keyring *config.Keyring
	// Tokens maps each bearer token to its rights.
	Tokens map[string]Permission
	// AllowRemote accepts peers and Host headers other than loopback. It is off by
	// default because the timing of requests reveals the member's activity even under
	// TLS; set it only on a network that is as trusted as the node.
	AllowRemote bool
	// Logger may be nil. It never receives an ID, key, name or payload of a request.
	Logger *slog.Logger
	// TLS is nil for an unencrypted API.
	TLS *tls.Config
	// Console, if not nil, serves the paths that the API does not have, without a token.
	// Its responses must be static.
	Console http.Handler
}

// Service is the http.Handler of the member API. Run keeps its inbox current.
type Service struct {
	options  Options
	store    *store.Store
	writer   *writer.Writer
	inbox    *inbox.Inbox
	grants   []grant
	mux      *http.ServeMux
	metrics  *metrics
	limiters [classCount]*httpserver.Limiter
	// openErr is nil once OpenInbox has succeeded. Until then no handler of mux runs.
	openErr atomic.Pointer[error]
}

// New returns the API of options.Node.
func New(options Options) *Service {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	s := &Service{options: options, store: options.Node.Store()}
	for token, permissions := range options.Tokens {
		s.grants = append(s.grants, grant{hashToken(token), permissions})
	}
	for class, limits := range classLimits {
		s.limiters[class] = httpserver.NewLimiter(limits)
	}
	s.metrics = newMetrics(s)
	s.mux = s.buildMux()
	s.ReportFailure(errors.New("its files are not open yet"))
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

// ReportFailure sets the cause in the responses that precede a successful OpenInbox.
func (s *Service) ReportFailure(cause error) {
	s.openErr.Store(new(newError(http.StatusServiceUnavailable, "the node sends only cover traffic: %v", cause)))
}

// OpenInbox needs the node's writer to be open, and may be repeated after an error. After
// a success, call Run exactly once, and close directory after Run has returned.
func (s *Service) OpenInbox(directory vfs.FS) (err error) {
	s.inbox, err = inbox.Open(inbox.Options{FS: directory, Ledger: s.store, Genesis: s.options.Genesis, Keyring: s.options.Keyring, Pause: gate.Wait})
	if err != nil {
		return fmt.Errorf("open the inbox: %w", err)
	}
	s.writer = s.options.Node.Writer()
	s.openErr.Store(nil)
	return nil
}

// ServeHTTP implements http.Handler. A response to a request without a token does not
// depend on the outbox or the inbox.
func (s *Service) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	setSecurityHeaders(w.Header())
	if err := s.checkSource(r); err != nil {
		writeError(w, err)
	} else if err := s.openErr.Load(); err != nil {
		writeError(w, cmp.Or(s.checkToken(r, PermissionAll), *err))
	} else if r.URL.Path != path.Clean("/"+r.URL.Path) {
		s.serveOtherPath(w, r) // http.ServeMux would answer with a redirect in HTML.
	} else {
		s.mux.ServeHTTP(w, r)
	}
}
