package adversary

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/test/internal/lockstep"
)

// A worker breaks the connection between the two parts, or just after them. Two late parts
// for one early part would reveal the write, and so would an early part that stays in a sum.
func TestFailoverRepeatsTheEarlyPartAndNoLatePart(t *testing.T) {
	runRoles(t, func(t *testing.T, c *coalition) {
		var summary lockstep.Frame
		earlyParts, lateParts := map[uint64][][]byte{}, map[uint64][][]byte{}
		c.FilterSent(func(f *lockstep.Frame) {
			switch id, part, _ := f.GetSubmission(); {
			case f.Kind == protocol.KindSummary && f.To.Member == c.target && c.isDishonest(f.From):
				summary = *f
			case f.From.Member != c.target || !c.isDishonest(f.To):
			case f.Kind == protocol.KindEarlyPart:
				earlyParts[id.Round] = append(earlyParts[id.Round], part)
			case f.Kind == protocol.KindLatePart:
				lateParts[id.Round] = append(lateParts[id.Round], part)
			}
		})
		for target, test := range []struct{ percent, earlyCount int }{{-1, 2}, {4, 1}} {
			round := c.GetRound() + 2
			c.target = target
			c.Schedule(c.GetInstant(round, test.percent), func() {
				summary.Body = nil
				summary.Send()
			})
			c.RunRounds(1)
			entry := c.SubmitEntry(c.target)
			c.RunRounds(1)
			c.requirePaddedBlock(memberCount)
			c.CheckLedger()
			testutil.RequireEqual(t, "round of the entry", c.GetStatus(entry).Location.Round, round)
			testutil.RequireEqual(t, "late parts", len(lateParts[round]), 1)
			testutil.RequireEqual(t, "early parts", len(earlyParts[round]), test.earlyCount)
			testutil.RequireEqual(t, "distinct early parts", len(slices.CompactFunc(earlyParts[round], bytes.Equal)), 1)
		}
	}, eachGroup...)
}

// A member sends ahead by the delay that workers report. The honest groups must accept the
// earliest late part that one group's false reports can cause.
func TestFalseArrivalTimesExcludeNoMember(t *testing.T) {
	runRoles(t, func(t *testing.T, c *coalition) {
		c.rewriteReports(func(report *protocol.Report) { report.ArrivalTime += int64(700 * time.Millisecond) })
		var lead time.Duration
		c.FilterSent(func(f *lockstep.Frame) {
			if id, _, _ := f.GetSubmission(); f.Kind == protocol.KindLatePart {
				lead = max(lead, c.GetInstant(id.Round, 0).Sub(c.GetTime()))
			}
		})
		// A restart discards the true reports, as 96 more rounds would.
		c.Members[c.target].Stop()
		c.StartMember(c.target)
		startRound := c.GetRound()
		c.RunUntil(5, "the target has passed its barrier", func() bool {
			return c.ReadLatestBlock().Header.Round > startRound && c.ReadLatestBlock().Header.ParticipantCount == memberCount
		})
		for range 12 {
			c.RunRounds(1)
			c.requirePaddedBlock(memberCount)
		}
		if lead < 300*time.Millisecond {
			t.Errorf("the target's send lead is %v, expected the false reports to raise it to at least 300ms", lead)
		}
	}, eachGroup[0])
}

// Workers that have lost a configuration change close each connection at its early part. A
// distant member at a gap has the most time to dial again before the late part is due.
func TestRefusedEarlyPartIsRepeatedOnlyWithTheLatePart(t *testing.T) {
	t.Parallel()
	c := startCoalition(t, twoGroups)
	isRefused, earlyCounts := false, map[[2]uint64]int{} // by round and group
	c.FilterSent(func(f *lockstep.Frame) {
		switch id, _, _ := f.GetSubmission(); {
		case f.From.Member != c.target:
		case f.Kind == protocol.KindLatePart:
			f.IsDropped = true
			c.Schedule(c.GetTime().Add(100*time.Millisecond), f.Send)
		case f.Kind == protocol.KindEarlyPart && isRefused:
			earlyCounts[[2]uint64{id.Round, uint64(f.To.Server.Group)}]++
			f.Body = slices.Repeat(f.Body, 2)
		}
	})
	c.Members[c.target].Stop()
	c.StartMember(c.target)
	c.RunRounds(5)
	requestSecondRounds(c)
	c.RunRounds(6)
	isRefused = true
	c.RunRounds(6)
	testutil.RequireEqual(t, "gap", c.ReadLatestBlock().Header.Gap, 2)
	testutil.RequireEqual(t, "most early parts for one round and group", slices.Max(slices.Collect(maps.Values(earlyCounts))), 2)
}
