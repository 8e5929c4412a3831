package mailbox

import (
	"crypto/subtle"
	"sync/atomic"

	"meridian.example/meridian/internal/crypto/attempt"
)

const (
	// Buffer emptyIndex stands for a missing offer. Of the others, one can be offered and one
	// be read by Take while the writer fills the third.
	emptyIndex, bufferCount = 0, 4
	// takeIncrement is the unit of the number of takes in a slotState.
	takeIncrement = bufferCount * bufferCount
)

// Slot is the part of a Mailbox that both halves modify. It holds no pointers, so it can be in the
// shared memory of two processes. It is consistent at whatever instruction the writer is killed.
type Slot struct {
	closedRound atomic.Uint64
	// state is a slotState. Whoever changes it first owns the offer, so an attempt is either
	// sent or withdrawn, never both.
	state   atomic.Uint64
	buffers [bufferCount]offerBuffer
}

type offerBuffer struct {
	// round is atomic because take reads it before it owns the buffer.
	round       atomic.Uint64
	takenCount  atomic.Int32
	count       int
	keys        attempt.Digest
	ciphertexts Ciphertexts
}

// slotState holds, from its lowest digit in base bufferCount: the index of the latest offer, that of
// the last one taken before it, and the number of takes since it.
type slotState uint64

func newSlotState(offeredIndex, takenIndex int) slotState {
	return slotState(takenIndex*bufferCount + offeredIndex)
}

// getOfferedIndex returns the buffer that the next take gets.
func (s slotState) getOfferedIndex() int {
	if s >= takeIncrement {
		return emptyIndex
	}
	return int(s % bufferCount)
}

// getTakenIndex returns the buffer of the last offer that was taken, which take may still be reading.
func (s slotState) getTakenIndex() int {
	if s >= takeIncrement && s%bufferCount != emptyIndex {
		return int(s % bufferCount)
	}
	return int(s / bufferCount % bufferCount)
}

// getFreeIndex returns a buffer that take does not read before the writer changes the state.
func (s slotState) getFreeIndex() int {
	index := emptyIndex + 1
	for index == s.getOfferedIndex() || index == s.getTakenIndex() {
		index++
	}
	return index
}

func (s *Slot) loadState() slotState { return slotState(s.state.Load()) }

// Prefault makes the buffers resident before a writer starts, so that no offer causes a page fault in Take.
func (s *Slot) Prefault() {
	for index := range s.buffers {
		clear(s.buffers[index].ciphertexts[:])
	}
}

// take implements Mailbox.Take.
func (s *Slot) take(round uint64, keys attempt.Digest, allowance int, output *Ciphertexts) int {
	offer, count := &s.buffers[s.removeOffer(round)], 0
	if offer.round.Load() == round && offer.keys == keys {
		count = min(allowance, offer.count)
	}
	offer.takenCount.Store(int32(count))
	clear(output[:])
	for index := range min(allowance, len(output)) {
		subtle.ConstantTimeCopy(subtle.ConstantTimeLessOrEq(index+1, count), output[index][:], offer.ciphertexts[index][:])
	}
	return count
}

// removeOffer closes round and empties the slot, unless its offer is for a later round.
func (s *Slot) removeOffer(round uint64) (index int) {
	if round <= s.closedRound.Load() {
		return emptyIndex
	}
	defer s.closedRound.Store(round)
	if s.buffers[s.loadState().getOfferedIndex()].round.Load() > round {
		return emptyIndex
	}
	return slotState(s.state.Add(takeIncrement) - takeIncrement).getOfferedIndex()
}
