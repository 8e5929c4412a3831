package adversary

import (
	"crypto/subtle"
	"fmt"
	"maps"
	"slices"
	"testing"

	"meridian.example/meridian/internal/crypto/count"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
	"meridian.example/meridian/test/internal/lockstep"
)

// withdrawReadiness makes heartbeat say, from the middle of round on, that its sender is not ready, as after a lost
// quorum. Its successor then aggregates that round too, whereas a silent aggregator would keep it.
func (c *coalition) withdrawReadiness(heartbeat *lockstep.Frame, round uint64) {
	if !c.GetTime().Before(c.GetInstant(round, 45)) {
		heartbeat.Heartbeat.Status.IsReady = false
	}
}

// The network makes the honest group elect a second aggregator before the first one's verdicts
// arrive, and two groups show that one a set without the target. Two count sums or tables
// of the target's worker would differ by the target's share. The lists name the first aggregator's
// key, so the second one's verdict is void, and the worker accepts no other after it.
func TestWorkerWithTwoAggregatorsReleasesNoShare(t *testing.T) {
	runRoles(t, func(t *testing.T, c *coalition) {
		group := ledger.GroupCount - c.servers[0].Group - c.servers[len(c.servers)-1].Group
		first, second, worker := ledger.ServerID{Group: group}, ledger.ServerID{Group: group, Index: 1}, ledger.ServerID{Group: group, Index: 2}
		round, counts := c.GetRound()+1, map[string]int{}
		c.target = int(worker.Index)
		c.FilterSent(func(f *lockstep.Frame) {
			switch name := getMessageName(&f.Message); {
			case f.Heartbeat != nil:
				if f.From.Server == first && f.To.Server.Group == group && c.GetRound() == round {
					c.withdrawReadiness(f, round)
				}
			case getMessageRound(&f.Message) != round:
			case f.Verdict != nil && f.From.Server == first:
				f.IsDropped = true
				c.Schedule(c.GetInstant(round, 82), f.Send)
			case f.AuditBundle != nil && f.To.Server == first:
				c.SendMessage(f.From.Server, second, protocol.Message{AuditBundle: c.removeMembers(f.AuditBundle, f.From.Server, func(member int) bool { return member == c.target })})
			case f.From.Server == worker:
				counts[name]++
			}
		})
		acceptedHashes := map[ledger.Hash]bool{}
		c.FilterReceived(func(f *lockstep.Frame) {
			if f.Verdict != nil && f.Verdict.Round == round && f.To.Server == worker {
				acceptedHashes[f.Verdict.AcceptedHash] = true
			}
		})
		c.SubmitEntry(c.target)
		c.RunRounds(1)
		if expected := map[string]int{"AuditList": 2}; len(acceptedHashes) != 2 || !maps.Equal(counts, expected) {
			t.Errorf("the worker got %d accepted sets and sent %v, expected 2 and %v", len(acceptedHashes), counts, expected)
		}
		c.CheckLedger()
	}, twoGroups, newGroupRole(0, 2), newGroupRole(1, 2))
}

// This is a limit of the threat model: with a dishonest aggregator, no group is honest.
// Workers cannot check a verdict, so they release the shares of a single member.
func TestThreeAggregatorsReadOneMembersWrites(t *testing.T) {
	t.Parallel()
	const entryCount = 3
	c := startCoalition(t, role{servers: []ledger.ServerID{{}, {Group: 1}, {Group: 2}}, target: oneWorker.target})
	var sums [ledger.GroupCount]count.Sum
	format := c.GetFormat(c.GetRound() + 1)
	cells := make([]byte, format.GetTableSize())
	c.rewriteSent(func(f *lockstep.Frame) bool {
		if f.Verdict != nil && int(f.To.Server.Index) == c.target {
			clear(f.Verdict.Outcomes[1:])
		}
		return f.Verdict != nil
	})
	c.FilterReceived(func(f *lockstep.Frame) {
		switch {
		case int(f.From.Server.Index) != c.target:
		case f.CountSum != nil:
			sums[f.From.Server.Group] = f.CountSum.Sum
		case f.WorkerTable != nil:
			subtle.XORBytes(cells, cells, f.WorkerTable.Cells)
		}
	})
	c.SubmitEntries(c.target, entryCount)
	c.SubmitEntry(c.target + len(c.servers))
	c.RunRounds(1)
	c.stopDeviating()
	testutil.RequireEqual(t, "count that the aggregators read", must.Get(count.Reconstruct(sums)), entryCount)
	testutil.RequireEqual(t, "ciphertexts that the aggregators read", len(format.Decode(cells).Attempts), entryCount)
	for index, m := range c.Members {
		testutil.RequireEqual(t, fmt.Sprint("alarms of member ", index), len(m.GetHealth().Alarms), 0)
	}
	for id, server := range c.Servers {
		if !slices.Contains(c.servers, id) {
			testutil.RequireEqual(t, fmt.Sprint("alarms of server ", id), len(server.Recorder().ListAlarms()), 0)
		}
	}
	c.CheckLedger()
}
