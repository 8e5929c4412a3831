// Package httpserver bounds the connections and the memory of an HTTP listener, so that
// no kind of client starves another.
//
// A Limiter admits a bounded number of requests of one kind. Every other connection,
// whether idle, sending its header or refused, is closed when a newer one needs its
// resources.
package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"time"
)

const (
	headerTimeout = 10 * time.Second
	idleTimeout   = 2 * time.Minute
	// transferTimeout bounds reading a request body, and each write of a response.
	transferTimeout = 30 * time.Second

	// net/http accepts 4 KiB more than maxHeaderSize.
	maxHeaderSize      = 12 << 10
	maxHeaderLineCount = 64
	// maxDiscardedSize is the longest unread body that is discarded after the response. A
	// client that reads only after sending would otherwise get a connection reset.
	maxDiscardedSize = 64 << 20
)

// Options configures a server. Only Handler is required.
type Options struct {
	Handler http.Handler
	// RequestCount is the sum of Limits.RequestCount over the limiters of Handler.
	RequestCount int
	// WrapListener is applied below TLS.
	WrapListener func(net.Listener) net.Listener
	TLS          *tls.Config
	Logger       *slog.Logger
}

// New returns a server for HTTP/1.1, and the listener to pass to its Serve method.
func New(listener net.Listener, options Options) (*http.Server, net.Listener) {
	listener = socketListener{listener}
	if options.WrapListener != nil {
		listener = options.WrapListener(listener)
	}
	listener = newBoundedListener(listener, options.RequestCount+spareConnectionCount)
	if options.TLS != nil {
		listener = tls.NewListener(listener, options.TLS)
	}
	logHandler := slog.DiscardHandler
	if options.Logger != nil {
		logHandler = options.Logger.Handler()
	}
	return &http.Server{
		Handler:                      guardedHandler{options.Handler},
		ReadHeaderTimeout:            headerTimeout,
		WriteTimeout:                 transferTimeout,
		IdleTimeout:                  idleTimeout,
		MaxHeaderBytes:               maxHeaderSize,
		DisableGeneralOptionsHandler: true,
		ErrorLog:                     slog.NewLogLogger(logHandler, slog.LevelDebug),
		ConnContext:                  attachConnection,
	}, listener
}

// Serve serves requests on listener until ctx ends.
func Serve(ctx context.Context, listener net.Listener, options Options) error {
	server, listener := New(listener, options)
	server.BaseContext = func(net.Listener) context.Context { return ctx }
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

type guardedHandler struct{ handler http.Handler }

// ServeHTTP implements http.Handler.
func (h guardedHandler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	lineCount := 0
	for _, values := range r.Header {
		lineCount += len(values)
	}
	if lineCount > maxHeaderLineCount {
		w.Header().Set("Connection", "close")
		WriteError(w, NewError(http.StatusRequestHeaderFieldsTooLarge, "request has %d header lines, limit is %d", lineCount, maxHeaderLineCount))
		return
	}
	c := findConnection(r.Context())
	c.setHandling(true)
	defer c.setHandling(false)
	// Otherwise net/http would wait for an unread body before it sends a refusal.
	controller := http.NewResponseController(w)
	_ = controller.EnableFullDuplex()
	h.handler.ServeHTTP(w, r)
	if !finishRequest(controller, r) {
		panic(http.ErrAbortHandler)
	}
}

// finishRequest sends the response and discards the unread part of the request body. It
// reports whether the connection can serve another request.
func finishRequest(controller *http.ResponseController, r *http.Request) bool {
	deadline := time.Now().Add(transferTimeout)
	// A failed read has cancelled the context of all later requests too.
	if errors.Join(controller.SetWriteDeadline(deadline), controller.Flush(), r.Context().Err(), controller.SetReadDeadline(deadline)) != nil {
		return false
	}
	_, err := io.CopyN(io.Discard, r.Body, maxDiscardedSize+1)
	return errors.Is(err, io.EOF)
}
