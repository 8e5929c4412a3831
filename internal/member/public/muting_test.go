package public

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// countShares runs roundCount rounds, and counts the shares that name keys and so count as participants.
// In mutedCount of them the writer may make no attempt, because it lacks a header or a lease.
func (s *fixture) countShares(roundCount int) (listedCount, mutedCount int) {
	for takenCount := 0; takenCount < roundCount; s.processIgnoringErrors() {
		hadLateParts, view := s.sender.shares != nil && s.sender.shares.lateParts[0] != nil, s.getView()
		s.RunTick(s.Tick)
		shares := s.sender.shares
		if hadLateParts || shares == nil || shares.lateParts[0] == nil {
			continue
		}
		takenCount++
		round := shares.header.Round
		if s.selectFinalDigest(view.Tip, round) != (attempt.Digest{}) {
			listedCount++
			hasLease := slices.ContainsFunc(view.AttendedRounds, func(attended uint64) bool { return round <= protocol.GetAttemptWindowEnd(time.Second, attended, 0) })
			if !hasLease || !view.IsInAttemptWindow(round) {
				mutedCount++
			}
		}
	}
	return listedCount, mutedCount
}

// Whoever mutes all members but one learns the author of every entry. The delay rises slowly, so that the
// member's timeouts adapt to it.
func TestMemberThatDelayedFramesMuteIsNoParticipant(t *testing.T) {
	hideOutcome := func(report *protocol.Report) { report.Outcome = protocol.OutcomeUnknown }
	for name, test := range map[string]struct {
		// The groups from delayedCount on are not delayed, and report no outcome.
		delayedCount int
		// withholdsBlocks makes those groups claim that the ledger is paused.
		withholdsBlocks bool
	}{
		"network":                           {delayedCount: 3},
		"one group hides outcomes":          {delayedCount: 2},
		"two groups hide outcomes":          {delayedCount: 1},
		"one group claims to have no block": {delayedCount: 2, withholdsBlocks: true},
		"two groups claim to have no block": {delayedCount: 1, withholdsBlocks: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newFixture(t)
			s.runRounds(8)
			for group := test.delayedCount; group < ledger.GroupCount; group++ {
				s.Groups[group].EditReport, s.Groups[group].WithholdsBlocks = hideOutcome, test.withholdsBlocks
			}
			for range 70 {
				for group := range test.delayedCount {
					s.Groups[group].Delay += 50 * time.Millisecond
				}
				s.runRounds(1)
			}
			s.runRounds(2 * eventLifetimeRounds)
			const roundCount = 40
			if _, mutedCount := s.countShares(roundCount); mutedCount > 0 {
				t.Fatalf("the muted member counts in %d of %d rounds with the alarms %q, expected none", mutedCount, roundCount, s.ListAlarms())
			}
			s.requireAlarm(AlarmExcluded, "arrive too late")
		})
	}
}

func TestMemberCountsUnlessItIsMutedAlone(t *testing.T) {
	const roundCount = 12
	for name, test := range map[string]struct {
		delay        time.Duration
		delayedCount int
		isPaused     bool
	}{
		"distant member":              {delay: 700 * time.Millisecond, delayedCount: 3},
		"one slow group":              {delay: 3500 * time.Millisecond, delayedCount: 1},
		"pause":                       {isPaused: true},
		"pause with a distant member": {delay: 700 * time.Millisecond, delayedCount: 3, isPaused: true},
	} {
		s := newFixture(t)
		s.runRounds(8)
		for step := time.Duration(1); step <= 70; step++ {
			for group := range test.delayedCount {
				s.Groups[group].Delay = test.delay * step / 70
			}
			s.runRounds(1)
		}
		if test.isPaused {
			s.PausedGroups = 0b001
		}
		listedCount, _ := s.countShares(roundCount)
		testutil.RequireEqual(t, name+": shares that name keys", listedCount, roundCount)
	}
}
