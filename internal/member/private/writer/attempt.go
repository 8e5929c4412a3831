package writer

import (
	"crypto/ed25519"
	"fmt"
	"io"
	"slices"

	"meridian.example/meridian/internal/crypto/envelope"
	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/ledger"
)

// roundPlan is the state of the next round to be sent. Its random draws are made
// once: repeating them at every call would raise the probability of a write.
type roundPlan struct {
	round uint64
	// Write i is usable if writeDraws[i] < Admission.Probability.
	writeDraws []uint32
	decoyCount int
	// offer is nil or was published; prepared lists its cells, decoys last.
	offer    *mailbox.Offer
	prepared []preparedCell
}

// preparedCell is an encrypted attempt. The entry of a decoy is nil.
type preparedCell struct {
	entry *entry
	cell  *[envelope.CiphertextSize]byte
}

// canAttempt reports whether cells may be offered for view.NextRound.
func (w *Writer) canAttempt() bool {
	return w.view.AllowsAttempts() && !w.mailbox.IsClosed(w.view.NextRound)
}

// fillMailbox makes the mailbox hold the cells that the view allows.
func (w *Writer) fillMailbox() error {
	if !w.canAttempt() {
		w.withdrawOffer()
		return nil
	}
	configuration := w.view.Tip.Configuration
	if w.plan.round != w.view.NextRound {
		w.withdrawOffer()
		w.plan = roundPlan{round: w.view.NextRound, writeDraws: w.plan.writeDraws[:0]}
		if w.decoys != nil {
			w.plan.decoyCount = w.drawDecoyCount()
		}
	}
	if w.plan.offer != nil && w.plan.offer.GetConfigurationHash() != configuration.Hash() {
		w.withdrawOffer()
	}
	prepared, err := w.prepareCells(w.selectEntries())
	w.publishCells(prepared) // empty after an error
	return err
}

// countUsableWrites applies the admission parameters to the round's draws.
func (w *Writer) countUsableWrites() int {
	admission := w.view.Admission
	count := 0
	for index := range int(admission.Allowance) {
		if index == len(w.plan.writeDraws) {
			w.plan.writeDraws = append(w.plan.writeDraws, w.generator.Uint32N(ledger.ProbabilityOne))
		}
		if w.plan.writeDraws[index] < admission.Probability {
			count++
		}
	}
	return count
}

// selectEntries returns the oldest offered or ready entries that the round can
// carry, followed by one nil per decoy. It leaves the queue unchanged.
func (w *Writer) selectEntries() []*entry {
	if w.view.Tip.Configuration.HasDecoys() {
		w.backlog.IncludeClientBacklog(w.drain, len(w.queue.entries), w.view.BarrierRound)
	}
	releasedCount := w.backlog.GetLimit(w.drain, len(w.queue.entries), w.generator)
	if releasedCount == 0 && w.plan.decoyCount == 0 {
		return nil
	}
	writeCount := w.countUsableWrites()
	limit := min(writeCount, releasedCount, w.pacer.GetLimit(w.plan.round, len(w.queue.entries)))

	selected := w.queue.listOldestReady(limit)
	for _, offered := range w.plan.prepared {
		if offered.entry != nil && !offered.entry.isCertified {
			selected = append(selected, offered.entry)
		}
	}
	slices.SortFunc(selected, compareAge)
	selected = selected[:min(limit, len(selected))]

	// Decoys use only spare writes. They continue under a lowered allowance, which a
	// few jamming members can cause.
	return append(selected, make([]*entry, min(w.plan.decoyCount, writeCount-len(selected)))...)
}

// prepareCells encrypts the selected entries that are not in the current offer.
func (w *Writer) prepareCells(selected []*entry) ([]preparedCell, error) {
	reusable := slices.Clone(w.plan.prepared)
	prepared := make([]preparedCell, 0, len(selected))
	for _, next := range selected {
		if index := findCell(reusable, next); index >= 0 {
			prepared = append(prepared, reusable[index])
			reusable = slices.Delete(reusable, index, index+1)
			continue
		}
		cell, err := w.encryptEntry(next)
		if err != nil {
			return nil, fmt.Errorf("prepare an attempt for round %d: %w", w.plan.round, err)
		}
		prepared = append(prepared, preparedCell{entry: next, cell: cell})
	}
	return prepared, nil
}

func findCell(cells []preparedCell, target *entry) int {
	return slices.IndexFunc(cells, func(cell preparedCell) bool { return cell.entry == target })
}

// getDraft reads an entry from the outbox, or creates a decoy if source is nil.
func (w *Writer) getDraft(source *entry) (Draft, error) {
	if source != nil {
		return w.outbox.ReadDraft(source.id)
	}
	random := make([]byte, ed25519.SeedSize+ledger.MaxPayloadSize)
	_, err := io.ReadFull(w.random, random)
	return Draft{KeySeed: [32]byte(random), Payload: random[ed25519.SeedSize:]}, err
}

func (w *Writer) encryptEntry(source *entry) (*[envelope.CiphertextSize]byte, error) {
	draft, err := w.getDraft(source)
	if err != nil {
		return nil, err
	}
	configuration := w.view.Tip.Configuration
	ciphertext, err := envelope.Encrypt(
		envelope.Context{LedgerID: w.ledgerID, Round: w.plan.round, Key: configuration.JointKey()},
		ed25519.NewKeyFromSeed(draft.KeySeed[:]), draft.Payload, w.random)
	if err != nil {
		return nil, err
	}
	return (*[envelope.CiphertextSize]byte)(ciphertext), nil
}

// publishCells atomically replaces the offer, and moves entries between the ready
// and offered states to match. If Take has removed the previous offer, it records
// those attempts instead.
func (w *Writer) publishCells(prepared []preparedCell) {
	if slices.Equal(prepared, w.plan.prepared) {
		return
	}
	var next *mailbox.Offer
	if len(prepared) > 0 {
		var ciphertexts [][]byte
		for _, added := range prepared {
			ciphertexts = append(ciphertexts, added.cell[:])
		}
		next = mailbox.NewOffer(w.plan.round, w.view.Tip.Configuration.Hash(), ciphertexts)
	}
	if !w.mailbox.ReplaceOffer(w.plan.offer, next) {
		w.collectTakenOffer()
		return
	}
	w.finishOffer(0)
	for _, added := range prepared {
		if added.entry != nil {
			w.queue.removeReady(added.entry)
		}
	}
	w.plan.offer, w.plan.prepared = next, prepared
}

func (w *Writer) withdrawOffer() {
	w.publishCells(nil)
}

// collectTakenOffer records the attempts of an offer that Take has removed.
func (w *Writer) collectTakenOffer() {
	if published := w.plan.offer; published != nil && !w.mailbox.HasOffer(published) {
		w.finishOffer(published.GetTakenCount())
	}
}

// finishOffer puts the first takenCount offered entries in flight, and makes the
// others ready again. The offer must have left the mailbox.
func (w *Writer) finishOffer(takenCount int) {
	for index, offered := range w.plan.prepared {
		switch {
		case offered.entry == nil:
		case index < takenCount:
			offered.entry.isAttempted = true
			w.inFlight = append(w.inFlight, attempt{entry: offered.entry, round: w.plan.round})
			w.outbox.CountAttempt(offered.entry.id)
		default:
			w.queue.pushReady(offered.entry)
		}
	}
	w.plan.offer, w.plan.prepared = nil, nil
}
