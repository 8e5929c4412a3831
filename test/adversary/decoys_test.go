package adversary

import (
	"fmt"
	"slices"
	"testing"

	"meridian.example/meridian/internal/member/public"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
	"meridian.example/meridian/test/internal/dishonest"
	"meridian.example/meridian/test/internal/lockstep"
)

// Otherwise the network could switch the padding off by withholding blocks from the members.
func TestTablesArePaddedOutsideAttemptWindowAndBarrier(t *testing.T) {
	t.Parallel()
	c := startCoalition(t, role{})
	c.FilterSent(func(f *lockstep.Frame) {
		f.IsDropped = f.Kind == protocol.KindStripe || f.Kind == protocol.KindBlockResponse
		if f.Kind == protocol.KindSummary {
			// A header alone would keep the attempt window open.
			f.Body = f.Body[:protocol.ReportSize]
		}
	})
	checkRounds := func(roundCount int) {
		var entry lockstep.Entry
		for range roundCount {
			entry = c.SubmitEntry(0)
			c.RunRounds(1)
			table := ledger.TableMuted
			if c.GetStatus(entry).Attempts > 0 {
				table = ledger.TableDecoded
			}
			c.requireBlock(table, memberCount)
		}
		testutil.RequireEqual(t, "attempts of the last entry", c.GetStatus(entry).Attempts, 0)
	}
	checkRounds(7)
	for index, m := range c.Members {
		m.Stop()
		c.StartMember(index)
	}
	c.RunRounds(3)
	checkRounds(2)
}

func TestMembersWithBadProofsKeysOrCountsVoidNoRound(t *testing.T) {
	t.Parallel()
	const roundCount = 7
	for name, test := range map[string]struct {
		strategy                    dishonest.Strategy
		deviantCount, rejectedCount int
		// entryCount is that of every block, unless it is 0.
		entryCount  uint32
		serverAlarm telemetry.AlarmKind
		memberAlarm string
	}{
		"bad proofs":       {strategy: dishonest.SendBadProof, deviantCount: 4, rejectedCount: 4, entryCount: attemptCount},
		"other keys":       {strategy: dishonest.SendOtherKeys, deviantCount: 4, rejectedCount: 4, entryCount: attemptCount},
		"unclaimed writes": {strategy: func(a dishonest.Author) dishonest.Plan { return writeAttempts(a, 1, 0) }, deviantCount: 2, entryCount: attemptCount + 2},
		"unwritten claims": {
			strategy: dishonest.ClaimFullAllowance, deviantCount: 1, entryCount: attemptCount - 4,
			serverAlarm: telemetry.AlarmShortTables, memberAlarm: public.AlarmShortTables,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, _ := startDishonestMembers(t, lockstep.Options{MemberCount: memberCount}, test.deviantCount, test.strategy)
			c := newCoalition(t, role{}, cluster)
			c.RunRounds(1)
			for index := range roundCount {
				c.SubmitEntries(0, 1+index%3)
				c.RunRounds(1)
				h := c.ReadLatestBlock().Header
				testutil.RequireEqual(t, "round of the latest block", h.Round, c.GetRound())
				testutil.RequireEqual(t, "participant count", int(h.ParticipantCount), memberCount-test.rejectedCount)
				if test.entryCount > 0 {
					testutil.RequireEqual(t, fmt.Sprint("entry count ", h.EntryCount, " is expected"), hasEntryCount(h, test.entryCount), true)
					testutil.RequireEqual(t, "allowance", int(h.Admission.Allowance), c.Configuration.Parameters.WriteCount)
					testutil.RequireEqual(t, "queued entries", c.Members[0].Writer().GetQueuedCount(), 0)
				}
			}
			if test.serverAlarm != "" && (!c.hasServerAlarm(test.serverAlarm) || !c.Members[0].HasAlarm(test.memberAlarm)) {
				t.Errorf("member 0 has alarms %v, expected %s there and on a server", c.Members[0].GetHealth().Alarms, test.memberAlarm)
			}
			c.CheckLedger()
		})
	}
}

func TestForcedOverflowOpensNoTableAndKeepsDecoys(t *testing.T) {
	t.Parallel()
	// Nine claims overflow the table at the lowest allowance too.
	c := startPaddedCoalition(t, role{}, memberCount, dishonest.ClaimFullAllowance)
	c.RunRounds(7)
	testutil.RequireEqual(t, "the write probability is below 1", c.ReadLatestBlock().Header.Rate < ledger.ProbabilityOne, true)
	for _, id := range c.ListServers() {
		isFlooded := func(alarm telemetry.Alarm) bool { return alarm.Kind == telemetry.AlarmOverflowedTables }
		testutil.RequireEqual(t, fmt.Sprint("server ", id, " has the alarm"), slices.ContainsFunc(c.Servers[id].Recorder().ListAlarms(), isFlooded), true)
	}
	testutil.RequireEqual(t, "a member has the alarm", c.Members[0].HasAlarm(public.AlarmOverflow), true)
	for _, host := range c.hosts {
		host.SetStrategy(dishonest.SendHonestly)
	}
	c.RunRounds(admission.Lag)
	c.requirePaddedBlock(memberCount)

	blocks := c.Members[0].Store()
	for height := blocks.Tip().Height; height > 0; height-- {
		h := must.Get(blocks.ReadBlock(height)).Header
		hasTable := slices.ContainsFunc(c.received[h.Round], func(f *lockstep.Frame) bool { return getSum(f) != nil })
		if h.Table == ledger.TableOverflowed && (hasTable || h.EntryCount > 0) {
			t.Errorf("round %d overflowed, but has %d entries and hasTable is %t", h.Round, h.EntryCount, hasTable)
		}
	}
}
