package public

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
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

// requestFallback makes the first groupCount groups ask for every second round.
func (s *fixture) requestFallback(groupCount int) {
	for group := range ledger.GroupCount {
		s.Groups[group].EditReport = func(report *protocol.Report) {
			if group < groupCount {
				report.FallbackShift = 1
			}
		}
	}
}

func TestTwoGroupsSetTheFallbackRounds(t *testing.T) {
	s := newFixture(t)
	s.runRounds(10)
	s.PausedGroups = 1
	for groupCount, expected := range [][2]int{{4, 4}, {4, 4}, {4, 0}, {4, 0}} {
		s.requestFallback(groupCount)
		s.runRounds(6)
		testutil.RequireEqual(t, fmt.Sprintf("submissions if %d groups are overloaded", groupCount), s.countSubmissions(8), expected)
	}
	s.requestFallback(0)
	s.runRounds(2)
	testutil.RequireEqual(t, "submissions after the overload", s.countSubmissions(8), [2]int{4, 4})
}

func TestNoReportMakesAMemberLeaveOutANamedRound(t *testing.T) {
	s := newFixture(t)
	s.runRounds(10)
	s.requestFallback(ledger.GroupCount)
	testutil.RequireEqual(t, "submissions", s.countSubmissions(16), [2]int{8, 8})
}

// A share for which the writer could offer nothing is known to be empty. It would count as a
// participant, and hide no author.
func TestWriterLearnsEachRoundInTime(t *testing.T) {
	s := newFixture(t)
	s.runRounds(10)
	configuration, announceTimes := s.Ledger.Tip.Configuration, map[uint64]time.Time{}
	lastUnobservedRound := s.getView().NextRound
	for _, groupCount := range []int{0, 3, 0} {
		s.requestFallback(groupCount)
		s.PausedGroups = uint8(min(groupCount, 1))
		for end := s.Host.Elapsed + 12*configuration.Parameters.RoundDuration; s.Host.Elapsed < end; {
			tickTime, previous := s.clock.Now(), s.getView()
			s.Headers = nil
			s.RunTick(s.Tick)
			if round := s.getView().NextRound; round != previous.NextRound {
				announceTimes[round] = tickTime
			}
			if announceTime, isKnown := announceTimes[s.sender.takenRound]; s.sender.takenRound > lastUnobservedRound && (!isKnown || configuration.RoundStart(s.sender.takenRound).Sub(announceTime) < configuration.Parameters.RoundDuration/2) {
				t.Fatalf("round %d was announced at %v, expected half a round before its start", s.sender.takenRound, announceTime)
			}
		}
	}
	testutil.RequireEqual(t, "over 20 rounds were announced", len(announceTimes) > 20, true)
}
