package outbox

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/member/private/branch"
	"meridian.example/meridian/internal/storage/framing"
	"meridian.example/meridian/ledger"
)

// FormatVersion is the version of the log. The history still has version 2. Version 3 added
// content.Attributes, and version 4 content.Lineage.
const FormatVersion = 4

// content is the payload of a frame. Exactly one field is set, except that a commit has
// Attributes and Lineage too. The log is a header and a series of transactions, each ended by a commit.
// The history holds only requests. In both, the submissions of a request follow it.
type content struct {
	Header       *storedHeader       `cbor:"1,keyasint,omitempty"`
	Request      *Request            `cbor:"2,keyasint,omitempty"`
	Update       *storedUpdate       `cbor:"3,keyasint,omitempty"`
	Commit       *storedCommit       `cbor:"4,keyasint,omitempty"`
	Submission   *StoredSubmission   `cbor:"5,keyasint,omitempty"`
	Cancellation *storedCancellation `cbor:"6,keyasint,omitempty"`
	// Removal is the number of a request that the following requests replace.
	Removal    uint64            `cbor:"7,keyasint,omitempty"`
	Attributes *storedAttributes `cbor:"8,keyasint,omitempty"`
	Lineage    *storedLineage    `cbor:"9,keyasint,omitempty"`
	// SubmittedAt accompanies Submission, in a frame of timedSubmissionFormat.
	SubmittedAt int64 `cbor:"10,keyasint,omitempty"`
	// Inclusion accompanies Submission, in a frame of provedSubmissionFormat.
	Inclusion *Inclusion `cbor:"11,keyasint,omitempty"`
}

// storedLineage relates a commit to the chain (rollback.go) and to the acknowledged changes.
type storedLineage struct {
	_           struct{} `cbor:",toarray"`
	Position    branch.Position
	ChangeCount uint64
}

type storedAttributes struct {
	_ struct{} `cbor:",toarray"`
	// IsUpgraded means that the outbox was created with format version 1 or 2.
	IsUpgraded   bool
	PausedHeight uint64
}

func (o *Outbox) newCommit(syncedSize int64, cursor Cursor) content {
	return content{
		Commit:     &storedCommit{SyncedSize: syncedSize, Counters: o.counters, Cursor: cursor},
		Attributes: &storedAttributes{IsUpgraded: o.isUpgraded, PausedHeight: cursor.PausedHeight},
		Lineage:    &storedLineage{Position: o.GetPosition(), ChangeCount: o.counters.ChangeCount},
	}
}

type storedHeader struct {
	_        struct{} `cbor:",toarray"`
	LedgerID [32]byte
	// HistorySize is the length of the history's durable, immutable prefix.
	HistorySize int64
	// SnapshotSize is the length of the log that was durable before it got its name.
	SnapshotSize [8]byte
}

// storedUpdate replaces the progress of a request.
type storedUpdate struct {
	_        struct{} `cbor:",toarray"`
	Number   uint64
	Progress Progress
	// entryID names the request in format version 1.
	entryID ledger.Hash
}

type storedCancellation struct {
	_      struct{} `cbor:",toarray"`
	Number uint64
	Index  uint16
}

type storedCommit struct {
	_ struct{} `cbor:",toarray"`
	// SyncedSize is the length of the log that was durable when this was written.
	// It tells damage from a torn tail.
	SyncedSize int64
	Counters   counters
	Cursor     Cursor
}

// counters holds the latest Request.Number and StoredSubmission.Sequence.
type counters struct {
	_                struct{} `cbor:",toarray"`
	Number, Sequence uint64
	// ChangeCount counts the transactions that added, removed or cancelled something.
	ChangeCount uint64 `cbor:"-"`
}

// assignNumbers fills the fields of new requests that the outbox owns.
func (c *counters) assignNumbers(requests ...*Request) {
	var unnumbered []*StoredSubmission
	for _, added := range requests {
		c.Number++
		added.Number, added.Order, added.SubmissionCount = c.Number, cmp.Or(added.Order, c.Number), len(added.Submissions)
		if added.Progress.Locations == nil {
			added.Progress.Locations = make([]Location, len(added.Entries))
		}
		for index := range added.Submissions {
			submission := &added.Submissions[index]
			submission.Index = uint16(index)
			if submission.Sequence == 0 {
				unnumbered = append(unnumbered, submission)
			}
		}
	}
	slices.SortStableFunc(unnumbered, func(a, b *StoredSubmission) int { return cmp.Compare(a.Position, b.Position) })
	for _, submission := range unnumbered {
		c.Sequence++
		submission.Sequence = c.Sequence
	}
}

// decodeCanonical accepts only the canonical encoding of the value that target points to.
func decodeCanonical(data []byte, target any) error {
	if err := codec.Unmarshal(data, target); err != nil {
		return fmt.Errorf("%w: %w", framing.ErrCorrupt, err)
	}
	if !bytes.Equal(codec.Marshal(target), data) {
		return fmt.Errorf("%w: an outbox frame is not canonical", framing.ErrCorrupt)
	}
	return nil
}

func decodeContent(data []byte) (*content, error) {
	decoded := new(content)
	if err := decodeCanonical(data, decoded); err != nil {
		return nil, err
	}
	if decoded.Submission != nil {
		decoded.Submission.SubmittedAt, decoded.Submission.Inclusion = decoded.SubmittedAt, decoded.Inclusion
	}
	return decoded, decoded.validate()
}

func (c *content) validate() error {
	isValid := false
	switch *c {
	case content{}:
	case content{Header: c.Header}:
		isValid = c.Header.HistorySize >= 0
	case content{Request: c.Request}:
		r := c.Request
		isValid = len(r.Entries) <= MaxEntryCount && len(r.Progress.Locations) == len(r.Entries) &&
			len(r.Cancelled) <= r.SubmissionCount && r.SubmissionCount <= MaxSubmissionCount && slices.IsSorted(r.Cancelled)
	case content{Submission: c.Submission, SubmittedAt: c.SubmittedAt, Inclusion: c.Inclusion}:
		isValid = c.Submission != nil
	case content{Update: c.Update}, content{Commit: c.Commit, Attributes: c.Attributes, Lineage: c.Lineage},
		content{Cancellation: c.Cancellation}, content{Removal: c.Removal}:
		isValid = true
	}
	if !isValid {
		return fmt.Errorf("%w: malformed outbox frame", framing.ErrCorrupt)
	}
	return nil
}

// listKeys returns the hashes by which r.Submissions[index] is found: its IDs, its
// idempotency key and, for the first, the IDs of the entries whose seeds are known. Their
// labels differ, so they share one key space.
func (r *Request) listKeys(index int) []ledger.Hash {
	submission := &r.Submissions[index]
	keys := append(r.listAliases(submission), submission.ID)
	if submission.RecordID != submission.ID {
		keys = append(keys, submission.RecordID)
	}
	if submission.IdempotencyKey != (ledger.Hash{}) {
		keys = append(keys, submission.IdempotencyKey)
	}
	if index > 0 {
		return keys
	}
	for _, entry := range r.Entries {
		if entry.KeySeed != [32]byte{} && entry.ID != submission.RecordID {
			keys = append(keys, entry.ID)
		}
	}
	return keys
}
