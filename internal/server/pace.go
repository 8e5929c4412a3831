package server

import (
	"fmt"
	"strings"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/ledger"
)

// checkGap follows each block. It raises an alarm while the ledger leaves out rounds, and names
// the groups that asked for it in candidate, the latest one that this server has seen decided.
func (s *Server) checkGap(candidate *protocol.Candidate) {
	schedule := s.worker.GetSchedule()
	if !schedule.IsPaced() {
		s.recorder.ClearAlarm(telemetry.AlarmLongerRounds)
	}
	if !schedule.IsGapLasting() {
		return
	}
	cause := "two or more groups"
	if candidate != nil {
		var requests []string
		for group := range ledger.GroupCount {
			requests = append(requests, fmt.Sprintf("%s asks for a lead of %d rounds", s.tip.Configuration.Groups[group].Name, candidate.Requests[group].LeadRounds))
		}
		cause += " (" + strings.Join(requests, ", ") + ")"
	}
	s.recorder.RaiseAlarm(telemetry.AlarmLongerRounds, telemetry.UnknownGroup, fmt.Sprintf(
		"the ledger uses one round in %g, because rounds were late at %s: records wait longer, and padding hides less", schedule.GetGap().GetRounds(), cause))
}
