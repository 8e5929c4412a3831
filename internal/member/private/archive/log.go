package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/storage/framing"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// The sequence number of a frame of the log is its offset.
var logFormat = framing.Format{Kind: 'A', Version: FormatVersion, MaxPayloadSize: 2 * seal.MaxRecordSize}

// item is the payload of a frame. Exactly one field is set, apart from Details and Part. Items refer to
// earlier items by their offsets.
type item struct {
	// Details extends Record, and precedes it so that the body ends the frame.
	Details recordDetails `cbor:"0,keyasint,omitzero"`
	// Header is the binary encoding of a ledger.Checkpoint without transitions.
	Header  []byte         `cbor:"1,keyasint,omitempty"`
	Entry   *storedEntry   `cbor:"2,keyasint,omitempty"`
	Waiter  *storedWaiter  `cbor:"3,keyasint,omitempty"`
	Message *storedMessage `cbor:"4,keyasint,omitempty"`
	Record  *storedRecord  `cbor:"5,keyasint,omitempty"`
	Alias   *storedAlias   `cbor:"6,keyasint,omitempty"`
	// Part extends Entry, and names the sender of Outline or Blob.
	Part          *storedPart          `cbor:"7,keyasint,omitempty"`
	Run           *storedRun           `cbor:"8,keyasint,omitempty"`
	Holds         *storedHolds         `cbor:"9,keyasint,omitempty"`
	PartialCopies *storedPartialCopies `cbor:"10,keyasint,omitempty"`
	Outline       *seal.Outline        `cbor:"11,keyasint,omitempty"`
	Blob          *storedBlob          `cbor:"12,keyasint,omitempty"`
}

// storedEntry is a public or sealed entry with its audit path.
type storedEntry struct {
	_  struct{} `cbor:",toarray"`
	ID ledger.Hash
	// Link is the value of seal.Part.ComputeLink or seal.Fragment.ComputeLink, or zero for a public entry.
	Link              ledger.Hash
	PublicKey         ledger.PublicKey
	Payload           []byte
	Location          storedLocation
	Proof             []ledger.Hash
	HeaderOffset      int64
	EntryKey, PackKey seal.Key
	// Unproved replaces the fields from PublicKey on if the block was not available.
	Unproved *storedFragment
	// Part is that of the item. It is nil unless the entry belongs to a pack of version 3.
	Part *storedPart `cbor:"-"`
}

// storedPart holds the fields of a seal.Part that the entry key does not reveal, and its verified author.
type storedPart struct {
	Author uint32     `cbor:"1,keyasint"`
	Order  seal.Order `cbor:"2,keyasint,omitzero"`
	Note   seal.Note  `cbor:"3,keyasint,omitzero"`
}

// storedPartialCopies lists the records of a sent pack that have seal.Record.IsPartial.
type storedPartialCopies struct {
	_               struct{} `cbor:",toarray"`
	IsSelfAddressed bool
	// RecordKeys holds the request ID and the ID of each record.
	RecordKeys []ledger.Hash
}

type storedLocation struct {
	_             struct{} `cbor:",toarray"`
	Height, Round uint64
	Index         int
}

type storedFragment struct {
	_         struct{} `cbor:",toarray"`
	Binding   ledger.Hash
	Plaintext seal.Plaintext
}

// storedWaiter lists the chains of entries that lack the successor Link. A second chain
// requires a collision of the 64-bit record tag.
type storedWaiter struct {
	_      struct{} `cbor:",toarray"`
	Link   ledger.Hash
	Chains [][]int64
}

// storedMessage lists the entries of a single record, a pack or a public entry.
type storedMessage struct {
	_            struct{} `cbor:",toarray"`
	EntryOffsets []int64
	EntryIDs     []ledger.Hash
	Locations    []storedLocation
}

type storedRecord struct {
	_                                      struct{} `cbor:",toarray"`
	ID, RequestID                          ledger.Hash
	Author                                 string
	Cursor                                 Cursor
	Round                                  uint64
	UnixNanoseconds                        int64
	IsPublic, IsPacked, IsAuthorKeyRetired bool
	MessageOffset                          int64
	Body                                   []byte
	// Details is that of the item.
	Details recordDetails `cbor:"-"`
}

