package outbox

import (
	"bytes"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/storage/record"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/ledger"
)

// FormatVersion is the version of the log and history files.
const FormatVersion = 1

// item is the payload of a frame. Exactly one field is set. The log is a header
// and a series of transactions: requests and updates, ended by a commit. The
// history holds only requests, without payloads.
type item struct {
	Header  *storedHeader  `cbor:"1,keyasint,omitempty"`
	Request *storedRequest `cbor:"2,keyasint,omitempty"`
	Update  *storedUpdate  `cbor:"3,keyasint,omitempty"`
	Commit  *storedCommit  `cbor:"4,keyasint,omitempty"`
}

type storedHeader struct {
	_        struct{} `cbor:",toarray"`
	LedgerID [32]byte
	// HistorySize is the length of the history's durable, immutable prefix.
	HistorySize int64
	// SnapshotSize is the length of the log that was durable before it got its name.
	SnapshotSize [8]byte
}

type storedRequest struct {
	_              struct{} `cbor:",toarray"`
	IdempotencyKey [32]byte // zero if absent
	OrderingKey    [32]byte
	Fingerprint    [32]byte
	Entries        []storedEntry
	Progress       progress
}

type storedEntry struct {
	_       struct{} `cbor:",toarray"`
	ID      [32]byte
	KeySeed [32]byte
	Payload []byte
}

type progress struct {
	_                    struct{} `cbor:",toarray"`
	Attempts, Collisions uint32
	Locations            []storedLocation // one per entry
}

type storedLocation struct {
	_             struct{} `cbor:",toarray"`
	Height, Round uint64
	Index         uint32
}

// storedUpdate replaces the progress of the request that has the entry ID.
type storedUpdate struct {
	_        struct{} `cbor:",toarray"`
	ID       [32]byte
	Progress progress
}

type storedCommit struct {
	_ struct{} `cbor:",toarray"`
	// SyncedSize is the length of the log that was durable when this was written.
	// It tells damage from a torn tail.
	SyncedSize int64
	Cursor     Cursor
}

// decodeItem accepts only the canonical encoding of a well-formed item.
func decodeItem(data []byte) (*item, error) {
	decoded := new(item)
	if err := codec.Unmarshal(data, decoded); err != nil {
		return nil, fmt.Errorf("%w: %w", record.ErrCorrupt, err)
	}
	if !decoded.isWellFormed() || !bytes.Equal(codec.Marshal(decoded), data) {
		return nil, fmt.Errorf("%w: malformed outbox item", record.ErrCorrupt)
	}
	return decoded, nil
}

func (i *item) isWellFormed() bool {
	switch *i {
	case item{}:
		return false
	case item{Header: i.Header}:
		return i.Header.HistorySize >= 0
	case item{Request: i.Request}:
		count := len(i.Request.Entries)
		return count >= 1 && count <= MaxDraftCount && len(i.Request.Progress.Locations) == count
	case item{Update: i.Update}, item{Commit: i.Commit}:
		return true
	}
	return false
}

func (r *storedRequest) listEntryIDs() []ledger.Hash {
	ids := make([]ledger.Hash, len(r.Entries))
	for index, entry := range r.Entries {
		ids[index] = entry.ID
	}
	return ids
}

// listKeys returns the hashes that identify the request: its entry IDs, then its
// idempotency key if it has one. Their labels differ, so they share one key space.
func (r *storedRequest) listKeys() []ledger.Hash {
	if r.IdempotencyKey == [32]byte{} {
		return r.listEntryIDs()
	}
	return append(r.listEntryIDs(), r.IdempotencyKey)
}

func (r *storedRequest) removePayloads() {
	for index := range r.Entries {
		r.Entries[index].Payload = nil
	}
}

func (p *progress) clone() progress {
	return progress{Attempts: p.Attempts, Collisions: p.Collisions, Locations: slices.Clone(p.Locations)}
}

func (p *progress) countPending() int {
	count := 0
	for _, location := range p.Locations {
		if location.Height == 0 {
			count++
		}
	}
	return count
}

// toRecord copies the progress and the entry IDs at the start of keys.
func (p *progress) toRecord(keys []ledger.Hash) Record {
	result := Record{Attempts: int(p.Attempts), Collisions: int(p.Collisions)}
	for index, location := range p.Locations {
		result.EntryIDs = append(result.EntryIDs, keys[index])
		result.Locations = append(result.Locations, store.Location{Height: location.Height, Round: location.Round, Index: int(location.Index)})
	}
	return result
}
