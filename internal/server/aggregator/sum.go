package aggregator

import (
	"crypto/subtle"
	"fmt"
	"io"
	"slices"

	"meridian.example/meridian/internal/crypto/table"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/ledger"
)

// sumExchange is the state of a round from its selection to its candidate.
type sumExchange struct {
	// own.Cells is the XOR of the worker tables so far, and otherCells that of the other
	// groups' sums so far.
	own        protocol.GroupSum
	otherCells []byte
	// missingTables and missingSums are the servers that have yet to contribute.
	missingTables, missingSums []ledger.ServerID
	isRevealed                 bool
}

func (a *Aggregator) newSumExchange(r *round, transcript ledger.Hash) *sumExchange {
	size := table.NewGeometry(a.Configuration.Parameters).TableSize()
	return &sumExchange{
		own: protocol.GroupSum{Round: r.number, Transcript: transcript, Cells: make([]byte, size)}, otherCells: make([]byte, size),
		missingTables: slices.Clone(r.holders), missingSums: a.listPeers(r.committee),
	}
}

func (e *sumExchange) erase() {
	clear(e.own.Cells)
	clear(e.otherCells)
}

func addCells(sum, cells []byte, round uint64) error {
	if len(cells) != len(sum) {
		return fmt.Errorf("table for round %d has %d bytes, expected %d", round, len(cells), len(sum))
	}
	subtle.XORBytes(sum, sum, cells)
	return nil
}

// HandleWorkerTable adds and erases the table of a worker of this group. The group
// commits to its sum once that covers the whole accepted set.
func (a *Aggregator) HandleWorkerTable(sender ledger.ServerID, t *protocol.WorkerTable) error {
	defer clear(t.Cells)
	r := a.rounds[t.Round]
	if r == nil || r.sums == nil || t.AcceptedHash != r.audit.acceptedHash || !slices.Contains(r.sums.missingTables, sender) {
		return nil
	}
	e := r.sums
	if err := addCells(e.own.Cells, t.Cells, r.number); err != nil {
		return err
	}
	removeServer(&e.missingTables, sender)
	if len(e.missingTables) > 0 {
		return nil
	}
	if _, err := io.ReadFull(a.Random, e.own.Salt[:]); err != nil {
		a.voidRound(r, telemetry.VoidFailedCheck, a.Self.Group)
		return fmt.Errorf("draw the salt of round %d: %w", r.number, err)
	}
	a.Send(&protocol.Message{SumCommitment: new(e.own.ComputeCommitment(a.Self.Group))}, a.listPeers(r.committee)...)
	a.advanceSums(r)
	return nil
}

// HandleSumCommitment records the commitment of a replica of another group.
func (a *Aggregator) HandleSumCommitment(sender ledger.ServerID, commitment *protocol.SumCommitment) {
	r := a.rounds[commitment.Round]
	if r == nil {
		return
	}
	if _, isRepeated := r.commitments[sender]; !isRepeated {
		r.commitments[sender] = *commitment
		a.advanceSums(r)
	}
}

// HandleGroupSum adds the sum of another group if it opens that group's commitment.
func (a *Aggregator) HandleGroupSum(sender ledger.ServerID, sum *protocol.GroupSum) error {
	defer clear(sum.Cells)
	r := a.rounds[sum.Round]
	if r == nil || r.sums == nil || !slices.Contains(r.sums.missingSums, sender) || !r.hasCommitted(sender) {
		return nil
	}
	err := addCells(r.sums.otherCells, sum.Cells, r.number)
	if sum.ComputeCommitment(sender.Group) != r.commitments[sender] {
		err = fmt.Errorf("sum for round %d does not match its commitment", r.number)
	}
	if err != nil {
		a.voidRound(r, telemetry.VoidFailedCheck, sender.Group)
		return err
	}
	removeServer(&r.sums.missingSums, sender)
	a.advanceSums(r)
	return nil
}

func (r *round) hasCommitted(peer ledger.ServerID) bool {
	return r.commitments[peer].Transcript == r.sums.own.Transcript
}

// advanceSums reveals the group's sum once no other group can adapt its own to it, and
// signs the candidate once all three sums are known.
func (a *Aggregator) advanceSums(r *round) {
	e, peers := r.sums, a.listPeers(r.committee)
	if e == nil || len(e.missingTables) > 0 || !r.hasCommitted(peers[0]) || !r.hasCommitted(peers[1]) {
		return
	}
	if !e.isRevealed {
		e.isRevealed = true
		a.Send(&protocol.Message{GroupSum: &e.own}, peers...)
	}
	if len(e.missingSums) == 0 {
		subtle.XORBytes(e.otherCells, e.otherCells, e.own.Cells)
		state, ciphertexts := a.decodeAttempts(r, e.otherCells)
		a.sendEndorsement(r, state, ciphertexts)
		r.eraseSecrets()
	}
}
