package worker

import (
	"slices"

	"meridian.example/meridian/internal/protocol"
)

type overdueAudit struct {
	round   uint64
	members map[uint32]memberState
}

// selectOutcome returns the round and outcome for the report that is due in round
// number. A miss in an overdue audit takes precedence: otherwise a server that delays
// every audit could exclude a member without any honest worker reporting it.
func (w *Worker) selectOutcome(number uint64, member uint32) (uint64, protocol.Outcome) {
	outcome := w.getOutcome(number, member)
	for _, audit := range w.fanout.overdueAudits {
		overdue := audit.members[member].outcome
		if overdue&protocol.OutcomeMismatch != 0 || overdue == protocol.OutcomeAccepted && outcome == protocol.OutcomeUnknown {
			number, outcome = audit.round, overdue
		}
	}
	return number, outcome
}

func (w *Worker) getOutcome(number uint64, member uint32) protocol.Outcome {
	if r := w.rounds[number]; r != nil {
		if state := r.members[member]; state.isListed {
			return state.outcome
		}
		if number > w.closedRound || r.listSignatures == nil && slices.Contains(w.unlistedRounds, number) {
			return protocol.OutcomeUnknown
		}
	}
	return protocol.BlameGroup(w.identity.Self.Group)
}
