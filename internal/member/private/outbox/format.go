package outbox

import (
	"bytes"
	"fmt"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/member/private/branch"
	"meridian.example/meridian/internal/member/private/release"
	"meridian.example/meridian/internal/storage/framing"
)

// FormatVersion is the version of every frame that this release writes. legacy.go and version1.go read
// the earlier ones: logs had the versions 1 to 4, and single frames 5 and 6.
const FormatVersion = 7

// content is the payload of a frame. Exactly one field is set, except that a commit has Attributes,
// Lineage, Recovery and Release too. The log is a header and a series of transactions, each ended by a commit.
// The history holds only requests.
type content struct {
	Header *storedHeader `cbor:"1,keyasint,omitempty"`
	// Request and Cancellation hold the clients' input. A later Request
	// with the same number replaces the earlier one.
	Request      *Request            `cbor:"12,keyasint,omitempty"`
	Cancellation *storedCancellation `cbor:"13,keyasint,omitempty"`
	Update       *storedUpdate       `cbor:"14,keyasint,omitempty"`
	// The Run frames of a transaction are the Cursor.Runs of its commit.
	Run        *Run              `cbor:"15,keyasint,omitempty"`
	Commit     *storedCommit     `cbor:"4,keyasint,omitempty"`
	Attributes *storedAttributes `cbor:"8,keyasint,omitempty"`
	Lineage    *storedLineage    `cbor:"9,keyasint,omitempty"`
	Recovery   *storedRecovery   `cbor:"16,keyasint,omitempty"`
	Release    *release.State    `cbor:"20,keyasint,omitempty"`
	legacyContent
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

// storedRecovery holds the fields of Cursor with these names.
type storedRecovery struct {
	_                         struct{} `cbor:",toarray"`
	RecoveryHeight, RunHeight uint64
}

func (o *Outbox) newCommit(syncedSize int64, cursor Cursor) content {
	return content{
		Commit:     &storedCommit{SyncedSize: syncedSize, Counters: o.counters, Cursor: cursor},
		Attributes: &storedAttributes{IsUpgraded: o.isUpgraded, PausedHeight: cursor.PausedHeight},
		Lineage:    &storedLineage{Position: o.GetPosition(), ChangeCount: o.counters.ChangeCount},
		Recovery:   &storedRecovery{RecoveryHeight: cursor.RecoveryHeight, RunHeight: cursor.RunHeight},
		Release:    &cursor.Release,
	}
}

// applyCommit is the reverse of newCommit, for every format version.
func (o *Outbox) applyCommit(c *content, runs []Run) {
	o.counters, o.lastSequence, o.cursor = c.Commit.Counters, c.Commit.Counters.Sequence, c.Commit.Cursor
	o.cursor.Runs, o.cursor.RecoveryHeight = runs, o.cursor.Height
	if c.Attributes != nil {
		o.isUpgraded, o.cursor.PausedHeight = c.Attributes.IsUpgraded, c.Attributes.PausedHeight
	}
	if c.Lineage != nil {
		o.loadedPosition, o.counters.ChangeCount = c.Lineage.Position, c.Lineage.ChangeCount
	}
	if o.cursor.Release, o.cursor.LegacyHold = o.cursor.LegacyHold.convertState(), (legacyHoldState{}); c.Release != nil {
		o.cursor.Release = *c.Release
	}
	if c.Recovery != nil {
		o.cursor.RecoveryHeight, o.cursor.RunHeight = c.Recovery.RecoveryHeight, c.Recovery.RunHeight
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

// storedCancellation sets IsCancelRequested and HasTombstone of a request.
type storedCancellation struct {
	_            struct{} `cbor:",toarray"`
	Number       uint64
	HasTombstone bool
}

// storedUpdate replaces the progress of a request.
type storedUpdate struct {
	_        struct{} `cbor:",toarray"`
	Number   uint64
	Progress Progress
}

type storedCommit struct {
	_ struct{} `cbor:",toarray"`
	// SyncedSize is the length of the log that was durable when this was written.
	// It tells damage from a torn tail.
	SyncedSize int64
	Counters   counters
	Cursor     Cursor
}

// counters holds the latest Request.Number and Submission.Sequence.
type counters struct {
	_                struct{} `cbor:",toarray"`
	Number, Sequence uint64
	// ChangeCount counts the transactions that added, replaced or cancelled something.
	ChangeCount uint64 `cbor:"-"`
}

// assignNumbers fills the fields of a new request that the outbox owns.
func (c *counters) assignNumbers(added *Request) {
	c.Number++
	added.Number = c.Number
	if added.Kind.IsSubmission() {
		c.Sequence++
		added.Sequence = c.Sequence
	}
	if added.Progress.Outcome == OutcomeAny {
		added.Progress.Outcome = OutcomePending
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
	return decoded, decoded.validate()
}

func (c *content) validate() error {
	isValid := false
	switch *c {
	case content{}:
	case content{Header: c.Header}:
		isValid = c.Header.HistorySize >= 0
	case content{Request: c.Request}:
		isValid = c.Request.Kind <= KindMarker && len(c.Request.Recipients) <= maxRecipientCount && c.Request.Progress.isValid()
	case content{Update: c.Update}:
		isValid = c.Update.Progress.isValid()
	case content{Commit: c.Commit, Attributes: c.Attributes, Lineage: c.Lineage, Recovery: c.Recovery, Release: c.Release}:
		isValid = c.Commit != nil
	case content{Cancellation: c.Cancellation}, content{Run: c.Run}:
		isValid = true
	case content{legacyContent: c.legacyContent}:
		isValid = c.isValid()
	}
	if !isValid {
		return fmt.Errorf("%w: malformed outbox frame", framing.ErrCorrupt)
	}
	return nil
}

// maxRecipientCount is the number of bits of Progress.SavedMask.
const maxRecipientCount = 8

func (p *Progress) isValid() bool {
	return p.Outcome >= OutcomePending && p.Outcome <= OutcomeUnverifiable
}
