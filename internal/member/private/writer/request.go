package writer

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"io"

	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/ledger"
)

// Request is a list of entries that is submitted as a unit.
type Request = outbox.Request

// Draft is one entry of a Request.
type Draft = outbox.Draft

// The errors of Submit and GetStatus; package outbox describes them.
var (
	ErrInvalidRequest = outbox.ErrInvalidRequest
	ErrConflict       = outbox.ErrConflict
	ErrFull           = outbox.ErrFull
	ErrNotFound       = outbox.ErrNotFound
	ErrClosed         = outbox.ErrClosed
)

// State is the stage that a request has reached.
type State string

// The states of a request, in order.
const (
	StateQueued    State = "queued"    // durable in the outbox, not yet sent
	StateSubmitted State = "submitted" // sent at least once
	StateSaved     State = "saved"     // every entry is in the member's verified ledger
)

// Status describes one request.
type Status struct {
	// ID is the ID of the request's first entry.
	ID       ledger.Hash
	EntryIDs []ledger.Hash
	State    State
	// Attempts and Collisions are sums over the entries. A power loss can lower them.
	Attempts, Collisions int
	// Location is that of the first entry. It is zero unless State is StateSaved.
	Location store.Location
}

// NewEntryRequest returns the request for one raw payload.
func (w *Writer) NewEntryRequest(payload []byte, idempotencyKey, orderingKey string) (Request, error) {
	fingerprint := ledger.ComputeHash("entry-request", payload)
	seed, err := w.DeriveSeed(fingerprint, idempotencyKey)
	if err != nil {
		return Request{}, err
	}
	created := Request{
		IdempotencyKey: idempotencyKey, OrderingKey: orderingKey, Fingerprint: fingerprint,
		Drafts: []Draft{{KeySeed: seed, Payload: payload}},
	}
	return created, created.Validate()
}

// DeriveSeed returns the seed of a one-time key. It depends only on the member's
// secret, the ledger and the arguments, so a repeated request keeps its ID after
// the loss of the outbox. With an empty idempotencyKey it is random.
func (w *Writer) DeriveSeed(fingerprint ledger.Hash, idempotencyKey string) ([32]byte, error) {
	var nonce []byte
	if idempotencyKey == "" {
		nonce = make([]byte, 32)
		if _, err := io.ReadFull(w.random, nonce); err != nil {
			return [32]byte{}, fmt.Errorf("read random nonce: %w", err)
		}
	}
	input := ledger.ComputeHash("one-time-key", w.ledgerID[:], fingerprint[:], []byte(idempotencyKey), nonce)
	mac := hmac.New(sha256.New, w.secret[:])
	mac.Write(input[:])
	return [32]byte(mac.Sum(nil)), nil
}

// GetStatus returns the status of the request that contains the entry id, or
// ErrNotFound. It never waits for an fsync.
func (w *Writer) GetStatus(id ledger.Hash) (Status, error) {
	// The previous process may have reported a request saved without logging that,
	// so pending requests are looked up first. The next Advance reports a failure.
	w.mutex.Lock()
	if len(w.unchecked) > 0 {
		_ = w.updateState()
	}
	w.mutex.Unlock()

	record, err := w.outbox.FindRecord(id)
	if err != nil {
		return Status{}, err
	}
	return w.buildStatus(record), nil
}

// buildStatus compares the recorded locations with the store, which is behind
// them between a summary and its block, and after it has lost blocks.
func (w *Writer) buildStatus(record outbox.Record) Status {
	status := Status{
		ID: record.EntryIDs[0], EntryIDs: record.EntryIDs, State: StateQueued,
		Attempts: record.Attempts, Collisions: record.Collisions,
	}
	storeHeight := w.store.Tip().Height
	certifiedCount, storedCount := 0, 0
	for _, location := range record.Locations {
		if location.Height > 0 {
			certifiedCount++
			if location.Height <= storeHeight {
				storedCount++
			}
		}
	}
	switch {
	case storedCount == len(record.EntryIDs):
		status.State, status.Location = StateSaved, record.Locations[0]
	case certifiedCount > 0 || record.Attempts > 0:
		status.State = StateSubmitted
	}
	return status
}

// GetQueuedCount returns the number of entries that have not reached the store.
func (w *Writer) GetQueuedCount() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.removeStoredHeights()
	return w.outbox.GetPendingCount() + len(w.unstoredHeights)
}

// GetOneTimeKey returns the private key of the entry id, or ErrNotFound.
func (w *Writer) GetOneTimeKey(id ledger.Hash) (ed25519.PrivateKey, error) {
	draft, err := w.outbox.ReadDraft(id)
	if err != nil {
		return nil, err
	}
	return ed25519.NewKeyFromSeed(draft.KeySeed[:]), nil
}
