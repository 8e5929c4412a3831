package api

import (
	_ "embed"
	"errors"
	"io/fs"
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
	// components must be open.
	components component
	// parameters names the query parameters, separated by spaces.
	parameters string
}

func (s *Service) listRoutes() []route {
	const (
		get, post            = http.MethodGet, http.MethodPost
		read, write, monitor = PermissionRead, PermissionPost, PermissionMetrics
		outbox, all          = componentOutbox, componentsAll
		paging, filter       = "after before limit count ", " query since until stale"
	)
	submissions, records := submissionHandler{s.reader}, recordHandler{s.reader}
	proofs, blocks := proofHandler{s.reader, s.options.Keyring}, blockHandler{s.reader, s.options.Genesis}
	status, subscriptions := statusHandler{s.reader, s.guard, s.options.Machines}, s.newSubscriptionHandler()
	documents := documentHandler{submissions, s.options.Directory}
	return []route{
		{post, "/v1/entries", submissions.submitEntry, write, classSubmission, outbox, ""},
		{post, "/v1/records", submissions.submitRecord, write, classSubmission, outbox, "to"},
		{post, "/v1/batch", submissions.submitBatch, write, classBatch, outbox, ""},
		{post, "/v1/documents", documents.submitDocument, write, classUpload, outbox, "to name media_type"},
		{get, "/v1/documents/estimate", documents.estimateDocument, read | write, classRead, outbox, "size"},
		{post, "/v1/file-hashes", documents.submitFileHash, write, classSubmission, outbox, "to name media_type"},
		{post, "/v1/shares", documents.shareMatches, permissionOwner, classBulkProof, all, "to dry_run max_record_count through direction counterparty subject" + filter},
		{http.MethodDelete, "/v1/entries/{id}", submissions.cancelEntry, write, classSubmission, outbox, ""},
		{get, "/v1/entries/{id}", submissions.getEntry, read | write, classRead, outbox, "wait stale"},
		{post, "/v1/batch/status", submissions.getBatchStatus, read | write, classBatchStatus, outbox, "wait stale"},

		{get, "/v1/inbox", records.readInbox, read, classRead, componentReceived, paging + "wait follow author subject" + filter},
		{get, "/v1/outbox", records.readOutbox, read, classRead, outbox, paging + "state to" + filter},
		{get, "/v1/records", records.readTimeline, read, classRead, all, paging + "direction counterparty subject" + filter},
		{get, "/v1/custody", records.getCustody, read, classRead, all, "subject at stale"},
		{get, "/v1/records/{id}", records.getRecord, read, classRead, all, "stale"},
		{get, "/v1/records/{id}/content", documents.getContent, read, classDownload, all, "stale"},
		{get, "/v1/blocked-senders", records.listBlockedSenders, read, classRead, componentReceived, ""},
		{http.MethodPut, "/v1/blocked-senders/{name}", records.blockSender, permissionOwner, classRead, componentReceived, "purge"},
		{http.MethodDelete, "/v1/blocked-senders/{name}", records.unblockSender, permissionOwner, classRead, componentReceived, ""},
		{http.MethodDelete, "/v1/omissions/lost_outbox", records.dismissOutboxLoss, permissionOwner, classRead, componentSent, ""},

		{get, "/v1/subscriptions", subscriptions.listSubscriptions, read, classRead, 0, ""},
		{get, "/v1/subscriptions/{name}", subscriptions.getSubscription, read, classRead, 0, ""},
		{http.MethodPut, "/v1/subscriptions/{name}", subscriptions.putSubscription, read, classRead, 0, ""},
		{http.MethodDelete, "/v1/subscriptions/{name}", subscriptions.deleteSubscription, permissionOwner, classRead, 0, ""},
		{get, "/v1/subscriptions/{name}/records", subscriptions.readSubscription, read, classFilteredPoll, componentReceived, "limit wait stale"},
		{get, "/v1/subscriptions/{name}/events", subscriptions.streamRecords, read, classStream, componentReceived, "stale"},
		{post, "/v1/subscriptions/{name}/ack", subscriptions.acknowledgeRecords, read, classRead, componentReceived, ""},
		{get, "/v1/records/{id}/disclosure", proofs.discloseRecord, read, classProof, all, "trusted_height stale"},
		{get, "/v1/disclosure/count", records.countDisclosableMatches, read, classBulkProof, all, "through direction counterparty subject" + filter},
		{get, "/v1/disclosure", records.discloseMatches, read, classBulkProof, all, "through direction counterparty subject" + filter + " trusted_height"},
		{get, "/v1/entries/{id}/receipt", proofs.getReceipt, read, classProof, all, "trusted_height stale allow_linked_entries"},
		{get, "/v1/records/{id}/receipts", proofs.listRecordReceipts, read, classProof, all, "trusted_height stale"},
		{post, "/v1/entries/{id}/authorship", proofs.proveAuthorship, permissionOwner, classProof, all, "trusted_height"},
		{get, "/v1/checkpoint", proofs.getCheckpoint, read, classProof, 0, "stale"},

		{get, "/v1/blocks", blocks.listBlocks, read, classRead, 0, "from limit readable wait follow stale"},
		{get, "/v1/blocks/{height}", blocks.getBlock, read, classRead, 0, "readable stale"},
		{get, "/v1/events", blocks.streamEvents, read, classStream, 0, "from readable stale"},
		{get, "/v1/members", status.listMembers, read | write, classRead, 0, "stale"},

		{get, "/v1/status", status.getStatus, read | write | monitor, classStatus, 0, "stale"},
		{get, "/v1/health", status.getHealth, read | write | monitor, classHealth, 0, ""},
		{get, "/v1/openapi.yaml", getOpenAPIDocument, read | write | monitor, classRead, 0, ""},
		{get, "/metrics", s.metrics.getMetrics, read | monitor, classMetrics, 0, ""},
		{get, "/healthz", status.getLiveness, 0, classProbe, 0, ""},
		{get, "/readyz", status.getReadiness, 0, classProbe, 0, ""},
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
	} else if err := s.guard.checkToken(r, PermissionAll); err != nil {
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
		if err := s.guard.checkToken(r, PermissionAll); err != nil {
			return err
		}
		w.Header().Set("Allow", strings.Join(methods, ", "))
		return newError(http.StatusMethodNotAllowed, "method of %s is %.20q, expected %s", routes[0].path, r.Method, strings.Join(methods, " or "))
	}
	route := routes[index]
	checkToken := func() error { return s.guard.checkToken(r, route.permissions) }
	if err := checkToken(); err != nil {
		return err
	}
	query, err := route.parseQuery(r.URL.RawQuery)
	if err != nil {
		return err
	}
	if err := s.reader.checkNotForked(); err != nil && !slices.Contains([]requestClass{classHealth, classMetrics, classProbe}, route.class) {
		return newError(http.StatusServiceUnavailable, "%v", err)
	}
	return s.limiters[selectClass(route.class, query)].ServeRequest(w, r, func(admitted *httpserver.Request) error {
		r := &request{Request: admitted, query: query, checkToken: checkToken}
		if isServed, err := s.routeToLeader(route, r); isServed || err != nil {
			return err
		}
		if err := s.reader.waitUntilOpen(r, route.components); err != nil {
			return err
		}
		err := route.handle(r)
		// A write keeps status 500, because it may have reached the file before that was closed.
		if route.method == http.MethodGet && errors.Is(err, fs.ErrClosed) {
			return newError(http.StatusServiceUnavailable, "the node closed a file during the request, as it does when it stops: %v", err)
		}
		return err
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

func getOpenAPIDocument(r *request) error {
	return r.WriteResponse(http.StatusOK, "application/yaml", openAPIDocument)
}
