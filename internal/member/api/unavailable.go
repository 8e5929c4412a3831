package api

import (
	"net/http"

	"meridian.example/meridian/internal/httpserver"
)

// NewUnavailableServerOptions returns the options of an HTTP server that answers every request with 503,
// for a process that cannot open options.Node. Only a valid token gets the result of getCause.
func NewUnavailableServerOptions(options Options, getCause func() error) httpserver.Options {
	g := &guard{options.AllowRemote, options.GetTokens}
	refuseRequest := func(w http.ResponseWriter, r *http.Request) {
		setSecurityHeaders(w.Header())
		if err := g.checkSource(r); err != nil {
			writeError(w, err)
			return
		}
		message := "the node cannot start its private half, and has not processed the request"
		if g.findPermissions(r) != 0 {
			message += ": " + getCause().Error()
		}
		writeError(w, newError(http.StatusServiceUnavailable, "%s", message))
	}
	return httpserver.Options{Handler: http.HandlerFunc(refuseRequest), TLS: options.TLS, Logger: options.Logger}
}
