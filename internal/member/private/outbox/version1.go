package outbox

import (
	"errors"
	"fmt"
	"io"

	"github.com/fxamacker/cbor/v2"

	"meridian.example/meridian/internal/storage/framing"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

const (
	version1HistoryFileName    = "history"
	version1IndexDirectoryName = "index"
)

var version1Format = framing.Format{Kind: frameFormat.Kind, Version: 1, MaxPayloadSize: frameFormat.MaxPayloadSize}

// version1Content is the payload of a frame of format version 1, in which a request is
// one frame and has one submission.
type version1Content struct {
	Header  *storedHeader `cbor:"1,keyasint,omitempty"`
	Request *struct {
		_                                        struct{} `cbor:",toarray"`
		IdempotencyKey, OrderingKey, Fingerprint ledger.Hash
		Entries                                  []legacyEntry
		Progress                                 version1Progress
	} `cbor:"2,keyasint,omitempty"`
	Update *struct {
		_        struct{} `cbor:",toarray"`
		EntryID  ledger.Hash
		Progress version1Progress
	} `cbor:"3,keyasint,omitempty"`
	Commit *struct {
		_          struct{} `cbor:",toarray"`
		SyncedSize int64
		Cursor     struct {
			_                      struct{} `cbor:",toarray"`
			Height                 uint64
			Pacing, Drain, Backlog cbor.RawMessage
		}
	} `cbor:"4,keyasint,omitempty"`
}

type version1Progress struct {
	_                    struct{} `cbor:",toarray"`
	Attempts, Collisions uint32
	Locations            []Location
}

// newVersion1Reader returns a reader that converts frames to those of legacy.go.
func (o *Outbox) newVersion1Reader(file io.ReaderAt, fileName string) frameReader {
	return frameReader{file: file, fileName: fileName, format: version1Format, decode: o.decodeVersion1Content}
}

func (o *Outbox) decodeVersion1Content(data []byte) (*content, error) {
	var old version1Content
	if err := decodeCanonical(data, &old); err != nil {
		return nil, err
	}
	converted := &content{Header: old.Header}
	if r := old.Request; r != nil && len(r.Entries) > 0 {
		first, kind := r.Entries[0], legacyKindMigrated
		member := &legacySubmission{ID: first.ID, RecordID: first.ID, IdempotencyKey: r.IdempotencyKey, OrderingKey: r.OrderingKey, Fingerprint: r.Fingerprint}
		if ComputePublicFingerprint(first.Payload) == r.Fingerprint {
			kind, member.Body = legacyKindPublic, first.Payload
		}
		converted.Group = &legacyGroup{Kind: kind, Entries: r.Entries, MemberCount: 1, Progress: o.convertVersion1Progress(r.Progress), version1Member: member}
	}
	if old.Update != nil {
		converted.GroupUpdate = &legacyUpdate{entryID: old.Update.EntryID, Progress: o.convertVersion1Progress(old.Update.Progress)}
	}
	if old.Commit != nil {
		converted.Commit = &storedCommit{SyncedSize: old.Commit.SyncedSize, Cursor: Cursor{Height: old.Commit.Cursor.Height}}
		// The pacing state starts with the height and the round of the latest block.
		var position [2]uint64
		if err := cbor.Unmarshal(old.Commit.Cursor.Pacing, &position); err != nil {
			return nil, fmt.Errorf("%w: %w", framing.ErrCorrupt, err)
		}
		converted.Commit.Cursor.LegacyHold.Height, converted.Commit.Cursor.LegacyHold.Round = position[0], position[1]
	}
	return converted, converted.validate()
}

func (o *Outbox) convertVersion1Progress(old version1Progress) legacyProgress {
	converted := legacyProgress{Attempts: old.Attempts, Collisions: old.Collisions, Locations: old.Locations}
	for _, location := range old.Locations {
		if location.Height > 0 && o.options.GetRoundTime != nil {
			converted.Time = max(converted.Time, o.options.GetRoundTime(location.Round))
		}
	}
	return converted
}

// convertVersion1History writes the history to a file of another name, and returns its number of
// submissions. Until the new log is renamed, the old files are complete and unchanged.
func (o *Outbox) convertVersion1History(s *snapshot) (count uint64, err error) {
	oldSize := o.history.size.Swap(0)
	if oldSize == 0 {
		return 0, nil
	}
	s.historySize, err = o.history.appendRequests(func(writer *frameWriter) error {
		return o.visitVersion1History(oldSize, func(request *Request, _ int64) error {
			count++
			request.Sequence = count
			writer.writeRequest(request)
			return nil
		})
	})
	return count, err
}

func (o *Outbox) visitVersion1History(size int64, visit func(*Request, int64) error) error {
	file, err := o.options.FS.Open(version1HistoryFileName)
	if err != nil {
		return err
	}
	defer file.Close()
	return o.newVersion1Reader(file, version1HistoryFileName).visitRequests(size, visit)
}

// VisitVersion1Records passes the sealed requests of an outbox of format version 1 to visit
// until that returns false. It modifies no file, and visits nothing in a later format.
func VisitVersion1Records(directory vfs.FS, ledgerID ledger.Hash, visit func(*Request) bool) (err error) {
	o := newOutbox(Options{FS: directory, LedgerID: ledgerID})
	defer func() { err = errors.Join(err, o.closeLog()) }()
	if err := o.replayLog(); err != nil || o.reader.format != version1Format {
		return err
	}
	for request, err := range o.listLegacyRequests() {
		if err != nil || request.Kind == KindMigrated && !visit(request) {
			return err
		}
	}
	err = o.visitVersion1History(o.history.size.Load(), func(request *Request, _ int64) error {
		if request.Kind == KindMigrated && !visit(request) {
			return errStopped
		}
		return nil
	})
	if errors.Is(err, errStopped) {
		return nil
	}
	return vfs.IgnoreNotExist(err)
}

// removeVersion1Files follows every durable rewrite of the log, so a failure only delays it.
func removeVersion1Files(directory vfs.FS) {
	if directory.Remove(version1HistoryFileName) != nil {
		return
	}
	if index, err := directory.Sub(version1IndexDirectoryName); err == nil {
		names, _ := index.List()
		for _, name := range names {
			_ = index.Remove(name)
		}
	}
}
