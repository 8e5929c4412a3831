package worker

import (
	"fmt"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/ledger"
)

// HandleVerdict fixes the round's accepted set and sends its count sum and its table toward an
// aggregator that received the round's audit list. It does so at most once a round.
func (w *Worker) HandleVerdict(sender ledger.ServerID, verdict *protocol.Verdict) error {
	r := w.findRound(verdict.Round)
	if r == nil || r.list == nil {
		return nil
	}
	if signature, hasList := r.listSignatures[sender]; !hasList || signature != verdict.ListSignature {
		return nil
	}
	if err := checkVerdict(verdict, r.list.CountItems()); err != nil {
		return err
	}
	isAccepted, acceptedCount := r.applyOutcomes(verdict.Outcomes)
	if r.items, r.list = nil, nil; verdict.IsVoid {
		r.listTime = time.Time{}
	}
	if verdict.Round <= w.fanout.reportedRound {
		w.fanout.overdueAudits = append(w.fanout.overdueAudits, overdueAudit{verdict.Round, r.members})
	}
	w.options.Recorder.CountShares(telemetry.ShareAccepted, acceptedCount)
	w.options.Recorder.CountShares(telemetry.ShareExcluded, len(verdict.Outcomes)-acceptedCount)
	if verdict.IsVoid || acceptedCount == 0 {
		return nil
	}
	sum, err := r.collection.SumCounts(isAccepted)
	if err != nil {
		return fmt.Errorf("sum the counts of round %d: %w", verdict.Round, err)
	}
	w.options.Send(&protocol.Message{CountSum: &protocol.CountSum{Round: verdict.Round, AcceptedHash: verdict.AcceptedHash, Sum: sum}}, sender)
	cells, err := r.collection.TakeTable()
	if err != nil {
		return fmt.Errorf("sum the table of round %d: %w", verdict.Round, err)
	}
	w.tables.SendTable(sender.Index, verdict, cells)
	w.options.Recorder.RecordStage(telemetry.StageContribute, w.identity.Configuration, verdict.Round)
	return nil
}

func checkVerdict(verdict *protocol.Verdict, itemCount int) error {
	if len(verdict.Outcomes) != itemCount {
		return fmt.Errorf("verdict for round %d has %d outcomes, expected %d", verdict.Round, len(verdict.Outcomes), itemCount)
	}
	if count := len(verdict.Route.Reducers); count > int(verdict.Route.ContributorCount) {
		return fmt.Errorf("verdict for round %d has %d reducers, expected at most %d", verdict.Round, count, verdict.Route.ContributorCount)
	}
	for _, outcome := range verdict.Outcomes {
		if protocol.Outcome(outcome) > protocol.OutcomeAccepted {
			return fmt.Errorf("verdict for round %d has outcome %d, expected at most %d", verdict.Round, outcome, protocol.OutcomeAccepted)
		}
	}
	return nil
}

// applyOutcomes stores the outcomes of the listed members. isAccepted parallels r.items.
func (r *round) applyOutcomes(outcomes []byte) (isAccepted []bool, acceptedCount int) {
	isAccepted = make([]bool, len(r.items))
	for index, item := range r.items {
		state := r.members[item.Member]
		if !state.isListed {
			continue
		}
		state.outcome, outcomes = protocol.Outcome(outcomes[0]), outcomes[1:]
		r.members[item.Member] = state
		if state.outcome == protocol.OutcomeAccepted {
			isAccepted[index] = true
			acceptedCount++
		}
	}
	return isAccepted, acceptedCount
}
