package worker

import (
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/ledger"
)

// closeDueRound ends collection for the current round if it is due. The round's list
// waits for any backlog of shares without blocking, which would stop the heartbeats.
func (w *Worker) closeDueRound(now time.Time) {
	number := w.identity.Configuration.RoundAt(now)
	w.mutex.Lock()
	if number > w.closedRound && w.isRoundDue(number, now) {
		w.closedRound = number
		if w.rounds[number] != nil || w.IsRoundUsed(number) {
			w.listRound = number
			w.getRound(number)
		}
	}
	r := w.rounds[w.listRound]
	w.mutex.Unlock()
	if r == nil || r.collection == nil {
		return
	}
	if r.listSignatures == nil && !r.hasBacklog() {
		w.buildAuditList(w.listRound, r)
	}
	w.sendAuditList(r)
}

// failoverRounds is the number of rounds within which the members of a failed server arrive.
const failoverRounds = 2

// SetLiveCount takes the number of live servers of the group. After it has fallen, rounds stay
// open longer, because a member that fails over needs several round trips for its early part.
func (w *Worker) SetLiveCount(liveCount int) {
	if w.identity != nil && liveCount < w.liveCount {
		w.failoverRound = w.identity.Configuration.RoundAt(w.options.Clock.Now()) + failoverRounds
	}
	w.liveCount = liveCount
}

// isRoundDue reports whether round number can close at now: once nearly every early part has
// its late part, or after the deadline once parts have stopped arriving.
func (w *Worker) isRoundDue(number uint64, now time.Time) bool {
	parameters := w.identity.Configuration.Parameters
	elapsed := now.Sub(w.identity.Configuration.RoundStart(number))
	switch r := w.rounds[number]; {
	case elapsed >= protocol.GetLatestClose(parameters):
		return true
	case elapsed >= parameters.SubmissionDeadline:
		// A worker that is still reading a backlog would exclude members that sent in time.
		// While over 2% of them are missing, a short gap is more likely a stall than the end.
		if r != nil && 50*(len(r.members)-r.arrivedCount) > r.arrivedCount {
			return now.Sub(r.arrivalTime) >= 2*parameters.ReleaseInterval
		}
		return r == nil || now.Sub(r.arrivalTime) >= parameters.ReleaseInterval/2
	case number <= w.failoverRound && elapsed < parameters.SubmissionDeadline/2:
		return false
	case r == nil:
		return elapsed >= max(parameters.SendWindow, parameters.SubmissionDeadline/2) && w.canCloseEarly(number, new(round), elapsed)
	default:
		// Members that fail over send both parts together, so allow them time to appear.
		return now.Sub(r.earlyPartTime) >= parameters.ReleaseInterval && w.canCloseEarly(number, r, elapsed)
	}
}

// buildAuditList lists the valid submissions of r, the closed round number. A member whose
// chain is ahead of this server must not help to extend an older one.
func (w *Worker) buildAuditList(number uint64, r *round) {
	configuration := w.identity.Configuration
	r.items, r.listSignatures = r.collection.Close(), map[ledger.ServerID]ledger.Signature{}
	w.mutex.Lock()
	w.latePartsDuration = w.fanout.stripes.getDuration(len(r.members) * submission.GetLateSize(configuration.Parameters))
	w.mutex.Unlock()
	r.list = &protocol.AuditList{
		Round: number, ConfigurationSequence: configuration.Sequence, Worker: w.identity.Self.Index, DelayedMembers: w.listDelayedMembers(number),
		PendingMembers: w.listPendingMembers(number), Items: make([]byte, 0, len(r.items)*protocol.AuditItemSize),
	}
	for _, item := range r.items {
		if state := r.members[item.Member]; state.height <= max(w.height, w.witnessedHeight) {
			state.isListed = true
			r.members[item.Member] = state
			r.list.AppendItem(protocol.AuditItem(item))
			r.list.WitnessedHeight = max(r.list.WitnessedHeight, state.height)
		}
	}
	w.listedCount = uint32(r.list.CountItems())
	w.options.Recorder.CountShares(telemetry.ShareMalformed, max(0, r.arrivedCount-len(r.items)))
	w.options.Recorder.RecordStage(telemetry.StageCollect, configuration, number)
}

// CountListedMembers returns the number of members in the latest audit list.
func (w *Worker) CountListedMembers() uint32 { return w.listedCount }

// listPendingMembers returns the members that await activation and have sent a recent probe.
func (w *Worker) listPendingMembers(number uint64) []uint32 {
	return w.listRecentMembers(number, func(s *Session) bool { return !w.identity.Configuration.Members[s.member].IsActive() })
}

// listRecentMembers returns the members of the sessions that have submitted shortly before
// round number and satisfy isIncluded.
func (w *Worker) listRecentMembers(number uint64, isIncluded func(*Session) bool) (members []uint32) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, session := range w.sessions {
		if session.arrivalRound+1<<ledger.MaxStrideShift >= number && session.arrivalRound != 0 && isIncluded(session) {
			members = append(members, session.member)
		}
	}
	return members
}

// sendAuditList signs the list of r for the elected aggregator, unless that has it or the
// verdict is in. A round therefore survives the failure of an aggregator before its audit.
func (w *Worker) sendAuditList(r *round) {
	if r.list == nil {
		return
	}
	identity := w.identity
	aggregator, isElected := w.options.GetAggregator(identity.Self.Group, r.list.Round)
	if _, hasList := r.listSignatures[aggregator]; hasList || !isElected {
		return
	}
	list := *r.list
	list.Signature = ledger.Sign(identity.Key, list.ComputeHash(identity.LedgerID, identity.Configuration, aggregator))
	r.listSignatures[aggregator] = list.Signature
	w.options.Send(&protocol.Message{AuditList: &list}, aggregator)
}
