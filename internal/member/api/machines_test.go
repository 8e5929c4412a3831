package api_test

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/api"
	"meridian.example/meridian/internal/member/private/replication"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

// scriptedMachine has a fixed role, which callLeader may change.
type scriptedMachine struct {
	role       client.Role
	handleCall func(context.Context, []byte) []byte
	callLeader func(context.Context, []byte) ([]byte, error)
	barrierErr error
}

func (m *scriptedMachine) GetRole() (client.Role, <-chan struct{}) { return m.role, nil }
func (*scriptedMachine) GetLeaderlessDuration() time.Duration      { return time.Hour }
func (*scriptedMachine) CheckReady() error                         { return nil }
func (*scriptedMachine) IsLinkPrivate() bool                       { return false }
func (m *scriptedMachine) WaitForBarrier(context.Context) error    { return m.barrierErr }

func (m *scriptedMachine) SetCallHandler(handle func(context.Context, []byte) []byte) {
	m.handleCall = handle
}

func (m *scriptedMachine) CallLeader(ctx context.Context, request []byte) ([]byte, error) {
	return m.callLeader(ctx, request)
}

func TestFollowerNeverDeniesARequestThatAFailedLeaderHasServed(t *testing.T) {
	const submit, subscribe, unsubscribe = "POST /v1/records?to=member-1", "PUT /v1/subscriptions/new", "DELETE /v1/subscriptions/old"
	loseRole := func(_, follower *scriptedMachine) { follower.role = client.RoleNone }
	keepRoles := func(_, _ *scriptedMachine) {}
	for name, c := range map[string]struct {
		line, body, key string
		// The first call fails with callErr, and failOver follows it.
		callErr      error
		failOver     func(leader, follower *scriptedMachine)
		expectedCode int
	}{
		"no leader follows":          {submit, "event", "key", replication.ErrCallLost, loseRole, http.StatusInternalServerError},
		"the next leader has it":     {submit, "event", "key", replication.ErrCallLost, keepRoles, http.StatusAccepted},
		"no idempotency key":         {submit, "event", "", replication.ErrCallLost, keepRoles, http.StatusInternalServerError},
		"nothing was sent":           {submit, "event", "key", replication.ErrNotLeader, loseRole, http.StatusServiceUnavailable},
		"the deletion is repeated":   {unsubscribe, "", "", replication.ErrCallLost, keepRoles, http.StatusInternalServerError},
		"the deletion was not sent":  {unsubscribe, "", "", replication.ErrNotLeader, keepRoles, http.StatusOK},
		"the next leader is cut off": {subscribe, "{}", "", replication.ErrCallLost, func(leader, _ *scriptedMachine) { leader.barrierErr = errors.New("no follower") }, http.StatusInternalServerError},
	} {
		cluster, leader, follower := newCluster(t), &scriptedMachine{role: client.RoleLeader}, &scriptedMachine{role: client.RoleFollower}
		leaderNode := startNode(t, cluster, 0, func(o *api.Options) { o.Machines = leader })
		must.Get(leaderNode.Client.Subscribe(t.Context(), "old", client.SubscriptionSettings{}))
		follower.callLeader = func(ctx context.Context, request []byte) ([]byte, error) {
			if errors.Is(c.callErr, replication.ErrCallLost) {
				leader.handleCall(ctx, request)
			}
			c.failOver(leader, follower)
			follower.callLeader = func(ctx context.Context, request []byte) ([]byte, error) { return leader.handleCall(ctx, request), nil }
			return nil, c.callErr
		}
		request := newRequest(c.line, c.body, "Content-Type: "+map[bool]string{true: "application/octet-stream", false: "application/json"}[c.line == submit])
		if c.key != "" {
			request.Header.Set("Idempotency-Key", c.key)
		}
		response := serveRequest(t, startNode(t, cluster, 0, func(o *api.Options) { o.Machines = follower }), request)
		testutil.RequireEqual(t, name+": status of "+response.Body.String(), response.Code, c.expectedCode)
	}
}
