package console_test

import (
	"encoding/json"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/test/internal/catchuptest"
)

// faultProxy is a reverse proxy between the browser and a member's API.
type faultProxy struct {
	url string
	// upstream waits while the member is behind, and directUpstream passes on every 503.
	upstream, directUpstream http.Handler
	handlersByPath           sync.Map
}

// startProxy takes its address from ports, since the browser keeps the storage of an address that it has seen.
func startProxy(t *testing.T, ports *devnet.PortReservation, apiURL string) *faultProxy {
	target, err := url.Parse(apiURL)
	testutil.RequireSuccess(t, err)
	upstream := httputil.NewSingleHostReverseProxy(target)
	upstream.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	upstream.ErrorLog = log.New(io.Discard, "", 0)
	directUpstream := *upstream
	upstream.Transport = catchuptest.Transport{Base: http.DefaultTransport}
	proxy := &faultProxy{upstream: upstream, directUpstream: &directUpstream}
	server := &httptest.Server{Listener: must.Get(net.Listen("tcp", must.Get(ports.ReserveAddress()))), Config: &http.Server{Handler: proxy}}
	server.Start()
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	proxy.url = server.URL
	return proxy
}

func (p *faultProxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if handler, isSet := p.handlersByPath.Load(r.URL.Path); isSet {
		handler.(http.HandlerFunc)(w, r)
	} else {
		p.upstream.ServeHTTP(w, r)
	}
}

func (p *faultProxy) setHandler(path string, handler http.HandlerFunc) {
	p.handlersByPath.Store(path, handler)
}

func (p *faultProxy) clearHandlers() { p.handlersByPath.Clear() }

func markAsNodeResponse(w http.ResponseWriter) {
	w.Header().Set("Cross-Origin-Resource-Policy", "same-origin")
}

// writeNodeError answers as the node itself would.
func writeNodeError(w http.ResponseWriter, statusCode int, message string) {
	markAsNodeResponse(w)
	http.Error(w, `{"error": "`+message+`"}`, statusCode)
}

// modifyResponses applies modify to every successful response for path.
func modifyResponses[T any](p *faultProxy, path string, modify func(*T)) {
	p.setHandler(path, newResponseModifier(p, modify))
}

func newResponseModifier[T any](p *faultProxy, modify func(*T)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		response := httptest.NewRecorder()
		p.upstream.ServeHTTP(response, r)
		markAsNodeResponse(w)
		w.WriteHeader(response.Code)
		var value T
		if response.Code != http.StatusOK || json.Unmarshal(response.Body.Bytes(), &value) != nil {
			_, _ = response.Body.WriteTo(w)
			return
		}
		modify(&value)
		_ = json.NewEncoder(w).Encode(value)
	}
}
