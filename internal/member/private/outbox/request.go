package outbox

import (
	"crypto/ed25519"
	"errors"
	"fmt"

	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/ledger"
)

// MaxDraftCount is the largest number of entries in one request.
const MaxDraftCount = 80

var (
	// ErrInvalidRequest reports a request outside the limits. Do not retry it.
	ErrInvalidRequest = errors.New("invalid request")
	// ErrConflict reports an idempotency key or entry that belongs to a different
	// request (HTTP 409). Do not retry it.
	ErrConflict = errors.New("request conflicts with an earlier request")
	// ErrFull reports that MaxQueuedEntries is reached (HTTP 429). Retry later.
	ErrFull = errors.New("outbox is full")
	// ErrNotFound reports an entry that was not submitted to this outbox (HTTP 404).
	ErrNotFound = errors.New("entry is not in this member's outbox")
	// ErrClosed reports a call after Close.
	ErrClosed = errors.New("outbox is closed")
	// ErrDamaged reports that every copy of acknowledged data is unreadable.
	ErrDamaged = errors.New("outbox is damaged beyond repair; restore its directory from a backup of any age, or move it away")
)

// Draft is one entry before encryption.
type Draft struct {
	// KeySeed is the seed of the entry's one-time Ed25519 key.
	KeySeed [32]byte
	Payload []byte
}

// Request is a list of entries that may be sent in parallel. The next request
// with the same OrderingKey, which may be empty, waits for all of them.
type Request struct {
	IdempotencyKey, OrderingKey string
	// Fingerprint is a hash of the caller's input. A known IdempotencyKey is a
	// repetition if the Fingerprint is equal, and a conflict otherwise.
	Fingerprint ledger.Hash
	Drafts      []Draft
}

// Validate returns ErrInvalidRequest if a count or size is out of range.
func (r *Request) Validate() error {
	if count := len(r.Drafts); count < 1 || count > MaxDraftCount {
		return fmt.Errorf("%w: it has %d entries, expected 1 to %d", ErrInvalidRequest, count, MaxDraftCount)
	}
	for _, draft := range r.Drafts {
		if size := len(draft.Payload); size < 1 || size > ledger.MaxPayloadSize {
			return fmt.Errorf("%w: payload size is %d bytes, expected 1 to %d", ErrInvalidRequest, size, ledger.MaxPayloadSize)
		}
	}
	return nil
}

// toStored derives the entry IDs, and replaces both keys by their hashes.
func (r *Request) toStored() *storedRequest {
	stored := &storedRequest{
		OrderingKey: ledger.ComputeHash("ordering-key", []byte(r.OrderingKey)),
		Fingerprint: r.Fingerprint,
	}
	if r.IdempotencyKey != "" {
		stored.IdempotencyKey = ledger.ComputeHash("idempotency-key", []byte(r.IdempotencyKey))
	}
	for _, draft := range r.Drafts {
		entry := ledger.Entry{PublicKey: ledger.GetPublicKey(ed25519.NewKeyFromSeed(draft.KeySeed[:])), Payload: draft.Payload}
		stored.Entries = append(stored.Entries, storedEntry{ID: entry.ID(), KeySeed: draft.KeySeed, Payload: draft.Payload})
	}
	stored.Progress.Locations = make([]storedLocation, len(r.Drafts))
	return stored
}

// Record is a snapshot of a request's progress.
type Record struct {
	EntryIDs []ledger.Hash
	// Locations[i] is zero until entry i is seen in the chain.
	Locations            []store.Location
	Attempts, Collisions int
}

// Pending lists the entries of a durable request that have no location.
type Pending struct {
	// OrderingKey is the hash of the request's ordering key.
	OrderingKey ledger.Hash
	EntryIDs    []ledger.Hash
}
