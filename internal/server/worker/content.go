package worker

import (
	"bytes"
	"slices"
	"time"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/delivery"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/ledger"
)

// earlyContent is the content of a candidate whose block has not been certified. Sending it
// ahead is optional: a member that lacks it at the release gets its stripe then.
type earlyContent struct {
	*protocol.EncryptedEntries
	content *sharedContent
	// keys is nil until the candidate is decided and decrypted.
	keys *protocol.EntryKeys
	// paddingDigest is set by isDecryptedTo.
	paddingDigest delivery.PaddingDigest
	isSent        bool
}

// HandleEncryptedEntries queues the entries of a candidate for the members.
func (w *Worker) HandleEncryptedEntries(encrypted *protocol.EncryptedEntries) {
	if w.identity == nil {
		return
	}
	f, configuration := &w.fanout, w.identity.Configuration
	if encrypted.Round <= f.contentRound || encrypted.Round > configuration.RoundAt(w.options.Clock.Now()) ||
		len(encrypted.Entries) > configuration.Parameters.RoundCapacity*attempt.EncryptedPayloadSize {
		return
	}
	f.contentRound = encrypted.Round
	w.options.Recorder.RecordStage(telemetry.StageSupply, configuration, encrypted.Round)
	content := newSharedContent(configuration.Parameters, encrypted.Round, encrypted.Entries)
	content.IsEncrypted = true
	f.contents = appendBounded(f.contents, &earlyContent{EncryptedEntries: encrypted, content: content})
	w.releaseFrames(w.options.Clock.Now())
}

// HandleEntryKeys holds the keys of a candidate until its block is certified.
func (w *Worker) HandleEntryKeys(keys *protocol.EntryKeys) {
	for _, early := range w.fanout.contents {
		if early.Round == keys.Round && len(keys.Keys) <= len(early.Entries) {
			early.keys = keys
		}
	}
}

// CompleteBlock returns the unverified block of summary, or nil if the worker lacks the entries or keys of its round.
func (w *Worker) CompleteBlock(summary *ledger.Summary) *ledger.Block {
	for _, early := range w.fanout.contents {
		if early.Round == summary.Header.Round && early.keys != nil {
			if entries, _, err := delivery.DecryptEntries(early.Entries, early.keys.Keys); err == nil {
				return &ledger.Block{Header: summary.Header, Certificate: summary.Certificate, Entries: entries}
			}
		}
	}
	return nil
}

// sendEarlyContents queues the stripes of the candidates whose release instant has passed.
func (w *Worker) sendEarlyContents(now time.Time) {
	for _, early := range w.fanout.contents {
		if !early.isSent && !now.Before(w.getReleaseTime(early.Round)) {
			early.isSent = true
			w.visitRecipients(w.findFirstRecipientRound(early.Round), func(session *Session) { session.queueStripe(early.content, classRegular) })
		}
	}
}

// takeContent removes the contents up to block's round. It returns the one whose keys
// yield the whole block, if there is one.
func (f *fanout) takeContent(block *ledger.Block) (found *earlyContent) {
	f.contentRound = max(f.contentRound, block.Header.Round)
	f.contents = slices.DeleteFunc(f.contents, func(early *earlyContent) bool {
		switch {
		case early.Round > block.Header.Round:
			return false
		case early.isDecryptedTo(block):
			found = early
		default:
			f.stripes.dropContent(early.content)
		}
		return true
	})
	return found
}

func (c *earlyContent) isDecryptedTo(block *ledger.Block) bool {
	if c.Round != block.Header.Round || block.Change != nil || c.keys == nil {
		return false
	}
	entries, paddingDigest, err := delivery.DecryptEntries(c.Entries, c.keys.Keys)
	c.paddingDigest = paddingDigest
	return err == nil && slices.EqualFunc(entries, block.Entries, func(a, b ledger.Entry) bool { return a.PublicKey == b.PublicKey && bytes.Equal(a.Payload, b.Payload) })
}
