package outbox

import (
	"reflect"

	"meridian.example/meridian/internal/member/private/release"
)

// Cursor is the writer's position in the chain. It is stored with the requests, so it is
// as old as they are. Its slices are never modified.
type Cursor struct {
	_ struct{} `cbor:",toarray"`
	// Height is such that no attempt of a pending entry is in a block up to it.
	Height uint64
	// LegacyHold is zero except while a commit of an earlier release is decoded.
	LegacyHold legacyHoldState
	Coverage   Coverage
	Release    release.State `cbor:"-"`
	// While the ledger's tip is at PausedHeight, the outbox knows every attempt that any process
	// of this member has made outside Coverage's closed gaps. It is 0 if there is no such height.
	PausedHeight uint64 `cbor:"-"`
	// The progress of the requests includes every pack and tombstone of this member that has an entry up
	// to RecoveryHeight, which is at most Height. Runs includes the packs that are complete at RunHeight.
	RecoveryHeight, RunHeight uint64 `cbor:"-"`
	Runs                      []Run  `cbor:"-"`
}

// Run is a series of packs to one recipient, of which at least one is not saved.
type Run struct {
	_         struct{} `cbor:",toarray"`
	Recipient string
	// All positions below FirstUnsaved are saved.
	ID, FirstUnsaved uint32
	// Saved holds the later positions that are saved, in ascending order.
	Saved []SavedPosition
}

// SavedPosition is a pack that its recipient holds until the earlier positions are saved.
type SavedPosition struct {
	_        struct{} `cbor:",toarray"`
	Position uint32
	// Sequence is that of the pack's first record, or 0 if it has none.
	Sequence   uint64
	EntryCount uint8
	// IsForeign means that the pack came from another outbox, or from a later state of this one.
	IsForeign bool
}

// Coverage tells which blocks may hold entries of this member that the outbox lacks.
// Times are Unix milliseconds.
type Coverage struct {
	_ struct{} `cbor:",toarray"`
	// Gaps holds the recent gaps in ascending order.
	Gaps []Gap
	// The blocks up to ReleasedHeight may be pruned.
	ReleasedHeight uint64
	// IndexedHeight and IndexedTime are those of the latest block in the index of pruned gaps.
	IndexedHeight uint64
	IndexedTime   int64
	// An entry that was saved up to PrunedHorizon may be in a pruned block, and one that was
	// saved up to KeyHorizon may derive from a lost secret.
	PrunedHorizon, KeyHorizon int64
	// The gaps may hold records that the release with version 1 headers accepted up to Version1Time.
	Version1Time int64
}

// Gap is a range of blocks that were certified while no process had this outbox open.
// Downtime cannot be told from a restored backup, so they may hold unknown entries.
type Gap struct {
	_ struct{} `cbor:",toarray"`
	// LastHeight and LastTime are 0 until the start-up barrier is passed.
	FirstHeight, LastHeight uint64
	LastTime                int64
	// KeyFileID identifies the key file with which the sent records in the gap were sought.
	KeyFileID uint64
}

// GetCursor returns the scan cursor.
func (o *Outbox) GetCursor() Cursor {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.cursor
}

// SetCursor moves the scan cursor, but never lowers its height. Like UpdateProgress it
// changes only memory; FlushProgress writes the change.
func (o *Outbox) SetCursor(cursor Cursor) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	cursor.Height = max(cursor.Height, o.cursor.Height)
	o.isCursorDirty = o.isCursorDirty || !reflect.DeepEqual(cursor, o.cursor)
	o.cursor = cursor
}
