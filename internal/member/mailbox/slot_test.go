package mailbox

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/testutil"
)

func buildCiphertext(number uint64) []byte {
	return bytes.Repeat(binary.BigEndian.AppendUint64(nil, number), attempt.Size/8+1)[:attempt.Size]
}

func buildOffer(round, number uint64) *Offer {
	return NewOffer(round, attempt.Digest{}, [][]byte{buildCiphertext(number)})
}

func TestOfferIsEitherSentOrWithdrawn(t *testing.T) {
	const takenCount = 1000
	slot := new(Slot)
	writer, sender := &Mailbox{SharedSlot: slot}, &Mailbox{SharedSlot: slot}
	var (
		taken, sent []uint64
		isDone      atomic.Bool
		sendLoop    sync.WaitGroup
	)
	sendLoop.Go(func() {
		for output := new(Ciphertexts); !isDone.Load(); runtime.Gosched() {
			if sender.ReopenRounds(); sender.Take(1, attempt.Digest{}, 1, output) == 0 {
				continue
			}
			if sent = append(sent, binary.BigEndian.Uint64(output[0][:])); !bytes.Equal(output[0][:], buildCiphertext(sent[len(sent)-1])) {
				t.Errorf("ciphertext %d is torn", sent[len(sent)-1])
			}
		}
	})
	var previous *Offer
	for number := uint64(1); len(taken) < takenCount; number++ {
		next := buildOffer(1, number)
		if number%3 == 0 {
			next = nil
			runtime.Gosched()
		}
		if !writer.ReplaceOffer(previous, next) {
			taken, next = append(taken, number-1), nil
		}
		previous = next
	}
	isDone.Store(true)
	sendLoop.Wait()
	testutil.RequireEqual(t, "the sent offers are those that the writer could not replace", slices.Equal(sent, taken), true)
}

func TestNewWriterPreservesTheBufferOfAStalledTake(t *testing.T) {
	slot := new(Slot)
	(&Mailbox{SharedSlot: slot}).ReplaceOffer(nil, buildOffer(1, 1))
	stalled := &slot.buffers[slot.removeOffer(1)]
	for range 2 {
		writer := &Mailbox{SharedSlot: slot}
		writer.DiscardOffer()
		testutil.RequireEqual(t, "offered buffer", slot.loadState().getOfferedIndex(), emptyIndex)
		var previous *Offer
		for range bufferCount {
			next := buildOffer(2, 2)
			testutil.RequireEqual(t, "ReplaceOffer", writer.ReplaceOffer(previous, next), true)
			previous = next
		}
	}
	testutil.RequireEqual(t, "the ciphertext is intact", bytes.Equal(stalled.ciphertexts[0][:], buildCiphertext(1)), true)
}
