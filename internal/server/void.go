package server

import (
	"fmt"
	"slices"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/ledger"
)

// diagnosis is what a round without a block was waiting for at its report deadline.
// By the time that the round expires, its state is erased and the fault may be over.
type diagnosis struct {
	round  uint64
	reason telemetry.VoidReason
	group  uint8
	// serverNames are the servers that the round waited for, or that know the reason.
	serverNames []string
}

// startUpDuration is how long a new ledger may wait for its servers and members without any warning.
const startUpDuration = 2 * time.Minute

// isStartingUp reports whether the ledger has no block yet, and the server has only just begun to serve.
func (s *Server) isStartingUp() bool {
	return s.tip.Height == 0 && s.options.Host.Now()-s.diagnostics.startTime < startUpDuration
}

func (s *Server) diagnoseRound(round uint64) diagnosis {
	aggregator, _ := s.detector.GetAggregator(s.identity.Self.Group, round)
	d, awaited := diagnosis{round: round, reason: telemetry.VoidSeeAggregator, group: telemetry.UnknownGroup}, []ledger.ServerID{aggregator}
	if group, isLost := s.detector.FindGroupWithoutQuorum(); isLost {
		d.reason, d.group = telemetry.VoidNoQuorum, group
		awaited = slices.DeleteFunc(slices.Clone(s.identity.ListGroupReplicas(group)), s.detector.IsLive)
	} else if aggregator == s.identity.Self {
		d.reason, d.group = s.aggregator.DiagnoseRound(round)
		awaited = s.aggregator.ListAwaitedServers(round)
	}
	d.serverNames = protocol.ListServerNames(s.tip.Configuration, awaited...)
	return d
}

// recordVoidRounds runs on a replica at the report deadline of round. It reports
// the earlier rounds that have expired without a block.
func (s *Server) recordVoidRounds(round uint64) {
	// Round numbers repeat after rounds become longer or ledger time steps back.
	s.supervision.diagnoses = slices.DeleteFunc(s.supervision.diagnoses, func(d diagnosis) bool { return d.round > max(round, s.tip.Round) })
	if round > s.tip.Round && !s.isStartingUp() {
		s.removeDiagnosis(round)
		s.addDiagnosis(round)
	}
	diagnoses, expiredRound := s.supervision.diagnoses, s.getExpiredRound()
	for ; len(diagnoses) > 0 && diagnoses[0].round <= expiredRound; diagnoses = diagnoses[1:] {
		s.recorder.RecordVoidRound(diagnoses[0].round, diagnoses[0].reason, diagnoses[0].group, diagnoses[0].serverNames...)
	}
	s.supervision.diagnoses = diagnoses
}

// addDiagnosis is called at the report deadline of a round without a block, and at its closing block. The first call counts.
func (s *Server) addDiagnosis(round uint64) {
	if s.replica != nil && round > s.getExpiredRound() && !slices.ContainsFunc(s.supervision.diagnoses, func(d diagnosis) bool { return d.round == round }) {
		s.supervision.diagnoses = append(s.supervision.diagnoses, s.diagnoseRound(round))
	}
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
	s.endorseChange(verdict.Round) // by the report deadline, the next round's early parts have left
	if count, c := s.supervision.smallRoundCount, s.tip.Configuration; count >= witnessRounds && !s.isSuspended() && !s.isStartingUp() {
		s.recorder.RaiseAlarm(telemetry.AlarmTooFewParticipants, telemetry.UnknownGroup, fmt.Sprintf(
			"%d consecutive rounds had fewer than the required %d of %d members: %s", count, c.MinParticipants(), c.CountActiveMembers(), s.explainMissingMembers()))
	}
}

// explainMissingMembers calls members absent only if no fault of a server can be the cause.
func (s *Server) explainMissingMembers() string {
	if d := &s.diagnostics; d.overload != "" && s.options.Host.Now()-d.overloadTime < overloadLifetime {
		return d.overload
	}
	var memberCounts [ledger.GroupCount]int
	for _, report := range s.ListReports() {
		if report.Load != nil && report.IsReachable {
			memberCounts[report.ID.Group] += int(report.Load.MemberCount)
		}
	}
	group := slices.Index(memberCounts[:], slices.Max(memberCounts[:]))
	if memberCounts[group] >= s.tip.Configuration.MinParticipants() {
		return fmt.Sprintf("enough are running and reach group %s, but their submissions are overdue, missing at another group, or invalid: check the servers' links",
			s.tip.Configuration.Groups[group].Name)
	}
	return fmt.Sprintf("no group hears from more than %d: check that members can reach the servers, and bring them back online or revoke absent ones", memberCounts[group])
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
