package api

import (
	_ "embed"
	"net/http"
	"net/url"
	"slices"
)

const metricsPath = "/metrics"

//go:embed openapi.yaml
var openAPIDocument []byte

// route is one operation. Its handler either writes a response or returns an error.
type route struct {
	method, path string
	handle       func(http.ResponseWriter, *http.Request) error
	semaphore    chan struct{}
	parameters   []string
}

func (s *Service) listRoutes() []route {
	const get, post = http.MethodGet, http.MethodPost
	requests := s.requestSemaphore
	return []route{
		{post, "/v1/entries", s.submitEntry, requests, nil},
		{get, "/v1/entries/{id}", s.getEntry, requests, []string{"wait"}},
		{get, "/v1/entries/{id}/receipt", s.getReceipt, requests, nil},
		{post, "/v1/entries/{id}/authorship", s.proveAuthorship, requests, nil},
		{post, "/v1/records", s.submitRecord, requests, []string{"to"}},
		{get, "/v1/records/{id}/receipts", s.listRecordReceipts, requests, nil},
		{get, "/v1/inbox", s.readInbox, requests, []string{"after", "before", "limit", "wait"}},
		{post, "/v1/batch", s.submitBatch, requests, nil},
		{post, "/v1/batch/status", s.getBatchStatus, requests, []string{"wait"}},
		{get, "/v1/blocks", s.listBlocks, requests, []string{"from", "limit"}},
		{get, "/v1/blocks/{height}", s.getBlock, requests, nil},
		{get, "/v1/events", s.streamEvents, s.streamSemaphore, []string{"from"}},
		{get, "/v1/checkpoint", s.getCheckpoint, requests, nil},
		{get, "/v1/status", s.getStatus, requests, nil},
		{get, "/v1/health", s.getHealth, requests, nil},
		{get, "/v1/members", s.listMembers, requests, nil},
		{get, "/v1/openapi.yaml", s.getOpenAPIDocument, requests, nil},
		{get, metricsPath, s.getMetrics, requests, nil},
	}
}

// buildMux also registers the 404 and 405 responses, so that they are JSON.
func (s *Service) buildMux() *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("/", s.refuseUnknownPath)
	for _, route := range s.listRoutes() {
		mux.Handle(route.path, s.metrics.countRequests(route.path, func(w http.ResponseWriter, r *http.Request) {
			s.pause()
			if err := route.serveRequest(w, r); err != nil {
				s.writeError(w, r, err)
			}
		}))
	}
	return mux
}

func (s *Service) refuseUnknownPath(w http.ResponseWriter, r *http.Request) {
	s.writeError(w, r, newError(http.StatusNotFound, "path %.100q does not exist; GET /v1/openapi.yaml lists all paths", r.URL.Path))
}

func (route route) serveRequest(w http.ResponseWriter, r *http.Request) error {
	if r.Method != route.method {
		w.Header().Set("Allow", route.method)
		return newError(http.StatusMethodNotAllowed, "method of %s is %.20q, expected %s", route.path, r.Method, route.method)
	}
	if err := route.checkQuery(r.URL.RawQuery); err != nil {
		return err
	}
	select {
	case route.semaphore <- struct{}{}:
		defer func() { <-route.semaphore }()
	default:
		return newError(http.StatusServiceUnavailable, "the limit of %d concurrent requests is reached for %s", cap(route.semaphore), route.path)
	}
	return route.handle(w, r)
}

// checkQuery refuses unknown and repeated parameters. Ignoring "to" in
// POST /v1/entries, for example, would publish a confidential record.
func (route route) checkQuery(rawQuery string) error {
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return newError(http.StatusBadRequest, "query is malformed: %v", err)
	}
	for name, values := range query {
		if !slices.Contains(route.parameters, name) {
			return newError(http.StatusBadRequest, "parameter %.100q is unknown; %s accepts %q", name, route.path, route.parameters)
		}
		if len(values) > 1 {
			return newError(http.StatusBadRequest, "parameter %s occurs %d times, expected once", name, len(values))
		}
	}
	return nil
}

func (s *Service) getOpenAPIDocument(w http.ResponseWriter, _ *http.Request) error {
	w.Header().Set("Content-Type", "application/yaml")
	s.writeBody(w, openAPIDocument)
	return nil
}
