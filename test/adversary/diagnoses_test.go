package adversary

import (
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
	"meridian.example/meridian/test/internal/lockstep"
)

// These tests are controls of the attacks: an ordinary fault must get its own diagnosis.

func (c *coalition) expectAlarmText(id ledger.ServerID, kind telemetry.AlarmKind, expectedText string) {
	c.t.Helper()
	alarms := c.Servers[id].Recorder().ListAlarms()
	if !slices.ContainsFunc(alarms, func(a telemetry.Alarm) bool { return a.Kind == kind && strings.Contains(a.Message, expectedText) }) {
		c.t.Errorf("server %s has alarms %+v, expected %s with %q", id, alarms, kind, expectedText)
	}
}

func TestPartitionedReplicaIsNamedAndDemotesNoAggregator(t *testing.T) {
	t.Parallel()
	c, aggregator, replica := startCoalition(t, role{}), ledger.ServerID{Group: 1}, ledger.ServerID{Group: 1, Index: 2}
	name, returnRound := protocol.ListServerNames(c.Configuration, replica)[0], c.GetRound()+9
	c.FilterSent(func(f *lockstep.Frame) {
		ends := []lockstep.Peer{f.From, f.To}
		// The link to the aggregator is the last one to return.
		f.IsDropped = slices.Contains(ends, lockstep.NewServerPeer(replica)) &&
			(c.GetRound() < returnRound || c.GetTime().Before(c.GetInstant(returnRound+2, 50)) && slices.Contains(ends, lockstep.NewServerPeer(aggregator)))
	})
	c.RunRounds(7)
	c.expectAlarmText(ledger.ServerID{}, telemetry.AlarmUnreachableServer, name)
	c.RunRounds(8)
	c.expectAlarmText(ledger.ServerID{}, telemetry.AlarmFailover, name)
	for _, kind := range []telemetry.AlarmKind{telemetry.AlarmExclusion, telemetry.AlarmOmittedWorker, telemetry.AlarmUnreachableServer} {
		testutil.RequireEqual(t, "a server has the alarm "+string(kind), c.hasServerAlarm(kind), false)
	}
	testutil.RequireEqual(t, "IsAggregator", c.Servers[aggregator].GetStatus().IsAggregator, true)
}

func TestFailedServerExcusesNoLastingExclusion(t *testing.T) {
	t.Parallel()
	c := startCoalition(t, eachGroup[0])
	failed := lockstep.NewServerPeer(ledger.ServerID{Index: 2})
	c.FilterSent(func(f *lockstep.Frame) { f.IsDropped = f.From == failed || f.To == failed })
	rejectMembers(c, func(member int) bool { return member < 3 })
	c.RunRounds(maxExcludedRoundCount + 2)
	testutil.RequireEqual(t, "an honest server has the alarm", c.hasServerAlarm(telemetry.AlarmExclusion), true)
}

func TestOverdueMembersAreNotCalledAbsent(t *testing.T) {
	t.Parallel()
	c := startCoalition(t, role{})
	c.RunRounds(2)
	c.FilterSent(func(f *lockstep.Frame) {
		if f.Kind == protocol.KindLatePart && f.To.Server.Group == 1 {
			f.IsDropped = true
			c.Schedule(c.GetTime().Add(2*c.Configuration.Parameters.RoundDuration), f.Send)
		}
	})
	c.RunRounds(10)
	for _, id := range c.ListServers() {
		c.expectAlarmText(id, telemetry.AlarmLinkOverload, "the link of replica-1-")
		c.expectAlarmText(id, telemetry.AlarmTooFewParticipants, "running but overdue")
	}
}
