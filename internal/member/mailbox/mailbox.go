// Package mailbox is the only handoff between the two halves of a member. The public
// half publishes a View and takes each round's ciphertexts. The private half reads the
// View and replaces its Offer. No method waits for the other half.
package mailbox

import (
	"cmp"
	"fmt"
	"sync/atomic"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/ledger"
)

// Ciphertexts holds the attempts of one member in one round.
type Ciphertexts = [ledger.MaxWriteCount]attempt.Attempt

// Mailbox connects one writer to one send loop. The zero value is empty. Calls of ReplaceOffer,
// HasOffer, DiscardOffer and Offer.GetTakenCount must not overlap.
type Mailbox struct {
	// SharedSlot, if set before the first call, connects the Mailbox to that of another process.
	SharedSlot *Slot
	localSlot  Slot
	view       atomic.Pointer[View]
	// offers[i] is the latest offer that this Mailbox has copied to buffer i.
	offers [bufferCount]*Offer
}

// Offer is the attempts for one round under one configuration and set of session keys.
type Offer struct {
	round       uint64
	keys        attempt.Digest
	ciphertexts *Ciphertexts
	count       int
	// takenCount points into the slot while a buffer holds the offer.
	takenCount *atomic.Int32
}

func (m *Mailbox) getSlot() *Slot { return cmp.Or(m.SharedSlot, &m.localSlot) }

// NewOffer copies at most ledger.MaxWriteCount ciphertexts of attempt.Size bytes.
func NewOffer(round uint64, keys attempt.Digest, ciphertexts [][]byte) *Offer {
	offer := &Offer{round: round, keys: keys, ciphertexts: new(Ciphertexts), count: len(ciphertexts)}
	for index, ciphertext := range ciphertexts {
		if len(ciphertext) != attempt.Size {
			panic(fmt.Sprintf("mailbox: ciphertext %d has %d bytes, expected %d", index, len(ciphertext), attempt.Size))
		}
		copy(offer.ciphertexts[index][:], ciphertext)
	}
	offer.detachTakenCount(int32(offer.count))
	return offer
}

func (o *Offer) detachTakenCount(count int32) {
	o.takenCount = new(atomic.Int32)
	o.takenCount.Store(count)
}

// GetKeys returns the argument of NewOffer.
func (o *Offer) GetKeys() attempt.Digest { return o.keys }

// GetTakenCount returns, for an offer that Take has removed, an upper bound of the
// number of leading ciphertexts that were sent. It is exact once Take has returned.
func (o *Offer) GetTakenCount() int { return int(o.takenCount.Load()) }

// ReplaceOffer atomically replaces previous by next; either may be nil. It returns
// false, and publishes nothing, if Take has removed previous.
func (m *Mailbox) ReplaceOffer(previous, next *Offer) bool {
	slot, index := m.getSlot(), emptyIndex
	if next != nil {
		index = slot.loadState().getFreeIndex()
		m.fillBuffer(index, next)
	}
	// The loop repeats only after a Take, which leaves the buffer free.
	for state := slot.loadState(); m.offers[state.getOfferedIndex()] == previous; state = slot.loadState() {
		if slot.state.CompareAndSwap(uint64(state), uint64(newSlotState(index, state.getTakenIndex()))) {
			return true
		}
	}
	return false
}

func (m *Mailbox) fillBuffer(index int, offer *Offer) {
	buffer := &m.getSlot().buffers[index]
	if replaced := m.offers[index]; replaced != nil && replaced.takenCount == &buffer.takenCount {
		replaced.detachTakenCount(buffer.takenCount.Load())
	}
	buffer.round.Store(offer.round)
	buffer.takenCount.Store(int32(offer.count))
	buffer.count, buffer.keys, buffer.ciphertexts = offer.count, offer.keys, *offer.ciphertexts
	m.offers[index], offer.takenCount = offer, &buffer.takenCount
}

// DiscardOffer withdraws the offer that the writer of another process has left.
func (m *Mailbox) DiscardOffer() {
	slot := m.getSlot()
	for state := slot.loadState(); !slot.state.CompareAndSwap(uint64(state), uint64(newSlotState(emptyIndex, state.getTakenIndex()))); {
		state = slot.loadState()
	}
}

// HasOffer reports whether offer is still in the mailbox.
func (m *Mailbox) HasOffer(offer *Offer) bool {
	return m.offers[m.getSlot().loadState().getOfferedIndex()] == offer
}

// IsClosed reports whether Take would ignore an offer for round.
func (m *Mailbox) IsClosed(round uint64) bool { return round <= m.getSlot().closedRound.Load() }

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
func (m *Mailbox) ReopenRounds() { m.getSlot().closedRound.Store(0) }

// Take fills output with at most allowance ciphertexts that were offered for exactly this
// round and these keys, followed by zeros, and returns their count. It closes every
// round up to round. Take is wait-free, does not allocate, and reads and writes the same
// number of bytes for every count. Calls must not overlap.
func (m *Mailbox) Take(round uint64, keys attempt.Digest, allowance int, output *Ciphertexts) int {
	return m.getSlot().take(round, keys, allowance, output)
}
