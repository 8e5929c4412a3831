package writer

import (
	"crypto/ed25519"
	"fmt"
	"io"
	"slices"
	"time"

	attempts "meridian.example/meridian/internal/crypto/attempt"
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
	// extraRequest is nil, or a held request that the round may carry.
	extraRequest *request
	// newestRecord is the latest single record that was queued during the round. isFull means that
	// repacking has left one waiting.
	newestRecord *request
	isFull       bool
	// encrypter is nil, or has the keys whose digest is keys.
	encrypter *attempts.Encrypter
	keys      attempts.Digest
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
		s.cancelUntakenRound()
		s.withdrawOffer()
		return nil
	}
	s.startRound(round)
	if s.plan.offer != nil && s.plan.offer.GetKeys() != s.view.ComputeKeysDigest() {
		s.withdrawOffer()
	}
	if s.shouldRepack() {
		return s.repackOffer()
	}
	prepared, _, err := s.planOffer()
	s.publishAttempts(prepared)
	return err
}

// planOffer returns the attempts of the next offer, which are none after an error, and the new packs.
func (s *sender) planOffer() (_ []preparedAttempt, formed []*pack, _ error) {
	if len(s.queue.requests)+len(s.queue.runs)+s.plan.decoyCount == 0 {
		return nil, nil, nil
	}
	writeCount, p := s.countUsableWrites(), s.newPlanner()
	selected, err := p.selectEntries(writeCount)
	if err != nil {
		return nil, p.formed, err
	}
	// Decoys use only spare writes. They continue under a lowered allowance, which a few jamming members can cause.
	prepared, err := s.prepareAttempts(append(selected, make([]entry, min(s.plan.decoyCount, writeCount-len(selected)))...))
	return prepared, p.formed, err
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

// prepareAttempts encrypts the selected entries that are not in the current offer.
func (s *sender) prepareAttempts(selected []entry) ([]preparedAttempt, error) {
	if len(selected) == 0 || !s.updateEncrypter() {
		return nil, nil
	}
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

// updateEncrypter reports whether the view has three valid keys. Without them, no worker lists the member's share.
func (s *sender) updateEncrypter() bool {
	if digest := s.view.ComputeKeysDigest(); digest != s.plan.keys {
		s.plan.encrypter, s.plan.keys = nil, digest
		if context, err := attempts.NewContext(s.view.GetRoundID(), s.view.SessionKeys); err == nil && !slices.Contains(s.view.SessionKeys[:], attempts.PublicKey{}) {
			s.plan.encrypter = attempts.NewEncrypter(context)
		}
	}
	return s.plan.encrypter != nil
}

// readEntry returns an entry of a pack, or creates a decoy.
func (s *sender) readEntry(source entry) (outbox.Entry, error) {
	if source.pack != nil {
		return source.pack.entries[source.index], nil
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
	encrypted, err := s.plan.encrypter.Encrypt(ed25519.NewKeyFromSeed(plain.KeySeed[:]), plain.Payload, s.keys)
	return encrypted[:], err
}

// publishAttempts atomically replaces the offer. If Take has removed the previous offer,
// it records those attempts instead.
func (s *sender) publishAttempts(prepared []preparedAttempt) {
	if !s.replaceOffer(prepared) {
		s.collectTakenOffer()
	}
}

// replaceOffer returns false if Take has removed the previous offer.
func (s *sender) replaceOffer(prepared []preparedAttempt) bool {
	if slices.EqualFunc(prepared, s.plan.prepared, func(a, b preparedAttempt) bool { return a.entry == b.entry }) {
		return true
	}
	var next *mailbox.Offer
	if len(prepared) > 0 {
		ciphertexts := make([][]byte, len(prepared))
		for index, added := range prepared {
			ciphertexts[index] = added.ciphertext
		}
		next = mailbox.NewOffer(s.plan.round, s.view.ComputeKeysDigest(), ciphertexts)
	}
	if !s.mailbox.ReplaceOffer(s.plan.offer, next) {
		return false
	}
	s.plan.offer, s.plan.prepared, s.plan.height = next, prepared, s.view.Tip.Height
	return true
}

func (s *sender) withdrawOffer() { s.publishAttempts(nil) }

// collectTakenOffer puts in flight the entries of an offer that Take has removed.
func (s *sender) collectTakenOffer() {
	if s.plan.offer == nil || s.mailbox.HasOffer(s.plan.offer) {
		return
	}
	takenCount := s.plan.offer.GetTakenCount()
	if takenCount == 0 { // The share names other keys than the offer.
		s.rule.CancelRounds(s.plan.round)
	}
	for _, taken := range s.plan.prepared[:takenCount] {
		if p := taken.entry.pack; p != nil {
			s.queue.setEntryState(taken.entry, entryInFlight)
			s.inFlight = append(s.inFlight, attempt{entry: taken.entry, round: s.plan.round, height: s.plan.height})
			s.queue.updateProgress(p, func(p *outbox.Progress) { p.Attempts++ })
			for _, r := range p.requests {
				r.hasAttempts = true
			}
		}
	}
	s.plan.offer, s.plan.prepared = nil, nil
}

// dissolveStalePacks dissolves the packs that must not be sent and can no longer be completed, and reports
// whether there were any. It follows fillMailbox, which offers none of them.
func (s *sender) dissolveStalePacks() (isFound bool) {
	for _, p := range slices.Backward(slices.Clone(s.queue.packs)) {
		if p.inFlightCount == 0 && p.isStale() {
			s.queue.removePack(p)
			isFound = true
		}
	}
	return isFound
}
