// Package mailbox is the only handoff between the two halves of a member. The public
// half publishes a View and takes each round's ciphertexts. The private half reads the
// View and replaces its Offer. No method waits for the other half.
package mailbox

import (
	"crypto/subtle"
	"fmt"
	"sync/atomic"

	"meridian.example/meridian/internal/crypto/envelope"
	"meridian.example/meridian/ledger"
)

// Ciphertexts holds the attempts of one member in one round.
type Ciphertexts = [ledger.MaxWriteCount][envelope.CiphertextSize]byte

// Mailbox connects one writer to one send loop. The zero value is empty.
type Mailbox struct {
	view        atomic.Pointer[View]
	closedRound atomic.Uint64
	// Whoever removes an offer from slot owns it, so an attempt is either sent or
	// withdrawn, never both.
	slot atomic.Pointer[Offer]
	// emptyOffer replaces a missing offer in Take, which alone uses it.
	emptyOffer Offer
}

// Offer is the attempts for one round under one configuration.
type Offer struct {
	round             uint64
	configurationHash ledger.Hash
	ciphertexts       *Ciphertexts
	count             int
	takenCount        atomic.Int32
}

var zeroCiphertexts Ciphertexts

// NewOffer copies at most ledger.MaxWriteCount ciphertexts of envelope.CiphertextSize bytes.
func NewOffer(round uint64, configurationHash ledger.Hash, ciphertexts [][]byte) *Offer {
	offer := &Offer{round: round, configurationHash: configurationHash, ciphertexts: new(Ciphertexts), count: len(ciphertexts)}
	for index, ciphertext := range ciphertexts {
		if len(ciphertext) != envelope.CiphertextSize {
			panic(fmt.Sprintf("mailbox: ciphertext %d has %d bytes, expected %d", index, len(ciphertext), envelope.CiphertextSize))
		}
		copy(offer.ciphertexts[index][:], ciphertext)
	}
	offer.takenCount.Store(int32(offer.count))
	return offer
}

// GetConfigurationHash returns the argument of NewOffer.
func (o *Offer) GetConfigurationHash() ledger.Hash { return o.configurationHash }

// GetTakenCount returns, for an offer that Take has removed, an upper bound of the
// number of leading ciphertexts that were sent. It is exact once Take has returned.
func (o *Offer) GetTakenCount() int { return int(o.takenCount.Load()) }

// ReplaceOffer atomically replaces previous by next; either may be nil. It returns
// false, and publishes nothing, if Take has removed previous.
func (m *Mailbox) ReplaceOffer(previous, next *Offer) bool {
	return m.slot.CompareAndSwap(previous, next)
}

// HasOffer reports whether offer is still in the mailbox.
func (m *Mailbox) HasOffer(offer *Offer) bool { return m.slot.Load() == offer }

// IsClosed reports whether Take would ignore an offer for round.
func (m *Mailbox) IsClosed(round uint64) bool { return round <= m.closedRound.Load() }

// GetView returns the latest View, or the zero value before the first.
func (m *Mailbox) GetView() View {
	if view := m.view.Load(); view != nil {
		return *view
	}
	return View{}
}

// PublishView replaces the View. Only the public half calls it.
func (m *Mailbox) PublishView(view View) { m.view.Store(&view) }

// ReopenRounds follows a renumbering of the rounds. Only the caller of Take calls it.
func (m *Mailbox) ReopenRounds() { m.closedRound.Store(0) }

// Take fills output with at most allowance ciphertexts that were offered for exactly this
// round and configuration, followed by zeros, and returns their count. It closes every
// round up to round. Take is wait-free, does not allocate, and reads and writes the same
// number of bytes for every count. Calls must not overlap.
func (m *Mailbox) Take(round uint64, configurationHash ledger.Hash, allowance int, output *Ciphertexts) int {
	offer, count := m.removeOffer(round), 0
	if offer.round == round && offer.configurationHash == configurationHash {
		count = min(allowance, offer.count)
	}
	offer.takenCount.Store(int32(count))
	clear(output[:])
	for index := range output {
		subtle.ConstantTimeCopy(subtle.ConstantTimeLessOrEq(index+1, count), output[index][:], offer.ciphertexts[index][:])
	}
	return count
}

// removeOffer closes round and empties the slot, unless its offer is for a later round.
func (m *Mailbox) removeOffer(round uint64) *Offer {
	m.emptyOffer.ciphertexts = &zeroCiphertexts
	if m.IsClosed(round) {
		return &m.emptyOffer
	}
	defer m.closedRound.Store(round)
	if current := m.slot.Load(); current != nil && current.round > round {
		return &m.emptyOffer
	}
	if removed := m.slot.Swap(nil); removed != nil {
		return removed
	}
	return &m.emptyOffer
}