// recordDetails has the fields that only a record of a pack of version 3 can have.
type recordDetails struct {
	Fields seal.Fields `cbor:"1,keyasint,omitzero"`
	// Completion and FollowsGap are as in SavedRecord.
	Completion Cursor `cbor:"2,keyasint,omitzero"`
	FollowsGap bool   `cbor:"3,keyasint,omitzero"`
	// IsSelfAddressed is set for a sent record that the member also receives.
	IsSelfAddressed bool `cbor:"4,keyasint,omitzero"`
	// PreviousLinks holds the offset of the previous record with each of the link keys, or 0.
	PreviousLinks [2]int64 `cbor:"6,keyasint,omitzero"`
	OutlineOffset int64    `cbor:"5,keyasint,omitzero"`
	// IsUnlisted means that the record has no row in the catalog. IsIncomplete is as in SavedRecord.
	IsUnlisted   bool `cbor:"7,keyasint,omitzero"`
	IsIncomplete bool `cbor:"8,keyasint,omitzero"`
	// Shared is nil unless the record came in another member's share.
	Shared *sharedOrigin `cbor:"9,keyasint,omitempty"`
	// HasImportedContent means that the content is that of a shared copy, since the author's chunks were incomplete.
	HasImportedContent bool `cbor:"10,keyasint,omitzero"`
}

// storedAlias is the ID of a repetition, which was not archived again.
type storedAlias struct {
	_            struct{} `cbor:",toarray"`
	ID           ledger.Hash
	RecordOffset int64
}

func computeEntryKey(id ledger.Hash) ledger.Hash { return ledger.ComputeHash("archive/entry", id[:]) }

func computeWaiterKey(link ledger.Hash) ledger.Hash {
	return ledger.ComputeHash("archive/waiter", link[:])
}

func computeRunKey(author uint32) ledger.Hash {
	return ledger.ComputeHash("archive/run", binary.BigEndian.AppendUint32(nil, author))
}

func computePartialCopyKey(requestID ledger.Hash, isSelfAddressed bool) ledger.Hash {
	return ledger.ComputeHash("archive/partial-copy", requestID[:], strconv.AppendBool(nil, isSelfAddressed))
}

// listKeys returns the hashes by which the item is found. Their labels differ, so they share
// one key space.
func (i *item) listKeys() (keys []ledger.Hash) {
	switch {
	case i.Entry != nil && i.Part != nil:
		return []ledger.Hash{computeEntryKey(i.Entry.ID), i.Entry.Link}
	case i.Entry != nil && i.Entry.Link != ledger.Hash{}:
		return []ledger.Hash{computeEntryKey(i.Entry.ID)}
	case i.Waiter != nil:
		return []ledger.Hash{computeWaiterKey(i.Waiter.Link)}
	case i.Record != nil:
		links := i.Record.listLinkKeys()
		return slices.DeleteFunc(append([]ledger.Hash{i.Record.ID, i.Record.RequestID}, links[:]...), func(key ledger.Hash) bool { return key == ledger.Hash{} })
	case i.Blob != nil:
		return []ledger.Hash{i.Blob.Key}
	case i.Alias != nil:
		return []ledger.Hash{i.Alias.ID}
	case i.Run != nil:
		return []ledger.Hash{computeRunKey(i.Run.Author)}
	case i.PartialCopies != nil:
		for _, id := range i.PartialCopies.RecordKeys {
			keys = append(keys, computePartialCopyKey(id, i.PartialCopies.IsSelfAddressed))
		}
	}
	return keys
}

// itemLog is the append-only file from which everything else is derived.
type itemLog struct{ vfs.File }

// readItem returns the item at offset and the offset of the next.
func (l itemLog) readItem(offset int64) (*item, int64, error) {
	frame, err := logFormat.ReadAt(l, offset, nil)
	if err != nil && !errors.Is(err, framing.ErrCorrupt) {
		return nil, 0, err
	}
	decoded := new(item)
	if err != nil || frame.Sequence != uint64(offset) || codec.Unmarshal(frame.Payload, decoded) != nil {
		return nil, 0, fmt.Errorf("%w: its log has no intact frame at offset %d", ErrDamaged, offset)
	}
	if decoded.Entry != nil {
		decoded.Entry.Part = decoded.Part
	} else if decoded.Record != nil {
		decoded.Record.Details = decoded.Details
	}
	return decoded, frame.End(), nil
}

