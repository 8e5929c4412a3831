package api

// On a member with several machines, the leader serves every request that changes the outbox or a subscription,
// and those for the progress of a submission. A follower checks the token and passes the request on. Every
// machine serves the other reads itself, once it has all that was acknowledged.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/document"
	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/httpserver"
	"meridian.example/meridian/internal/member/private/replication"
)

// leaderTimeout exceeds a failover. After that time without a leader, requests are refused at once.
const leaderTimeout = 12 * time.Second

// maxForwardedSize crosses a link with a fixed rate twice within a client's timeout of a minute.
const maxForwardedSize = 4 << 20

// Machines is implemented by member.Machines, which describes the methods.
type Machines interface {
	GetRole() (client.Role, <-chan struct{})
	GetLeaderlessDuration() time.Duration
	CheckReady() error
	IsLinkPrivate() bool
	SetCallHandler(handle func(ctx context.Context, request []byte) (reply []byte))
	CallLeader(ctx context.Context, request []byte) (reply []byte, _ error)
	WaitForBarrier(ctx context.Context) error
}

// forwardedRequest carries the rights of the client's token, since each machine has its own tokens.
type forwardedRequest struct {
	_              struct{} `cbor:",toarray"`
	Method, Target string
	Header         [][2][]byte
	Body           []byte
	Permissions    Permission
}

// forwardedResponse is an http.ResponseWriter. StatusCode is 0 if the receiver is not the leader.
type forwardedResponse struct {
	_          struct{} `cbor:",toarray"`
	StatusCode int
	Fields     http.Header
	Body       []byte
}

func (r *forwardedResponse) Header() http.Header { return r.Fields }
func (r *forwardedResponse) WriteHeader(statusCode int) {
	r.StatusCode = cmp.Or(r.StatusCode, statusCode)
}
func (r *forwardedResponse) Flush() {}

func (r *forwardedResponse) Write(data []byte) (int, error) {
	r.WriteHeader(http.StatusOK)
	r.Body = append(r.Body, data...)
	return len(data), nil
}

// forwardedKey is the context key of the Permission of a forwarded request.
type forwardedKey struct{}

func (route route) isForSubscriptions() bool {
	return strings.HasPrefix(route.path, "/v1/subscriptions")
}

func (route route) needsLeader() bool {
	if route.method == http.MethodGet {
		return route.path == "/v1/entries/{id}"
	}
	return route.isForSubscriptions() || route.components&componentOutbox != 0 && route.class != classProof
}

// routeToLeader reports whether another machine has served r. If not, this one has what its handler needs.
func (s *Service) routeToLeader(route route, r *request) (isServed bool, err error) {
	set := s.options.Machines
	allowsStale := r.query.Get("stale") == "true" && (route.method == http.MethodGet || route.class == classBatchStatus)
	if set == nil || route.components&componentOutbox == 0 && !route.isForSubscriptions() || allowsStale {
		return false, nil
	}
	if _, isForwarded := r.Context().Value(forwardedKey{}).(Permission); isForwarded || !route.needsLeader() {
		return false, s.waitForBarrier(route, r)
	}
	role, err := s.waitForRole(r)
	if err != nil {
		return false, err
	} else if role == client.RoleLeader {
		return false, s.waitForBarrier(route, r)
	}
	forwarded, err := s.newForwardedRequest(route, r)
	if err != nil {
		return false, err
	}
	response, isCallLost, err := s.forwardRequest(route, r, forwarded)
	statusCode := response.StatusCode
	if err != nil {
		statusCode = convertError(err).StatusCode
	}
	if isCallLost && route.method != http.MethodGet && route.class != classBatchStatus && slices.Contains(stateDependentRefusals, statusCode) {
		return false, newError(http.StatusInternalServerError, "%v, which may still take effect; its repetition got status %d", replication.ErrCallLost, statusCode)
	} else if err != nil {
		return false, err
	}
	maps.Copy(r.GetResponseHeader(), response.Fields)
	return true, r.WriteResponse(response.StatusCode, response.Fields.Get("Content-Type"), response.Body)
}

