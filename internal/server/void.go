package server

import (
	"fmt"
	"slices"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/server/telemetry"
)

// diagnosis is what a round without a block was waiting for at its report deadline.
// By the time that the round expires, its state is erased and the fault may be over.
type diagnosis struct {
	round  uint64
	reason telemetry.VoidReason
	group  uint8
}

func (s *Server) diagnoseRound(round uint64) diagnosis {
	d := diagnosis{round, telemetry.VoidSeeAggregator, telemetry.UnknownGroup}
	if group, isLost := s.detector.FindGroupWithoutQuorum(); isLost {
		d.reason, d.group = telemetry.VoidNoQuorum, group
	} else if s.isAggregator() {
		d.reason, d.group = s.aggregator.DiagnoseRound(round)
	}
	return d
}

// recordVoidRounds runs on a replica at the report deadline of round. It reports
// the earlier rounds that have expired without a block.
func (s *Server) recordVoidRounds(round uint64) {
	// Round numbers repeat after rounds become longer or ledger time steps back.
	diagnoses := slices.DeleteFunc(s.supervision.diagnoses, func(d diagnosis) bool { return d.round >= round })
	if round > s.tip.Round {
		diagnoses = append(diagnoses, s.diagnoseRound(round))
	}
	expiredRound := protocol.GetExpiredRound(s.tip.Configuration, s.clock.Now())
	for ; len(diagnoses) > 0 && diagnoses[0].round <= expiredRound; diagnoses = diagnoses[1:] {
		s.recorder.RecordVoidRound(diagnoses[0].round, diagnoses[0].reason, diagnoses[0].group)
	}
	s.supervision.diagnoses = diagnoses
}

// removeDiagnosis is called when round gets its block.
func (s *Server) removeDiagnosis(round uint64) {
	s.supervision.diagnoses = slices.DeleteFunc(s.supervision.diagnoses, func(d diagnosis) bool { return d.round == round })
}

// checkParticipation raises an alarm once consecutive rounds have had too few participants.
func (s *Server) checkParticipation(verdict *protocol.Verdict) {
	if !verdict.IsVoid {
		s.supervision.smallRoundCount = 0
		s.recorder.ClearAlarm(telemetry.AlarmTooFewParticipants)
		return
	}
	s.supervision.smallRoundCount++
	if count, c := s.supervision.smallRoundCount, s.tip.Configuration; count >= witnessRounds && !s.isSuspended() {
		s.recorder.RaiseAlarm(telemetry.AlarmTooFewParticipants, telemetry.UnknownGroup, fmt.Sprintf(
			"%d consecutive rounds had fewer than the required %d of %d members: bring members back online, or revoke absent ones", count, c.MinParticipants(), c.CountActiveMembers()))
	}
}

// lacksMembers reports whether the latest lists of this group's live workers have too few members
// for a block. It relies on their heartbeats, and not on the aggregator.
func (s *Server) lacksMembers() bool {
	listedCount := 0
	for _, id := range s.tip.Configuration.ListServers(s.identity.Self.Group) {
		listedCount += int(s.detector.GetStatus(id).ListedCount)
	}
	return listedCount < s.tip.Configuration.MinParticipants()
}