// visitIntactItems calls visit for the items up to the offset end, and skips damaged frames.
func (l itemLog) visitIntactItems(end int64, visit func(offset int64, value *item) error) error {
	_, err := logFormat.Scan(&zeroingReader{file: l}, 0, end, func(frame framing.Frame) error {
		var value item
		if frame.Sequence == uint64(frame.Offset) && codec.Unmarshal(frame.Payload, &value) == nil {
			return visit(frame.Offset, &value)
		}
		return nil
	})
	return err
}

// isInsideItem reports whether the log is intact up to offset, and has no item that starts there.
func (l itemLog) isInsideItem(offset int64) bool {
	var next int64
	for err := error(nil); err == nil && next < offset; {
		gate.Wait()
		_, next, err = l.readItem(next)
	}
	return next > offset
}

// writeItem returns the offset of the next item.
func (l itemLog) writeItem(offset int64, value item) (int64, error) {
	size, err := l.WriteAt(logFormat.Append(nil, uint64(offset), codec.Marshal(value)), offset)
	if errors.Is(err, vfs.ErrBadSector) {
		err = fmt.Errorf("%w: its log has an unreadable sector at offset %d", ErrDamaged, offset)
	}
	return offset + int64(size), err
}

// readField returns the field that selectField picks from the item at offset.
func readField[T any](l itemLog, offset int64, selectField func(*item) *T) (*T, error) {
	decoded, _, err := l.readItem(offset)
	if err != nil {
		return nil, err
	}
	field := selectField(decoded)
	if field == nil {
		return nil, fmt.Errorf("%w: its log has no %T at offset %d", ErrDamaged, field, offset)
	}
	return field, nil
}

func (l itemLog) readEntry(offset int64) (*storedEntry, error) {
	return readField(l, offset, func(i *item) *storedEntry { return i.Entry })
}

func (l itemLog) readMessage(offset int64) (*storedMessage, error) {
	return readField(l, offset, func(i *item) *storedMessage {
		if i.Message == nil || len(i.Message.EntryOffsets) == 0 {
			return nil
		}
		return i.Message
	})
}

func (l itemLog) readRecord(offset int64) (*storedRecord, error) {
	return readField(l, offset, func(i *item) *storedRecord { return i.Record })
}

func (l itemLog) readHolds(offset int64) (*storedHolds, error) {
	return readField(l, offset, func(i *item) *storedHolds { return i.Holds })
}

func (l itemLog) readHeader(offset int64) (*ledger.CertifiedHeader, error) {
	return readField(l, offset, func(i *item) *ledger.CertifiedHeader {
		var checkpoint ledger.Checkpoint
		if checkpoint.UnmarshalBinary(i.Header) != nil {
			return nil
		}
		return &ledger.CertifiedHeader{Header: checkpoint.Header, Certificate: checkpoint.Certificate}
	})
}

func (l itemLog) readEntries(offsets []int64) (entries []*storedEntry, err error) {
	entries = make([]*storedEntry, len(offsets))
	for index, offset := range offsets {
		entries[index], err = l.readEntry(offset)
		if err != nil {
			return nil, err
		}
	}
	return entries, nil
}

// assembleMessage decrypts and joins the entries of a complete chain.
func assembleMessage(ledgerID ledger.Hash, entries []*storedEntry) (*seal.Message, error) {
	fragments := make([]*seal.Fragment, len(entries))
	for index, entry := range entries {
		fragments[index] = entry.openFragment(ledgerID)
	}
	return seal.Opener{LedgerID: ledgerID, Yield: gate.Wait}.AssembleMessage(fragments)
}

func (e *storedEntry) openFragment(ledgerID ledger.Hash) *seal.Fragment {
	if e.Unproved != nil {
		return &seal.Fragment{ID: e.ID, Binding: e.Unproved.Binding, Plaintext: e.Unproved.Plaintext}
	}
	return seal.OpenWithKeys(ledgerID, e.getIncludedEntry().Entry, seal.Keys{Entry: e.EntryKey, Pack: e.PackKey})
}

func (e *storedEntry) getIncludedEntry() ledger.IncludedEntry {
	return ledger.IncludedEntry{
		Entry:  ledger.Entry{PublicKey: e.PublicKey, Payload: e.Payload},
		Height: e.Location.Height, Index: e.Location.Index, Proof: append([]ledger.Hash{}, e.Proof...),
	}
}