// stateDependentRefusals deny that a request took effect, which the refusal of its repetition does not show.
var stateDependentRefusals = []int{http.StatusNotFound, http.StatusTooManyRequests, http.StatusServiceUnavailable}

// forwardRequest repeats forwarded until a leader answers. isCallLost means that an earlier one may have served it.
func (s *Service) forwardRequest(route route, r *request, forwarded *forwardedRequest) (_ forwardedResponse, isCallLost bool, _ error) {
	for deadline := time.Now().Add(leaderTimeout); ; {
		var response forwardedResponse
		role, err := s.waitForRole(r)
		if err != nil {
			return response, isCallLost, err
		}
		r.Suspend(func() { response, err = s.callLeader(r.Context(), role, forwarded) })
		switch isUnsent := err == nil || errors.Is(err, replication.ErrNotLeader); {
		case err == nil && response.StatusCode != 0:
			return response, isCallLost, nil
		case r.Context().Err() != nil:
			return response, isCallLost || !isUnsent, r.Context().Err()
		case !isUnsent && !forwarded.isRepeatable(route):
			return response, true, newError(http.StatusInternalServerError, "%v, which may still take effect; only one with an idempotency key can be repeated safely", err)
		case errors.Is(err, replication.ErrCallLost):
			deadline, isCallLost = time.Now().Add(leaderTimeout), true
		case time.Now().After(deadline):
			return response, isCallLost, newError(http.StatusServiceUnavailable, "the member's leader keeps changing")
		}
		r.Suspend(func() { r.waitForSignal(nil, maxPollInterval/10) })
	}
}

// callLeader serves forwarded here if this machine has become the leader since its body was read.
func (s *Service) callLeader(ctx context.Context, role client.Role, forwarded *forwardedRequest) (response forwardedResponse, err error) {
	reply := codec.Marshal(forwarded)
	if role == client.RoleLeader {
		reply = s.serveForwardedRequest(ctx, reply)
	} else if reply, err = s.options.Machines.CallLeader(ctx, reply); err != nil {
		return response, err
	}
	err = codec.Unmarshal(reply, &response)
	return response, err
}

// waitForRole fails with status 503 unless this machine is the leader or a follower, or becomes one soon.
func (s *Service) waitForRole(r *request) (role client.Role, _ error) {
	set := s.options.Machines
	for {
		role, changed := set.GetRole()
		remaining := leaderTimeout - set.GetLeaderlessDuration()
		if role != client.RoleNone {
			return role, nil
		} else if remaining <= 0 || r.Context().Err() != nil {
			return role, newError(http.StatusServiceUnavailable, "%v", cmp.Or(set.CheckReady(), errStarting))
		}
		r.Suspend(func() { r.waitForSignal(changed, remaining) })
	}
}

// waitForBarrier precedes an answer from this machine's copy. A submission needs none, since its replication confirms the leader.
func (s *Service) waitForBarrier(route route, r *request) error {
	if route.method == http.MethodPost && (route.class == classSubmission || route.class == classBatch) {
		return nil
	}
	_, err := s.waitForRole(r)
	if err == nil {
		ctx, cancel := context.WithTimeout(r.Context(), leaderTimeout)
		defer cancel()
		r.Suspend(func() { err = s.options.Machines.WaitForBarrier(ctx) })
	}
	if _, isRefusal := errors.AsType[*httpserver.Error](err); err == nil || isRefusal {
		return err
	}
	return newError(http.StatusServiceUnavailable, "this machine cannot tell whether it has all acknowledged requests: %v", cmp.Or(s.options.Machines.CheckReady(), err))
}

