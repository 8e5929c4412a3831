package outbox

import (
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
		Entries                                  []Entry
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

// newVersion1Reader returns a reader that converts frames to the current format. The
// frame of a request then includes its submission.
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
		first, kind := r.Entries[0], KindMigrated
		submission := StoredSubmission{ID: first.ID, RecordID: first.ID, IdempotencyKey: r.IdempotencyKey, OrderingKey: r.OrderingKey, Fingerprint: r.Fingerprint}
		if ComputePublicFingerprint(first.Payload) == r.Fingerprint {
			kind, submission.Body = KindPublic, first.Payload
		}
		converted.Request = &Request{Kind: kind, Entries: r.Entries, SubmissionCount: 1, Submissions: []StoredSubmission{submission}, Progress: o.convertProgress(r.Progress)}
	}
	if old.Update != nil {
		converted.Update = &storedUpdate{entryID: old.Update.EntryID, Progress: o.convertProgress(old.Update.Progress)}
	}
	if old.Commit != nil {
		converted.Commit = &storedCommit{SyncedSize: old.Commit.SyncedSize, Cursor: Cursor{Height: old.Commit.Cursor.Height}}
		// The pacing state starts with the height and the round of the latest block.
		var position [2]uint64
		if err := cbor.Unmarshal(old.Commit.Cursor.Pacing, &position); err != nil {
			return nil, fmt.Errorf("%w: %w", framing.ErrCorrupt, err)
		}
		converted.Commit.Cursor.Hold.Height, converted.Commit.Cursor.Hold.Round = position[0], position[1]
	}
	return converted, converted.validate()
}

func (o *Outbox) convertProgress(old version1Progress) Progress {
	converted := Progress{Attempts: old.Attempts, Collisions: old.Collisions, Locations: old.Locations}
	if last := converted.GetLastLocation(); last.Height > 0 && o.options.GetRoundTime != nil {
		converted.Time = o.options.GetRoundTime(last.Round)
	}
	return converted
}

// numberVersion1Frame fills the numbers that a replayed frame of version 1 lacks.
func (o *Outbox) numberVersion1Frame(c *content) {
	switch {
	case c.Request != nil:
		o.counters.assignNumbers(c.Request)
	case c.Update != nil:
		if found, isFound := o.live.findSubmission(c.Update.entryID); isFound {
			c.Update.Number = found.request.number
		}
	case c.Commit != nil:
		c.Commit.Counters = o.counters
	}
}

// migrateVersion1 follows the replay of a log of version 1. It converts the history into
// a file of another name, and then rewrites the log. Until that rename, the old files are
// complete and unchanged.
func (o *Outbox) migrateVersion1() error {
	if oldSize := o.history.size.Swap(0); oldSize > 0 {
		var converted counters
		size, err := o.history.appendRequests(func(writer *frameWriter) error { return o.convertHistory(writer, oldSize, &converted) })
		if err != nil {
			return fmt.Errorf("migrate the history from format version 1: %w", err)
		}
		o.history.size.Store(size)
		o.counters.Sequence += converted.Sequence
		o.lastSequence = o.counters.Sequence
		for _, r := range o.live.requests {
			r.submissions[0].sequence += converted.Sequence
		}
	}
	if err := o.compactLog(); err != nil {
		return fmt.Errorf("migrate the log from format version 1: %w", err)
	}
	return nil
}

func (o *Outbox) convertHistory(writer *frameWriter, size int64, converted *counters) error {
	file, err := o.options.FS.Open(version1HistoryFileName)
	if err != nil {
		return err
	}
	defer file.Close()
	reader := o.newVersion1Reader(file, version1HistoryFileName)
	for offset := int64(0); offset < size; {
		request, span, err := reader.readRequest(offset)
		if err != nil {
			return err
		}
		converted.assignNumbers(request)
		writer.writeRequest(request)
		offset = span.end
	}
	return nil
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
