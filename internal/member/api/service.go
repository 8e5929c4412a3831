// Package api is the HTTP interface of a member node. openapi.yaml describes it, and
// package client defines its JSON types and limits.
//
// Requests and responses reveal what the member writes and receives. The checks in
// guard.go therefore precede every handler, and no request causes network traffic
// towards the ledger's servers.
package api

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/member"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// Limits of the server, in addition to those of package client.
const (
	maxRequestCount = 1024 // concurrent authenticated requests, without streams
	maxStreamCount  = 64   // concurrent event streams
	maxBatchCount   = 4    // batch bodies in memory; further batches wait
	maxPageSize     = 256 << 10
	// transferTimeout bounds reading a request body and each write of a response.
	transferTimeout = 30 * time.Second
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
	Token   string
	// AllowRemote accepts peers and Host headers other than loopback. It is off by
	// default because the timing of requests reveals the member's activity even under
	// TLS; set it only on a network that is as trusted as the node.
	AllowRemote bool
	// Logger may be nil. It never receives an ID, key, name or payload of a request.
	Logger *slog.Logger
	// Pause, if not nil, is called before each slice of work. It blocks around the
	// send instant, so that the load on the API does not change the timing of sends.
	Pause func()
	// Console, if not nil, serves every path outside /v1/ and /metrics without a token.
	// Its responses must be static.
	Console http.Handler
}

// Service is the http.Handler of the member API. Run keeps its inbox current.
type Service struct {
	options     Options
	store       *store.Store
	writer      *writer.Writer
	inbox       *inbox.Inbox
	pause       func()
	tokenDigest ledger.Hash
	mux         *http.ServeMux
	metrics     *metrics
	// openErr is nil once OpenInbox has succeeded. Until then no handler of mux runs.
	openErr atomic.Pointer[error]
	// The semaphores hold one element for each request in progress.
	requestSemaphore, streamSemaphore, batchSemaphore chan struct{}
}

// New returns a service that answers with status 503 until OpenInbox has succeeded.
func New(options Options) (*Service, error) {
	if options.Token == "" || strings.ContainsFunc(options.Token, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return nil, errors.New("API token must be one nonempty line of printable ASCII without spaces")
	}
	if options.Pause == nil {
		options.Pause = func() {}
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	s := &Service{
		options:          options,
		store:            options.Node.Store(),
		pause:            options.Pause,
		tokenDigest:      hashToken(options.Token),
		requestSemaphore: make(chan struct{}, maxRequestCount),
		streamSemaphore:  make(chan struct{}, maxStreamCount),
		batchSemaphore:   make(chan struct{}, maxBatchCount),
	}
	s.ReportFailure(errors.New("its files are not open yet"))
	return s, nil
}

// ReportFailure sets the cause in the responses that precede a successful OpenInbox.
func (s *Service) ReportFailure(cause error) {
	s.openErr.Store(new(newError(http.StatusServiceUnavailable, "the node sends only cover traffic: %v", cause)))
}

// OpenInbox needs the node's writer to be open, and may be repeated after an error. After
// a success, call Run exactly once, and close directory after Run has returned.
func (s *Service) OpenInbox(directory vfs.FS) (err error) {
	s.inbox, err = inbox.Open(inbox.Options{FS: directory, Ledger: s.store, Genesis: s.options.Genesis, Keyring: s.options.Keyring, Pause: s.pause})
	if err != nil {
		return fmt.Errorf("open the inbox: %w", err)
	}
	s.writer = s.options.Node.Writer()
	s.metrics = newMetrics(s)
	s.mux = s.buildMux()
	s.openErr.Store(nil)
	return nil
}

// ServeHTTP implements http.Handler. A response to a request without the token
// depends on the request alone.
func (s *Service) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	setSecurityHeaders(w.Header())
	if err := s.checkSource(r); err != nil {
		s.writeError(w, r, err)
		return
	}
	if s.options.Console != nil && !strings.HasPrefix(r.URL.Path, "/v1/") && r.URL.Path != metricsPath {
		s.pause()
		s.options.Console.ServeHTTP(w, r)
		return
	}
	if err := s.checkToken(r); err != nil {
		w.Header().Set("WWW-Authenticate", "Bearer")
		s.writeError(w, r, err)
		return
	}
	if err := s.openErr.Load(); err != nil {
		s.writeError(w, r, *err)
		return
	}
	// http.ServeMux would answer with a redirect in HTML.
	if r.URL.Path != path.Clean("/"+r.URL.Path) {
		s.refuseUnknownPath(w, r)
		return
	}
	s.mux.ServeHTTP(w, r)
}
