package worker

import (
	"bytes"
	"slices"
	"time"

	"meridian.example/meridian/internal/crypto/envelope"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// earlyBatch is a batch whose block has not been released. Sending it is optional: a
// member that lacks it at the release gets a payload frame instead. Work that grows
// with its entries precedes the release instants, where it would show their count.
type earlyBatch struct {
	*protocol.Batch
	body []byte
	keys *protocol.BatchKeys
	// block is nil until keys are known to yield a whole queued block.
	block       *ledger.Block
	releaseTime time.Time
	// isScheduled is true if the pacer has sent or holds the batch for every member.
	isScheduled bool
}

// HandleBatch queues the encrypted entries of a candidate for the members.
func (w *Worker) HandleBatch(batch *protocol.Batch) {
	if w.identity == nil {
		return
	}
	f, configuration, now := &w.fanout, w.identity.Configuration, w.options.Clock.Now()
	if batch.Round <= f.batchRound || batch.Round > configuration.RoundAt(now) || len(batch.Entries) > configuration.Parameters.RoundCapacity*envelope.EncryptedEntrySize {
		return
	}
	f.batchRound = batch.Round
	f.batches = append(f.batches[max(0, len(f.batches)-maxQueuedBlockCount):], &earlyBatch{
		Batch:       batch,
		body:        protocol.PadBody(batch.Entries, protocol.GetPayloadBodySize(configuration.Parameters.RoundCapacity)),
		releaseTime: computeReleaseTime(configuration, batch.Round, now),
	})
}

// HandleBatchKeys holds the keys of a batch until its block is released.
func (w *Worker) HandleBatchKeys(keys *protocol.BatchKeys) {
	for _, batch := range w.fanout.batches {
		if batch.Round == keys.Round && batch.block == nil && len(keys.Keys) <= len(batch.Entries) {
			batch.keys = keys
		}
	}
	w.fanout.matchBatches()
}

// matchBatches sets the block of each batch whose keys yield a queued one.
func (f *fanout) matchBatches() {
	for _, batch := range f.batches {
		for _, queued := range f.queue {
			if batch.block == nil && batch.isDecryptedTo(queued.block) {
				batch.block = queued.block
			}
		}
	}
}

// scheduleBatch starts to send the latest batch if it is due and nothing else is.
func (w *Worker) scheduleBatch(now time.Time) {
	f := &w.fanout
	if len(f.batches) == 0 || w.HasQueuedBlocks() {
		return
	}
	batch := f.batches[len(f.batches)-1]
	if batch.isScheduled || now.Before(batch.releaseTime) {
		return
	}
	shared := []node.Frame{{Kind: protocol.KindBatch, Body: batch.body}}
	var frames []memberFrames
	w.visitRecipients(batch.Round, func(session *Session) {
		if session.header.NeedsPayload && session.batch != batch {
			frames = append(frames, memberFrames{session: session, shared: shared, batch: batch})
		}
	})
	w.startPacer(frames)
	batch.isScheduled = true
}

// takeBatch removes the batches up to block's round. It returns the one whose keys
// yield the whole block, if there is one.
func (f *fanout) takeBatch(block *ledger.Block) (found *earlyBatch) {
	f.batchRound = max(f.batchRound, block.Header.Round)
	f.batches = slices.DeleteFunc(f.batches, func(batch *earlyBatch) bool {
		if batch.block == block {
			found = batch
		}
		return batch.Round <= block.Header.Round
	})
	return found
}

func (b *earlyBatch) isDecryptedTo(block *ledger.Block) bool {
	// An empty batch needs its keys message too, or the frames would show that it is empty.
	if b.Round != block.Header.Round || block.Change != nil || b.keys == nil {
		return false
	}
	entries, err := protocol.DecryptBatch(b.Entries, b.keys.Keys)
	return err == nil && slices.EqualFunc(entries, block.Entries, func(a, b ledger.Entry) bool { return a.PublicKey == b.PublicKey && bytes.Equal(a.Payload, b.Payload) })
}
