package aggregator

import (
	"bytes"
	"crypto/subtle"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/crypto/envelope"
	"meridian.example/meridian/internal/crypto/table"
	"meridian.example/meridian/internal/parallel"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/ledger"
)

// sendEndorsement signs the round's candidate once all three sums are known.
func (a *Aggregator) sendEndorsement(r *round) {
	if len(r.missingTables) > 0 || len(r.missingSums) > 0 {
		return
	}
	subtle.XORBytes(r.otherSums, r.otherSums, r.sum)
	candidate := codec.Marshal(a.buildCandidate(r, r.otherSums))

	hash := protocol.ComputeCandidateHash(a.LedgerID, a.Configuration, candidate)
	signature := ledger.Sign(a.Key, hash)
	for group := range uint8(ledger.GroupCount) {
		endorsement := &protocol.Endorsement{Round: r.number, Hash: hash, Signature: signature}
		if group == a.Self.Group {
			endorsement.Candidate = candidate
		}
		a.Send(&protocol.Message{Endorsement: endorsement}, a.ListGroupReplicas(group)...)
	}
	r.eraseSums()
	a.Recorder.RecordStage(telemetry.StageCombine, a.Configuration, r.number)
}

func (a *Aggregator) buildCandidate(r *round, cells []byte) *protocol.Candidate {
	parameters := a.Configuration.Parameters
	decoded := table.Decode(table.Context{Geometry: table.NewGeometry(parameters), LedgerID: a.LedgerID, Round: r.number}, cells)
	encryption := envelope.Context{LedgerID: a.LedgerID, Round: r.number, Key: a.Configuration.JointKey()}
	batch := orderCiphertexts(encryption, r.audit.acceptedHash, decoded.Ciphertexts)
	candidate := &protocol.Candidate{
		Round:            r.number,
		ParticipantCount: uint32(r.audit.acceptedCount),
		Load:             admission.Load{EmptyCellCount: decoded.EmptyCellCount, UndecodedCellCount: decoded.UndecodedCellCount, DecodedCount: len(batch)},
		Ciphertexts:      batch[:min(len(batch), parameters.RoundCapacity)],
	}
	for group, aggregator := range r.aggregators {
		candidate.Aggregators[group] = aggregator.Index
		for _, list := range r.bundles[aggregator].Lists {
			candidate.Workers[group] = append(candidate.Workers[group], list.Worker)
			candidate.WitnessedHeight = max(candidate.WitnessedHeight, list.WitnessedHeight)
		}
	}
	if candidate.IsSaturated() {
		a.Recorder.RaiseAlarm(telemetry.AlarmSaturatedTable, telemetry.UnknownGroup, fmt.Sprintf(
			"the table of round %d has no empty cell: members overload or jam it, or a server corrupted its sum", r.number))
	}
	return candidate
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
