package worker

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/testutil"
)

type probedConnection struct {
	node.Connection
	state node.SendState
}

func (c *probedConnection) GetSendState() node.SendState { return c.state }

func TestProbeCountsUndeliveredBytesOfNearMembers(t *testing.T) {
	const pendingBytes, now = 2 * minProbedBytes, time.Minute
	delivered, queued := &probedConnection{state: node.SendState{PendingBytes: pendingBytes}}, &probedConnection{state: node.SendState{PendingBytes: pendingBytes}}
	sessions := []*Session{
		{connection: delivered}, {connection: queued}, {connection: new(probedConnection)},
		{connection: &probedConnection{state: node.SendState{PendingBytes: pendingBytes, MinRoundTrip: 2 * maxProbedRoundTrip}}},
		{connection: &probedConnection{state: node.SendState{PendingBytes: pendingBytes, SilentDuration: probeLifetime}}},
	}
	var meter deliveryMeter
	testutil.RequireEqual(t, "backlog at the first sample", meter.probeSessions(sessions, now), Backlog{})
	delivered.state.AcknowledgedBytes, queued.state.AcknowledgedBytes = pendingBytes, pendingBytes-1
	testutil.RequireEqual(t, "backlog after deliveryTimeout", meter.probeSessions(sessions, now+deliveryTimeout), Backlog{TotalCount: 2, SlowCount: 1})
	testutil.RequireEqual(t, "backlog after probeLifetime", meter.probeSessions(nil, now+2*probeLifetime), Backlog{})
}

func TestRejectedMembersAreNotExpectedAgain(t *testing.T) {
	f := newFanoutFixture()
	f.options.Clock.Adjust(3 * time.Second)
	number, accepted := f.identity.Configuration.RoundAt(f.options.Clock.Now()), memberState{hasArrived: true, outcome: protocol.OutcomeAccepted}
	f.rounds[number-1] = &round{members: map[uint32]memberState{0: accepted, 1: accepted, 2: {}, 3: {hasArrived: true, outcome: protocol.OutcomeMismatch}}}
	f.rounds[number] = &round{members: map[uint32]memberState{0: {hasArrived: true}, 1: {}}, arrivedCount: 1}
	inbound, _ := f.MeasureBacklog()
	testutil.RequireEqual(t, "inbound backlog", inbound, Backlog{TotalCount: 3, SlowCount: 2})
}
