package public

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/testutil"
)

// countSubmissions runs roundCount rounds, and returns the submissions for even and for odd ones.
func (s *fixture) countSubmissions(roundCount int) (counts [2]int) {
	s.Headers = nil
	s.runRounds(roundCount + 2)
	for _, header := range slices.CompactFunc(s.Headers, func(a, b protocol.SubmissionHeader) bool { return a.Round == b.Round }) {
		if header.Round < s.Headers[0].Round+uint64(roundCount) {
			counts[header.Round%2]++
		}
	}
	return counts
}

func newStalledFixture(t *testing.T) *fixture {
	s := newFixture(t)
	s.runRounds(10)
	s.PausedGroups = 1
	s.runRounds(6)
	return s
}

func TestMemberUsesEvenRoundsOnlyDuringAStall(t *testing.T) {
	s := newStalledFixture(t)
	testutil.RequireEqual(t, "submissions during the stall", s.countSubmissions(8), [2]int{4, 0})
	s.PausedGroups = 0
	testutil.RequireEqual(t, "submissions from the first block", s.countSubmissions(8), [2]int{4, 4})
}

func TestTwoGroupsCannotMakeAMemberSkipCertifiedRounds(t *testing.T) {
	s := newFixture(t)
	s.runRounds(10)
	for group := range 2 {
		s.Groups[1+group].EditReport = func(report *protocol.Report) { report.Height, report.SubmissionRound = 1, 1 }
	}
	testutil.RequireEqual(t, "submissions", s.countSubmissions(16), [2]int{8, 8})
}

func TestBacklogSkipsARoundOnlyAtTwoGroupsAndForABoundedTime(t *testing.T) {
	s := newStalledFixture(t)
	parameters := s.Ledger.Tip.Configuration.Parameters
	countSkippingGroups := func() int {
		for group, w := range s.links.pool.selectActiveWorkers(s.Host.Now()) {
			w.connection.recordUnreadParts(protocol.Report{SendTime: s.Host.WallTime().UnixNano(), SubmissionRound: 1})
			if s.links.shouldSkipRound(100, parameters) {
				return group + 1
			}
		}
		return 0
	}
	testutil.RequireEqual(t, "groups with a backlog at the first skipped round", countSkippingGroups(), 2)
	s.Host.Elapsed += protocol.MaxBacklogRounds * parameters.RoundDuration
	testutil.RequireEqual(t, "the same after MaxBacklogRounds, or 0 without a skipped round", countSkippingGroups(), 0)
}

// A share for which the writer could offer nothing is known to be empty. It would count as a
// participant, and hide no author.
func TestRestoredRoundHasBeenOpenToTheWriter(t *testing.T) {
	s := newStalledFixture(t)
	configuration, round := s.Ledger.Tip.Configuration, (s.sender.checkedRound+3)|1
	prepareTime := configuration.RoundStart(round).Add(-s.sender.getLead() - getPrepareLead(configuration))
	for s.clock.Now().Before(prepareTime.Add(-time.Millisecond)) {
		s.RunTick(s.Tick)
	}
	testutil.RequireEqual(t, "round is skipped", s.sender.isSkipped(round), true)
	announcedRound := s.getView().NextRound
	s.links.stall.recordHeight(0, s.Ledger.Tip.Height+1)
	for s.Headers = nil; len(s.Headers) == 0; {
		s.RunTick(s.Tick)
	}
	testutil.RequireEqual(t, "submitted round", s.Headers[0].Round, round)
	testutil.RequireEqual(t, "configuration sequence", s.Headers[0].ConfigurationSequence, configuration.Sequence)
	testutil.RequireEqual(t, "NextRound before the Tick that made the shares", announcedRound, round)
}

func TestWriterLearnsEachRoundOfAStallInTime(t *testing.T) {
	s := newStalledFixture(t)
	s.links.stall.isOverloaded = true
	configuration := s.Ledger.Tip.Configuration
	for end := s.Host.Elapsed + 6*configuration.Parameters.RoundDuration; s.Host.Elapsed < end; {
		tickTime, previousRound := s.clock.Now(), s.getView().NextRound
		s.RunTick(s.Tick)
		round := s.getView().NextRound
		if lead := configuration.RoundStart(round).Sub(tickTime); round != previousRound && (round != previousRound+1 || lead < configuration.Parameters.RoundDuration/2) {
			t.Fatalf("NextRound changed from %d to %d with %v left, expected the next round and at least half a round", previousRound, round, lead)
		}
	}
}
