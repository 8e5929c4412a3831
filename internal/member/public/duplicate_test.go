package public

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/member/membertest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func (s *fixture) getIncarnation() protocol.Incarnation {
	return s.Headers[len(s.Headers)-1].Incarnation
}

func (s *fixture) runRoundsWithGroups(roundCount int, group membertest.Group) {
	s.Groups = [...]membertest.Group{group, group, group}
	s.runRounds(roundCount)
}

func markAsDuplicate(report *protocol.Report) { report.IsDuplicate = true }

func TestOnlyALongInterruptionEndsAnIncarnation(t *testing.T) {
	for name, test := range map[string]struct {
		interrupt   func(*fixture)
		isUnchanged bool
	}{
		"short freeze": {func(s *fixture) { s.Host.Elapsed += 2 * time.Second }, true},
		"long freeze":  {func(s *fixture) { s.Host.Elapsed += 6 * time.Second }, false},
		"restart":      {func(s *fixture) { s.startNode(s.Ledger.Members[0].SigningKey) }, false},
		"partition":    {func(s *fixture) { s.runRoundsWithGroups(8, membertest.Group{IsSilent: true}) }, false},
		"pause":        {func(s *fixture) { s.PausedGroups = 0b010 }, true},
		"report of one group": {func(s *fixture) {
			s.Groups[0].EditReport = markAsDuplicate
			s.runRounds(8)
		}, true},
	} {
		s := newCurrentFixture(t)
		before := s.getIncarnation()
		test.interrupt(s)
		s.runRoundsWithGroups(12, membertest.Group{})
		testutil.RequireEqual(t, name+": the incarnation is unchanged", s.getIncarnation() == before, test.isUnchanged)
		testutil.RequireEqual(t, name+": the earlier incarnation has precedence", before < s.getIncarnation(), !test.isUnchanged)
	}
}

func TestDuplicateReportOfOneGroupMakesTheNodeProbeItsStandbys(t *testing.T) {
	s := newCurrentFixture(t)
	for _, isDuplicate := range []bool{false, true, false} {
		expected := ledger.GroupCount
		if isDuplicate {
			expected *= protocol.ConnectionsPerGroup
		}
		s.Groups[0].EditReport = func(report *protocol.Report) { report.IsDuplicate = isDuplicate }
		s.runRounds(4)
		s.Headers = nil
		s.runUntilHeight(s.Ledger.Tip.Height+1, s.processIgnoringErrors)
		testutil.RequireEqual(t, "late parts in a round", len(s.Headers), expected)
	}
}

func TestSecondNodeDoesNotResumeDuringAnOutage(t *testing.T) {
	s := newCurrentFixture(t)
	s.runRoundsWithGroups(3, membertest.Group{EditReport: markAsDuplicate})
	s.runRoundsWithGroups(20, membertest.Group{IsSilent: true})
	testutil.RequireEqual(t, "the node stands down", s.GetHealth().IsDuplicate, true)
}

func TestDuplicateReportOfOneGroupReachesThePrivateHalf(t *testing.T) {
	s := newCurrentFixture(t)
	for _, isDuplicate := range []bool{false, true, false} {
		s.Groups[0].EditReport = func(report *protocol.Report) { report.IsDuplicate = isDuplicate }
		s.runRounds(4)
		testutil.RequireEqual(t, "HasDuplicateReport", s.getView().HasDuplicateReport, isDuplicate)
		testutil.RequireEqual(t, "IsDuplicate of the health", s.GetHealth().IsDuplicate, isDuplicate)
		testutil.RequireEqual(t, "IsDuplicate of the view", s.getView().IsDuplicate, false)
	}
}
