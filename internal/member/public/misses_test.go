package public

import (
	"fmt"
	"testing"

	"meridian.example/meridian/internal/member/membertest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestMissWeightFollowsCertifiedParticipation(t *testing.T) {
	const normalRound, voidRound, smallRound, futureRound = 2, 3, 4, 5
	var headers headerHistory
	for _, header := range []ledger.Header{
		{Height: 1, Round: 1, ParticipantCount: 6000},
		{Height: 2, Round: normalRound, ParticipantCount: 6000 - maxAbsentCount},
		{Height: 3, Round: smallRound, ParticipantCount: 6000 - maxAbsentCount - 1},
	} {
		headers = headers.appendHeader(&header)
	}
	for name, test := range map[string]struct {
		round    uint64
		sent     submittedRound
		expected int
	}{
		"few absent members":  {normalRound, submittedRound{}, penaltyWeight},
		"delay at one group":  {normalRound, submittedRound{tardyGroups: 0b001}, penaltyWeight},
		"delay at two groups": {normalRound, submittedRound{tardyGroups: 0b101}, doubtfulWeight},
		"lossy path":          {normalRound, submittedRound{hasLossyPath: true}, doubtfulWeight},
		"stalled member":      {normalRound, submittedRound{wasStalled: true}, 0},
		"many absent members": {smallRound, submittedRound{}, doubtfulWeight},
		"void round":          {voidRound, submittedRound{}, 0},
		"no header":           {futureRound, submittedRound{}, 0},
		"contradiction":       {futureRound, submittedRound{outcome: protocol.OutcomeAccepted}, penaltyWeight},
	} {
		var l links
		test.sent.Round = test.round
		l.history.addSubmission(test.sent)
		weight, isKnown := l.weighMiss(test.round, &headers)
		testutil.RequireEqual(t, "weight of "+name, weight, test.expected)
		testutil.RequireEqual(t, "isKnown of "+name, isKnown, name != "no header")
	}
}

func TestExclusionAmongManyAbsentMembersRaisesAnAlarmAndEnds(t *testing.T) {
	s := newFixture(t)
	s.runRounds(10)
	s.BuildBlock = func(tip ledger.Tip, round uint64) *ledger.Block {
		block := membertest.BuildBlock(tip, round, nil)
		block.Header.ParticipantCount -= maxAbsentCount + 1
		return block
	}
	for group := range s.Groups {
		s.Groups[group].EditReport = func(report *protocol.Report) { report.Outcome = protocol.BlameGroup(1) }
	}
	excluding := s.links.pool.selectActiveWorkers(s.Host.Now())[1]
	const maxSharedMissCount = 3
	for missCount := range maxSharedMissCount + 1 {
		testutil.RequireEqual(t, fmt.Sprintf("alarm after %d misses", missCount), s.hasAlarm(AlarmExcluded), missCount >= 2)
		s.runUntilHeight(s.Ledger.Tip.Height+1, s.processIgnoringErrors)
		testutil.RequireEqual(t, fmt.Sprintf("isActive after %d misses", missCount), s.links.history.isActive(excluding.connection), missCount < maxSharedMissCount)
	}
}

func TestRareExclusionsRaiseAnAlarm(t *testing.T) {
	for interval, expected := range map[int]bool{30: true, 31: true, historyRounds - 1: true, 2 * historyRounds: false} {
		s := newFixture(t)
		s.runRounds(10)
		firstRound := s.Ledger.Tip.Round + 2
		for missCount := range 2 {
			s.requireNoAlarm()
			missedRound := firstRound + uint64(missCount*interval)
			for group := range s.Groups {
				s.Groups[group].EditReport = func(report *protocol.Report) {
					if report.Round == missedRound {
						report.Outcome = protocol.BlameGroup(uint8(missCount))
					}
				}
			}
			for s.Ledger.Tip.Round <= missedRound {
				s.runRounds(1)
			}
		}
		testutil.RequireEqual(t, fmt.Sprintf("alarm after two misses %d rounds apart", interval), s.hasAlarm(AlarmExcluded), expected)
	}
}

func TestUnusedWorkerDoesNotMakeUpForAMiss(t *testing.T) {
	s := newFixture(t)
	var w workerRecord
	for missCount := range 2 {
		s.runRounds(historyRounds)
		s.links.recordBlame(&w, s.Ledger.Tip.Round)
		s.runRounds(1)
		testutil.RequireEqual(t, "alarm", s.hasAlarm(AlarmExcluded), missCount > 0)
	}
}