func (s *Service) newForwardedRequest(route route, r *request) (forwarded *forwardedRequest, err error) {
	forwarded = &forwardedRequest{Method: r.Method, Target: r.URL.RequestURI(), Permissions: s.guard.findPermissions(r.Request.Request)}
	for name, values := range r.Header {
		for _, value := range values {
			if name != "Authorization" {
				forwarded.Header = append(forwarded.Header, [2][]byte{[]byte(name), []byte(value)})
			}
		}
	}
	if r.ContentLength != 0 {
		forwarded.Body, err = r.ReadBody(route.class.getMaxBodySize())
	}
	if len(forwarded.Body) > maxForwardedSize && !s.options.Machines.IsLinkPrivate() {
		return nil, newError(http.StatusRequestEntityTooLarge, "a follower passes on at most %d bytes: post this body to the machine whose /readyz has the role leader", maxForwardedSize)
	}
	return forwarded, err
}

// getMaxBodySize returns a limit that no handler of the class exceeds.
func (c requestClass) getMaxBodySize() int {
	switch c {
	case classBatch:
		return client.MaxBatchBodySize
	case classUpload:
		return document.MaxSize
	default:
		return maxJSONBodySize
	}
}

// isRepeatable reports whether serving f twice has the effect of serving it once.
func (f *forwardedRequest) isRepeatable(route route) bool {
	if route.class == classBatch {
		items, err := decodeBatchItems(json.NewDecoder(bytes.NewReader(f.Body)))
		return err != nil || !slices.ContainsFunc(items, func(item client.Submission) bool { return item.IdempotencyKey == "" })
	}
	return f.Method != http.MethodPost || route.class == classBatchStatus || route.isForSubscriptions() ||
		slices.ContainsFunc(f.Header, func(field [2][]byte) bool { return string(field[0]) == "Idempotency-Key" && len(field[1]) > 0 })
}

// serveForwardedRequest is the call handler of the machines.
func (s *Service) serveForwardedRequest(ctx context.Context, encoded []byte) (reply []byte) {
	var forwarded forwardedRequest
	response := &forwardedResponse{Fields: http.Header{}}
	if role, _ := s.options.Machines.GetRole(); role != client.RoleLeader {
		return codec.Marshal(response)
	}
	err := codec.Unmarshal(encoded, &forwarded)
	var r *http.Request
	if err == nil {
		r, err = http.NewRequestWithContext(context.WithValue(ctx, forwardedKey{}, forwarded.Permissions), forwarded.Method, forwarded.Target, bytes.NewReader(forwarded.Body))
	}
	if err != nil {
		writeError(response, newError(http.StatusBadRequest, "the forwarded request is malformed: %v", err))
		return codec.Marshal(response)
	}
	for _, field := range forwarded.Header {
		r.Header.Add(string(field[0]), string(field[1]))
	}
	// No http.Server catches the panic by which a handler cuts its response.
	defer func() {
		if cause := recover(); cause == http.ErrAbortHandler { //nolint:errorlint // It is a panic's value.
			response = &forwardedResponse{Fields: http.Header{}}
			writeError(response, errors.New("the leader could not complete its response"))
			reply = codec.Marshal(response)
		} else if cause != nil {
			panic(cause)
		}
	}()
	s.mux.ServeHTTP(response, r)
	return codec.Marshal(response)
}

// runWhileLeader calls run, with a context that ends with the leadership, whenever this machine leads.
func (s *Service) runWhileLeader(ctx context.Context, run func(context.Context)) {
	waitForLeadership := func(isExpected bool) {
		for role, changed := s.options.Machines.GetRole(); role == client.RoleLeader != isExpected && ctx.Err() == nil; role, changed = s.options.Machines.GetRole() {
			select {
			case <-ctx.Done():
			case <-changed:
			}
		}
	}
	for waitForLeadership(true); ctx.Err() == nil; waitForLeadership(true) {
		leadership, cancel := context.WithCancel(ctx)
		go func() {
			waitForLeadership(false)
			cancel()
		}()
		run(leadership)
	}
}
