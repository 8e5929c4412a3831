package aggregator

import (
	"bytes"
	"slices"

	"meridian.example/meridian/internal/crypto/envelope"
	"meridian.example/meridian/internal/crypto/table"
	"meridian.example/meridian/internal/parallel"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/ledger"
)

// decodeAttempts returns the state of the combined table of r, and its ordered attempts.
func (a *Aggregator) decodeAttempts(r *round, cells []byte) (ledger.TableState, [][]byte) {
	parameters := a.Configuration.Parameters
	decoded := table.Decode(table.Context{Geometry: table.NewGeometry(parameters), LedgerID: a.LedgerID, Round: r.number}, cells)
	encryption := envelope.Context{LedgerID: a.LedgerID, Round: r.number, Key: a.Configuration.JointKey()}
	ciphertexts := orderCiphertexts(encryption, r.audit.acceptedHash, decoded.Ciphertexts)
	entryLimit := admission.GetEntryLimit(parameters, len(ciphertexts), decoded.UndecodedCellCount)
	return admission.ClassifyTable(parameters, len(ciphertexts), decoded.UndecodedCellCount), ciphertexts[:min(len(ciphertexts), entryLimit)]
}

// sendEndorsement signs the candidate of r for all replicas.
func (a *Aggregator) sendEndorsement(r *round, state ledger.TableState, ciphertexts [][]byte) {
	candidate := &protocol.Candidate{
		Round: r.number, ParticipantCount: uint32(r.audit.acceptedCount), Table: state, Aggregators: r.committee, Ciphertexts: ciphertexts,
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
	a.checkTableState(r.number, state, len(ciphertexts))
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

// orderCiphertexts returns the ciphertexts that have a valid proof, sorted by
// their hash under seed.
func orderCiphertexts(encryption envelope.Context, seed ledger.Hash, ciphertexts [][]byte) [][]byte {
	type ranked struct {
		rank       ledger.Hash
		ciphertext []byte
	}
	ranking := make([]ranked, len(ciphertexts))
	parallel.ForEach(len(ciphertexts), func(index int) {
		if envelope.VerifyCiphertext(encryption, ciphertexts[index]) == nil {
			ranking[index] = ranked{ledger.ComputeHash("batch-order", seed[:], ciphertexts[index]), ciphertexts[index]}
		}
	})
	slices.SortFunc(ranking, func(a, b ranked) int { return bytes.Compare(a.rank[:], b.rank[:]) })
	var ordered [][]byte
	for _, item := range ranking {
		if item.ciphertext != nil {
			ordered = append(ordered, item.ciphertext)
		}
	}
	return ordered
}
