package writer

import (
	"crypto/ed25519"
	"fmt"
	"io"
	"slices"
	"time"

	"meridian.example/meridian/internal/crypto/envelope"
	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/ledger"
)

// roundPlan is the state of the next round to be sent. Its random draws are made
// once: repeating them at every call would raise the probability of a write.
type roundPlan struct {
	round, epoch uint64
	// startTime is when the view first named the round, which follows the previous take.
	startTime time.Time
	// Write i is usable if writeDraws[i] < Admission.Probability.
	writeDraws []uint32
	decoyCount int
	// startHeight is that of the view's tip at startTime.
	startHeight uint64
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
func (s *sender) fillMailbox() error {
	round := s.view.NextRound
	if !s.view.AllowsAttempts() || s.mailbox.IsClosed(round) {
		s.withdrawOffer()
		return nil
	}
	if s.plan.offer != nil && s.plan.round < round {
		s.rule.SkipRound()
	}
	s.rule.StartRound(round, s.view.Tip.Configuration.CountActiveMembers())
	if s.plan.round != round || s.plan.epoch != s.view.Epoch {
		s.withdrawOffer()
		s.plan = roundPlan{
			round: round, epoch: s.view.Epoch, startTime: s.getTime(), startHeight: s.view.Tip.Height,
			writeDraws: s.plan.writeDraws[:0], decoyCount: s.takeDecoys(round),
		}
	}
	if s.plan.offer != nil && s.plan.offer.GetConfigurationHash() != s.view.Tip.Configuration.Hash() {
		s.withdrawOffer()
	}
	prepared, err := s.prepareAttempts(s.selectEntries())
	s.publishAttempts(prepared) // empty after an error
	return err
}

// countUsableWrites applies the admission parameters to the round's draws.
func (s *sender) countUsableWrites() int {
	admission := s.view.Admission
	count := 0
	for index := range int(admission.Allowance) {
		if index == len(s.plan.writeDraws) {
			s.plan.writeDraws = append(s.plan.writeDraws, s.generator.Uint32N(ledger.ProbabilityOne))
		}
		if s.plan.writeDraws[index] < admission.Probability {
			count++
		}
	}
	return count
}

// selectEntries returns the entries and decoys that the round can carry, by priority and
// then by age. It leaves the queue unchanged.
func (s *sender) selectEntries() []entry {
	if len(s.queue.requests) == 0 && s.plan.decoyCount == 0 {
		return nil
	}
	writeCount := s.countUsableWrites()
	singleEntries, batchEntries := s.listSendable(prioritySingle, writeCount), s.listSendable(priorityBatch, writeCount)
	// A tombstone precedes the batches, since a cancellation survives a lost disk only once it is saved.
	batchEntries = append(s.listSendable(priorityTombstone, outbox.TombstonesPerCancellation), batchEntries...)
	singleCount, batchCount := s.rule.DivideWrites(writeCount, len(singleEntries), len(batchEntries))
	// Decoys use only spare writes. They continue under a lowered allowance, which a
	// few jamming members can cause.
	selected := slices.Concat(singleEntries[:singleCount], batchEntries[:batchCount], make([]entry, s.plan.decoyCount))
	return selected[:min(writeCount, len(selected))]
}

// listSendable returns at most maxCount unsent entries of the eligible requests of one priority.
func (s *sender) listSendable(level priority, maxCount int) (entries []entry) {
	for _, r := range s.queue.eligible[level] {
		if len(entries) == maxCount {
			break
		}
		if !s.isScanned(r) || !s.isVerified(r) || s.mayBeWithdrawn(r) {
			continue
		}
		limit := min(maxCount, len(entries)+s.queue.countReleased(r))
		// A receipt shows the first entry and the last block. If they coincide, it links no other entry.
		for index := len(r.states) - 1; index >= 0 && len(entries) < limit; index-- {
			if r.states[index] == entryUnsent {
				entries = append(entries, entry{r, index})
			}
		}
	}
	return entries
}

// prepareAttempts encrypts the selected entries that are not in the current offer.
func (s *sender) prepareAttempts(selected []entry) ([]preparedAttempt, error) {
	reusable := slices.Clone(s.plan.prepared)
	prepared := make([]preparedAttempt, 0, len(selected))
	for _, next := range selected {
		if index := slices.IndexFunc(reusable, func(p preparedAttempt) bool { return p.entry == next }); index >= 0 {
			prepared = append(prepared, reusable[index])
			reusable = slices.Delete(reusable, index, index+1)
			continue
		}
		ciphertext, err := s.encryptEntry(next)
		if err != nil {
			return nil, fmt.Errorf("prepare an attempt for round %d: %w", s.plan.round, err)
		}
		prepared = append(prepared, preparedAttempt{next, ciphertext})
	}
	return prepared, nil
}

// readEntry reads an entry from the outbox, or creates a decoy.
func (s *sender) readEntry(source entry) (outbox.Entry, error) {
	if source.request != nil {
		return s.outbox.ReadEntry(source.request.number, source.index)
	}
	random := make([]byte, randomEntrySize)
	_, err := io.ReadFull(s.keys, random)
	return outbox.Entry{KeySeed: [32]byte(random), Payload: random[ed25519.SeedSize:]}, err
}

func (s *sender) encryptEntry(source entry) ([]byte, error) {
	plain, err := s.readEntry(source)
	if err != nil {
		return nil, err
	}
	context := envelope.Context{LedgerID: s.keys.ledgerID, Round: s.plan.round, Key: s.view.Tip.Configuration.JointKey()}
	return envelope.Encrypt(context, ed25519.NewKeyFromSeed(plain.KeySeed[:]), plain.Payload, s.keys)
}

// publishAttempts atomically replaces the offer. If Take has removed the previous offer,
// it records those attempts instead.
func (s *sender) publishAttempts(prepared []preparedAttempt) {
	if slices.EqualFunc(prepared, s.plan.prepared, func(a, b preparedAttempt) bool { return a.entry == b.entry }) {
		return
	}
	var next *mailbox.Offer
	if len(prepared) > 0 {
		ciphertexts := make([][]byte, len(prepared))
		for index, added := range prepared {
			ciphertexts[index] = added.ciphertext
		}
		next = mailbox.NewOffer(s.plan.round, s.view.Tip.Configuration.Hash(), ciphertexts)
	}
	if !s.mailbox.ReplaceOffer(s.plan.offer, next) {
		s.collectTakenOffer()
		return
	}
	s.plan.offer, s.plan.prepared, s.plan.height = next, prepared, s.view.Tip.Height
}

func (s *sender) withdrawOffer() { s.publishAttempts(nil) }

// collectTakenOffer puts in flight the entries of an offer that Take has removed.
func (s *sender) collectTakenOffer() {
	if s.plan.offer == nil || s.mailbox.HasOffer(s.plan.offer) {
		return
	}
	for _, taken := range s.plan.prepared[:s.plan.offer.GetTakenCount()] {
		if r := taken.entry.request; r != nil {
			s.queue.setState(taken.entry, entryInFlight)
			s.inFlight = append(s.inFlight, attempt{entry: taken.entry, round: s.plan.round, height: s.plan.height})
			s.outbox.UpdateProgress(r.number, func(p *outbox.Progress) { p.Attempts++ })
		}
	}
	s.plan.offer, s.plan.prepared = nil, nil
}
