package adversary

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
	"meridian.example/meridian/test/internal/lockstep"
)

// aggregatorChange ends the role of an aggregator. It may set *isSilent, which drops all its frames.
type aggregatorChange func(c *lockstep.Cluster, id ledger.ServerID, isSilent *bool)

// stopGracefully does what the daemon does on SIGTERM.
func stopGracefully(c *lockstep.Cluster, id ledger.ServerID, _ *bool) {
	c.Servers[id].BeginStop()
	var pollStatus func()
	pollStatus = func() {
		if c.Servers[id].GetStatus().IsReady {
			c.Schedule(c.GetTime().Add(10*time.Millisecond), pollStatus)
		} else {
			c.StopServer(id)
		}
	}
	pollStatus()
}

// checkVoidRounds applies change to each group's aggregator in turn, at another phase of a round.
// memberDelay is the one-way delay between members and servers, which decides how early they fix their keys.
func checkVoidRounds(t *testing.T, change aggregatorChange, memberDelay time.Duration, percents [ledger.GroupCount]int, maxVoidCount uint64) {
	c := lockstep.Start(t, lockstep.Options{MemberCount: 6})
	var isSilent [ledger.GroupCount]bool
	c.FilterSent(func(f *lockstep.Frame) {
		for _, peer := range []lockstep.Peer{f.From, f.To} {
			f.IsDropped = f.IsDropped || peer.IsServer && peer.Server.Index == 0 && isSilent[peer.Server.Group]
		}
		if !f.IsDropped && memberDelay > 0 && f.From.IsServer != f.To.IsServer {
			f.IsDropped = true
			c.Schedule(c.GetTime().Add(memberDelay), f.Send)
		}
	})
	c.RunRounds(3 + int(memberDelay/(8*time.Millisecond))) // A member's lead grows by a twentieth of a round at a time.
	for group, percent := range percents {
		id, before := ledger.ServerID{Group: uint8(group)}, c.ReadLatestBlock().Header
		testutil.RequireEqual(t, "IsAggregator before the change", c.Servers[id].GetStatus().IsAggregator, true)
		c.Schedule(c.GetInstant(c.GetRound()+1, percent), func() { change(c, id, &isSilent[group]) })
		c.RunRounds(7)
		testutil.RequireEqual(t, "IsAggregator of the successor", c.Servers[ledger.ServerID{Group: id.Group, Index: 1}].GetStatus().IsAggregator, true)
		voidCount := c.GetRound() - before.Round
		for _, block := range c.CheckLedger()[before.Height:] {
			if !block.Header.IsClosing() {
				voidCount--
			}
		}
		if voidCount > maxVoidCount {
			t.Errorf("a change in group %d at %d%% of a round voids %d rounds, expected at most %d", group, percent, voidCount, maxVoidCount)
		}
	}
}

func TestVoidRoundsOfAChangeOfAggregator(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for name, test := range map[string]struct {
		change       aggregatorChange
		maxVoidCount uint64
	}{
		"planned": {stopGracefully, 0},
		"crash":   {func(_ *lockstep.Cluster, _ ledger.ServerID, isSilent *bool) { *isSilent = true }, 2},
	} {
		for _, memberDelay := range []time.Duration{0, 125 * time.Millisecond} {
			for _, percents := range [][ledger.GroupCount]int{{1, 40, 75}, {60, 84, 92}} {
				t.Run(fmt.Sprint(name, " with delay ", memberDelay, " at ", percents), func(t *testing.T) {
					t.Parallel()
					checkVoidRounds(t, test.change, memberDelay, percents, test.maxVoidCount)
				})
			}
		}
	}
}
