package api

import (
	_ "embed"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"meridian.example/meridian/internal/httpserver"
)

//go:embed openapi.yaml
var openAPIDocument []byte

// route is one operation. Its handler either writes a response or returns an error.
type route struct {
	method, path string
	handle       func(*request) error
	// permissions are alternatives. An operation without any needs no token.
	permissions Permission
	class       requestClass
	// parameters names the query parameters, separated by spaces.
	parameters string
}

func (s *Service) listRoutes() []route {
	const (
		get, post            = http.MethodGet, http.MethodPost
		read, write, monitor = PermissionRead, PermissionPost, PermissionMetrics
	)
	return []route{
		{post, "/v1/entries", s.submitEntry, write, classSubmission, ""},
		{post, "/v1/records", s.submitRecord, write, classSubmission, "to"},
		{post, "/v1/batch", s.submitBatch, write, classBatch, ""},
		{get, "/v1/entries/{id}", s.getEntry, read | write, classRead, "wait stale"},
		{post, "/v1/batch/status", s.getBatchStatus, read | write, classBatchStatus, "wait stale"},
		{get, "/v1/inbox", s.readInbox, read, classRead, "after before limit wait stale"},
		{get, "/v1/entries/{id}/receipt", s.getReceipt, read, classProof, "stale"},
		{get, "/v1/records/{id}/receipts", s.listRecordReceipts, read, classProof, "stale"},
		{post, "/v1/entries/{id}/authorship", s.proveAuthorship, permissionSign, classProof, ""},
		{get, "/v1/checkpoint", s.getCheckpoint, read, classProof, "stale"},
		{get, "/v1/blocks", s.listBlocks, read, classRead, "from limit readable wait stale"},
		{get, "/v1/blocks/{height}", s.getBlock, read, classRead, "readable stale"},
		{get, "/v1/events", s.streamEvents, read, classStream, "from readable stale"},
		{get, "/v1/members", s.listMembers, read | write, classRead, "stale"},
		{get, "/v1/status", s.getStatus, read | write | monitor, classStatus, "stale"},
		{get, "/v1/health", s.getHealth, read | write | monitor, classHealth, ""},
		{get, "/v1/openapi.yaml", s.getOpenAPIDocument, read | write | monitor, classRead, ""},
		{get, "/metrics", s.getMetrics, monitor, classMetrics, ""},
		{get, "/healthz", s.getLiveness, 0, classProbe, ""},
		{get, "/readyz", s.getReadiness, 0, classProbe, ""},
	}
}

// buildMux registers paths without methods, so that the 405 response is JSON.
func (s *Service) buildMux() *http.ServeMux {
	routesByPath := map[string][]route{}
	for _, route := range s.listRoutes() {
		routesByPath[route.path] = append(routesByPath[route.path], route)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/", s.serveOtherPath)
	for path, routes := range routesByPath {
		mux.Handle(path, s.metrics.countRequests(path, func(w http.ResponseWriter, r *http.Request) {
			if err := s.serveRoute(routes, w, r); err != nil {
				writeError(w, err)
			}
		}))
	}
	return mux
}

// serveOtherPath serves the console, or refuses the request.
func (s *Service) serveOtherPath(w http.ResponseWriter, r *http.Request) {
	if s.options.Console != nil && !strings.HasPrefix(r.URL.Path, "/v1/") {
		s.options.Console.ServeHTTP(w, r)
	} else if err := s.checkToken(r, PermissionAll); err != nil {
		writeError(w, err)
	} else {
		writeError(w, newError(http.StatusNotFound, "path %.100q does not exist; GET /v1/openapi.yaml lists all paths", r.URL.Path))
	}
}

// serveRoute selects among the routes of one path.
func (s *Service) serveRoute(routes []route, w http.ResponseWriter, r *http.Request) error {
	methods := convertSlice(routes, func(route route) string { return route.method })
	index := slices.Index(methods, r.Method)
	if index < 0 {
		if err := s.checkToken(r, PermissionAll); err != nil {
			return err
		}
		w.Header().Set("Allow", strings.Join(methods, ", "))
		return newError(http.StatusMethodNotAllowed, "method of %s is %.20q, expected %s", routes[0].path, r.Method, strings.Join(methods, " or "))
	}
	route := routes[index]
	if err := s.checkToken(r, route.permissions); err != nil {
		return err
	}
	query, err := route.parseQuery(r.URL.RawQuery)
	if err != nil {
		return err
	}
	return s.limiters[selectClass(route.class, query)].ServeRequest(w, r, func(admitted *httpserver.Request) error {
		return route.handle(&request{Request: admitted, query: query})
	})
}

// parseQuery refuses unknown and repeated parameters. Ignoring "to" in
// POST /v1/entries, for example, would publish a confidential record.
func (route route) parseQuery(rawQuery string) (url.Values, error) {
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return nil, newError(http.StatusBadRequest, "query is malformed: %v", err)
	}
	names := strings.Fields(route.parameters)
	for name, values := range query {
		if !slices.Contains(names, name) {
			return nil, newError(http.StatusBadRequest, "parameter %.100q is unknown; %s accepts %q", name, route.path, names)
		}
		if len(values) > 1 {
			return nil, newError(http.StatusBadRequest, "parameter %s occurs %d times, expected once", name, len(values))
		}
	}
	return query, nil
}

func (s *Service) getOpenAPIDocument(r *request) error {
	return r.WriteResponse(http.StatusOK, "application/yaml", openAPIDocument)
}
