package worker

import (
	"fmt"
	"time"

	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/ledger"
)

// round is the worker's state for one round. Sessions use it, under the worker's
// mutex, only until the round is closed.
type round struct {
	// collection is nil once the shares are erased.
	collection *collection
	// outcomes has a key for every member whose share arrived in time.
	outcomes map[uint32]protocol.Outcome
	// heights has the verified tips of the same members.
	heights map[uint32]uint64
	// newMemberTime is the latest arrival of a member that did not submit here in
	// the previous round.
	newMemberTime time.Time
	// arrivalTime is the latest arrival of any member.
	arrivalTime time.Time

	// aggregator is the only server whose verdict can obtain the table. It is
	// nil before the list is sent and after the verdict.
	aggregator *ledger.ServerID
	// listed are the submissions of the audit list, in its order.
	listed        []*dpf.Submission
	listSignature ledger.Signature
	// unlisted are the valid submissions of members that are ahead of this server.
	unlisted []*dpf.Submission
}

func (r *round) eraseShares() {
	if r.collection != nil {
		r.collection.erase()
	}
	r.collection, r.aggregator, r.listed, r.unlisted = nil, nil, nil, nil
}

func (w *Worker) getRound(number uint64) *round {
	r := w.rounds[number]
	if r == nil {
		memberCount := w.sessionCounts[number-1]
		r = &round{collection: &collection{pool: w.pool}, outcomes: make(map[uint32]protocol.Outcome, memberCount), heights: make(map[uint32]uint64, memberCount)}
		w.rounds[number] = r
	}
	return r
}

// reopenRounds erases all state of the rounds above current, as a restart would.
// The current round number falls when rounds become longer or ledger time steps
// back. Erased shares enter no further sum. The caller holds the mutex.
func (w *Worker) reopenRounds(current uint64) {
	for number, r := range w.rounds {
		if number > current {
			r.eraseShares()
			delete(w.rounds, number)
		}
	}
	for _, session := range w.sessions {
		session.setArrivalRound(min(session.arrivalRound, current))
	}
	w.closedRound, w.fanout.reportedRound = min(w.closedRound, current), min(w.fanout.reportedRound, current)
	w.unlistedRound, w.fanout.batches, w.fanout.batchRound = 0, nil, 0
}

// HandleVerdict removes the shares that were not accepted and hands the table to
// the aggregator that received the round's audit list. It does so at most once a round.
func (w *Worker) HandleVerdict(sender ledger.ServerID, verdict *protocol.Verdict) error {
	w.mutex.Lock()
	r := w.rounds[verdict.Round]
	w.mutex.Unlock()
	if r == nil || r.aggregator == nil || *r.aggregator != sender || r.listSignature != verdict.ListSignature {
		return nil
	}
	if len(verdict.Outcomes) != len(r.listed) {
		return fmt.Errorf("verdict for round %d has %d outcomes, expected %d", verdict.Round, len(verdict.Outcomes), len(r.listed))
	}
	for _, outcome := range verdict.Outcomes {
		if protocol.Outcome(outcome) > protocol.OutcomeAccepted {
			return fmt.Errorf("verdict for round %d has outcome %d, expected at most %d", verdict.Round, outcome, protocol.OutcomeAccepted)
		}
	}
	r.aggregator = nil
	var excluded []*dpf.Submission
	for index, submission := range r.listed {
		outcome := protocol.Outcome(verdict.Outcomes[index])
		r.outcomes[submission.Context.Member] = outcome
		if outcome != protocol.OutcomeAccepted {
			excluded = append(excluded, submission)
		}
	}
	if verdict.Round <= w.fanout.reportedRound {
		w.fanout.lateAudits = append(w.fanout.lateAudits, lateAudit{verdict.Round, r.outcomes})
	}
	w.options.Recorder.CountShares(telemetry.ShareAccepted, len(r.listed)-len(excluded))
	w.options.Recorder.CountShares(telemetry.ShareExcluded, len(excluded))
	if !verdict.IsVoid {
		w.fanout.summedRound = verdict.Round
	}
	if !verdict.IsVoid && len(excluded) < len(r.listed) {
		excluded = append(excluded, r.unlisted...)
		cells := r.collection.takeTable(excluded)
		w.options.Send(&protocol.Message{WorkerTable: &protocol.Table{Round: verdict.Round, AcceptedHash: verdict.AcceptedHash, Cells: cells}}, sender)
	}
	return nil
}

// eraseRounds erases the shares of rounds that are finished and reported, which
// keeps that work off the critical path, and deletes expired rounds.
func (w *Worker) eraseRounds(now time.Time) {
	expiredRound := protocol.GetExpiredRound(w.identity.Configuration, now)
	overdueRound := protocol.GetOverdueRound(w.identity.Configuration, now)
	var finished []*round
	w.mutex.Lock()
	w.closedRound = max(w.closedRound, overdueRound)
	for number, r := range w.rounds {
		if number <= expiredRound {
			delete(w.rounds, number)
		}
		if r.collection != nil && (number <= expiredRound || number <= overdueRound && r.aggregator == nil && !r.collection.hasBacklog()) {
			finished = append(finished, r)
		}
	}
	w.mutex.Unlock()
	for _, r := range finished {
		r.eraseShares()
	}
}
