package writer

import (
	"crypto/ed25519"
	"fmt"
	"io"
	"slices"

	"meridian.example/meridian/internal/crypto/envelope"
	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/ledger"
)

// roundPlan is the state of the next round to be sent. Its random draws are made
// once: repeating them at every call would raise the probability of a write.
type roundPlan struct {
	round, epoch uint64
	// Write i is usable if writeDraws[i] < Admission.Probability.
	writeDraws []uint32
	decoyCount int
	// offer is nil or was published; prepared lists its attempts, decoys last.
	offer    *mailbox.Offer
	prepared []preparedAttempt
	// height is that of the view's tip when offer was published.
	height uint64
}

type preparedAttempt struct {
	entry      entry
	ciphertext []byte
}

// fillMailbox makes the mailbox hold the attempts that the view allows.
func (w *Writer) fillMailbox() error {
	round := w.view.NextRound
	if !w.view.AllowsAttempts() || w.options.Mailbox.IsClosed(round) {
		w.withdrawOffer()
		return nil
	}
	w.rule.StartRound(round, w.view.Tip.Configuration.CountActiveMembers())
	if w.plan.round != round || w.plan.epoch != w.view.Epoch {
		w.withdrawOffer()
		w.plan = roundPlan{round: round, epoch: w.view.Epoch, writeDraws: w.plan.writeDraws[:0], decoyCount: w.takeDecoys(round)}
	}
	if w.plan.offer != nil && w.plan.offer.GetConfigurationHash() != w.view.Tip.Configuration.Hash() {
		w.withdrawOffer()
	}
	prepared, err := w.prepareAttempts(w.selectEntries())
	w.publishAttempts(prepared) // empty after an error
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

// selectEntries returns the entries and decoys that the round can carry, by priority and
// then by age. It leaves the queue unchanged.
func (w *Writer) selectEntries() []entry {
	if len(w.queue.requests) == 0 && w.plan.decoyCount == 0 {
		return nil
	}
	writeCount := w.countUsableWrites()
	singleEntries, batchEntries := w.listSendable(prioritySingle, writeCount), w.listSendable(priorityBatch, writeCount)
	singleCount, batchCount := w.rule.DivideWrites(writeCount, len(singleEntries), len(batchEntries))
	// Decoys use only spare writes. They continue under a lowered allowance, which a
	// few jamming members can cause.
	selected := slices.Concat(singleEntries[:singleCount], batchEntries[:batchCount], w.listSendable(priorityTombstone, 1), make([]entry, w.plan.decoyCount))
	return selected[:min(writeCount, len(selected))]
}

// listSendable returns at most maxCount unsent entries of the eligible requests of one priority.
func (w *Writer) listSendable(level priority, maxCount int) (entries []entry) {
	for _, r := range w.queue.eligible[level] {
		if len(entries) == maxCount {
			break
		}
		if !w.isScanned(r) || !w.isVerified(r) {
			continue
		}
		limit := min(maxCount, len(entries)+w.queue.countReleased(r))
		for index := 0; index < len(r.states) && len(entries) < limit; index++ {
			if r.states[index] == entryUnsent {
				entries = append(entries, entry{r, index})
			}
		}
	}
	return entries
}

// prepareAttempts encrypts the selected entries that are not in the current offer.
func (w *Writer) prepareAttempts(selected []entry) ([]preparedAttempt, error) {
	reusable := slices.Clone(w.plan.prepared)
	prepared := make([]preparedAttempt, 0, len(selected))
	for _, next := range selected {
		if index := slices.IndexFunc(reusable, func(p preparedAttempt) bool { return p.entry == next }); index >= 0 {
			prepared = append(prepared, reusable[index])
			reusable = slices.Delete(reusable, index, index+1)
			continue
		}
		ciphertext, err := w.encryptEntry(next)
		if err != nil {
			return nil, fmt.Errorf("prepare an attempt for round %d: %w", w.plan.round, err)
		}
		prepared = append(prepared, preparedAttempt{next, ciphertext})
	}
	return prepared, nil
}

// readEntry reads an entry from the outbox, or creates a decoy.
func (w *Writer) readEntry(source entry) (outbox.Entry, error) {
	if source.request != nil {
		return w.outbox.ReadEntry(source.request.number, source.index)
	}
	random := make([]byte, randomEntrySize)
	_, err := io.ReadFull(w.keys, random)
	return outbox.Entry{KeySeed: [32]byte(random), Payload: random[ed25519.SeedSize:]}, err
}

func (w *Writer) encryptEntry(source entry) ([]byte, error) {
	plain, err := w.readEntry(source)
	if err != nil {
		return nil, err
	}
	context := envelope.Context{LedgerID: w.keys.ledgerID, Round: w.plan.round, Key: w.view.Tip.Configuration.JointKey()}
	return envelope.Encrypt(context, ed25519.NewKeyFromSeed(plain.KeySeed[:]), plain.Payload, w.keys)
}

// publishAttempts atomically replaces the offer. If Take has removed the previous offer,
// it records those attempts instead.
func (w *Writer) publishAttempts(prepared []preparedAttempt) {
	if slices.EqualFunc(prepared, w.plan.prepared, func(a, b preparedAttempt) bool { return a.entry == b.entry }) {
		return
	}
	var next *mailbox.Offer
	if len(prepared) > 0 {
		ciphertexts := make([][]byte, len(prepared))
		for index, added := range prepared {
			ciphertexts[index] = added.ciphertext
		}
		next = mailbox.NewOffer(w.plan.round, w.view.Tip.Configuration.Hash(), ciphertexts)
	}
	if !w.options.Mailbox.ReplaceOffer(w.plan.offer, next) {
		w.collectTakenOffer()
		return
	}
	w.plan.offer, w.plan.prepared, w.plan.height = next, prepared, w.view.Tip.Height
}

func (w *Writer) withdrawOffer() { w.publishAttempts(nil) }

// collectTakenOffer puts in flight the entries of an offer that Take has removed.
func (w *Writer) collectTakenOffer() {
	if w.plan.offer == nil || w.options.Mailbox.HasOffer(w.plan.offer) {
		return
	}
	for _, taken := range w.plan.prepared[:w.plan.offer.GetTakenCount()] {
		if r := taken.entry.request; r != nil {
			w.queue.setState(taken.entry, entryInFlight)
			w.inFlight = append(w.inFlight, attempt{entry: taken.entry, round: w.plan.round, height: w.plan.height})
			w.outbox.UpdateProgress(r.number, func(p *outbox.Progress) { p.Attempts++ })
		}
	}
	w.plan.offer, w.plan.prepared = nil, nil
}
