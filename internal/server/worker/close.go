package worker

import (
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/ledger"
)

// lateMemberRounds is how many rounds stay open until the deadline after a late share.
const lateMemberRounds = 8

// closeDueRound ends collection for the current round if it is due. The round's list
// waits for any backlog of shares without blocking, which would stop the heartbeats.
func (w *Worker) closeDueRound(now time.Time) {
	number := w.identity.Configuration.RoundAt(now)
	w.mutex.Lock()
	if number > w.closedRound && w.isRoundDue(number, now) {
		w.closedRound, w.unlistedRound = number, number
		w.getRound(number)
	}
	r := w.rounds[w.unlistedRound]
	w.mutex.Unlock()
	if r != nil && r.collection != nil && !r.collection.hasBacklog() {
		w.sendAuditList(w.unlistedRound, r)
		w.unlistedRound = 0
	}
}

// isRoundDue reports whether round number can close at now: once no further
// share is expected, or after its deadline once shares have stopped arriving.
func (w *Worker) isRoundDue(number uint64, now time.Time) bool {
	parameters := w.identity.Configuration.Parameters
	elapsed := now.Sub(w.identity.Configuration.RoundStart(number))
	switch r := w.rounds[number]; {
	case elapsed >= protocol.GetLatestClose(parameters):
		return true
	case elapsed >= parameters.SubmissionDeadline:
		// A worker that is still reading a backlog would exclude members that sent in time.
		// While over 2% of them are missing, a short gap is more likely a stall than the end.
		if r != nil && 50*w.sessionCounts[number-1] > len(r.outcomes) {
			return now.Sub(r.arrivalTime) >= 2*parameters.ReleaseInterval
		}
		return r == nil || now.Sub(r.arrivalTime) >= parameters.ReleaseInterval/2
	case w.sessionCounts[number-1] > 0:
		return false
	case w.lateRound != 0 && number-w.lateRound <= lateMemberRounds:
		// A member changes workers after a miss, so a slow one would be new to its
		// worker, and too late, in every round.
		return false
	case r == nil:
		return elapsed >= max(parameters.SendWindow, parameters.SubmissionDeadline/2)
	default:
		// Members that fail over arrive unannounced, so allow them time to appear.
		return elapsed >= parameters.SendWindow+parameters.ReleaseInterval && now.Sub(r.newMemberTime) >= parameters.ReleaseInterval
	}
}

// sendAuditList signs the list of r, the closed round number, for the aggregator.
func (w *Worker) sendAuditList(number uint64, r *round) {
	identity := w.identity
	for _, submission := range r.collection.close() {
		if r.heights[submission.Context.Member] <= max(w.height, w.witnessedHeight) {
			r.listed = append(r.listed, submission)
		} else {
			r.unlisted = append(r.unlisted, submission)
		}
	}
	list := &protocol.AuditList{
		Round: number, ConfigurationSequence: identity.Configuration.Sequence, Worker: identity.Self.Index,
		Items: make([]byte, 0, len(r.listed)*protocol.AuditItemSize),
	}
	for _, submission := range r.listed {
		list.AppendItem(protocol.AuditItem{Member: submission.Context.Member, Digest: submission.Digest, Tag: submission.Tag})
		r.outcomes[submission.Context.Member] = protocol.OutcomeUnknown
		list.WitnessedHeight = max(list.WitnessedHeight, r.heights[submission.Context.Member])
	}
	w.options.Recorder.CountShares(telemetry.ShareMalformed, len(r.outcomes)-len(r.listed))
	w.options.Recorder.RecordStage(telemetry.StageCollect, identity.Configuration, number)

	aggregator, ok := w.options.GetAggregator(identity.Self.Group)
	if !ok {
		r.eraseShares()
		return
	}
	r.aggregator = &aggregator
	list.Signature = ledger.Sign(identity.Key, list.ComputeHash(identity.LedgerID, identity.Configuration, aggregator))
	r.listSignature = list.Signature
	w.options.Send(&protocol.Message{AuditList: list}, aggregator)
}
