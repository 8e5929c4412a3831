package aggregator

import (
	"slices"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/internal/protocol/combine"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/ledger"
)

// classifyResult returns the state of a round's table, and the attempts that its candidate keeps.
func classifyResult(parameters ledger.Parameters, result *combine.Result) (state ledger.TableState, ciphertexts [][]byte) {
	if result.IsOverflow {
		return ledger.TableOverflowed, nil
	}
	parameters.CellCount = parameters.GetTableCellCount()
	for index := range min(len(result.Attempts), admission.GetEntryLimit(parameters, len(result.Attempts), result.UndecodedCellCount)) {
		ciphertexts = append(ciphertexts, result.Attempts[index][:])
	}
	return admission.ClassifyTable(parameters, len(result.Attempts), result.UndecodedCellCount), ciphertexts
}

// sendEndorsement signs the candidate of r for all replicas.
func (a *Aggregator) sendEndorsement(r *round, result *combine.Result) {
	state, ciphertexts := classifyResult(a.Configuration.Parameters, result)
	candidate := &protocol.Candidate{
		Round: r.number, ParticipantCount: uint32(r.audit.acceptedCount), Table: state, Aggregators: r.committee, Ciphertexts: ciphertexts, Keys: r.audit.keys,
	}
	if r.audit.isMuted {
		candidate.Table = ledger.TableMuted
	} else {
		candidate.ParticipantCount -= uint32(r.audit.mutedCount)
	}
	for group, index := range r.committee {
		lists := r.bundles[ledger.ServerID{Group: uint8(group), Index: index}].Lists
		for _, list := range lists {
			candidate.Workers[group] = append(candidate.Workers[group], list.Worker)
			candidate.WitnessedHeight = max(candidate.WitnessedHeight, list.WitnessedHeight)
		}
		candidate.Requests[group] = computeRequest(lists)
	}
	a.EndorseCandidate(candidate, a.Send)
	r.isEndorsed = true
	a.Recorder.RecordStage(telemetry.StageCombine, a.Configuration, r.number)
}

// computeRequest returns the request of a group with lists, in which each worker counts once for each of
// its members. Neither one slow worker nor an idle one moves it.
func computeRequest(lists []protocol.AuditList) admission.Request {
	var requests []admission.Request
	for index := range lists {
		requests = append(requests, slices.Repeat([]admission.Request{lists[index].Request}, max(1, lists[index].CountItems()))...)
	}
	return admission.ComputeMedian(requests)
}
