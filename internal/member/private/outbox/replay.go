package outbox

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"meridian.example/meridian/internal/storage/record"
	"meridian.example/meridian/ledger"
)

// replayLog applies the log's complete transactions. It sets needsRewrite if it
// finds a torn tail or a damaged copy.
func (o *Outbox) replayLog() error {
	file, err := o.options.FS.Open(logFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return o.history.checkAbsent()
	}
	if err != nil {
		return err
	}
	o.log = file
	if err := o.readHeader(); err != nil {
		return err
	}
	fileSize, err := file.Size()
	if err != nil {
		return err
	}

	contentSize := getContentSize(fileSize)
	var transaction []frame
	for offset := o.logSize; offset < contentSize; {
		o.options.Pause()
		read, err := readFrame(file, offset)
		if errors.Is(err, record.ErrCorrupt) {
			break
		}
		if err != nil {
			return err
		}
		if read.Request == nil {
			o.garbageSize += read.end - offset
		}
		offset = read.end
		o.needsRewrite = o.needsRewrite || read.isDegraded
		if read.Commit != nil {
			if err := o.applyTransaction(transaction, read.Commit); err != nil {
				return err
			}
			o.logSize, transaction = offset, transaction[:0]
			continue
		}
		if read.Request != nil {
			read.Request.removePayloads()
		}
		transaction = append(transaction, read)
	}
	// An interrupted or discarded write can leave records in the first copy alone.
	_, err = recordFormat.ReadHeaderAt(copyReader{file, 0}, o.logSize)
	o.isReadOnly = getFileSize(o.logSize) != fileSize || err == nil
	o.needsRewrite = o.needsRewrite || o.isReadOnly
	return o.checkTail(contentSize)
}

func (o *Outbox) readHeader() error {
	read, err := readFrame(o.log, 0)
	if errors.Is(err, record.ErrCorrupt) || err == nil && read.Header == nil {
		err = ErrDamaged
	}
	if err != nil {
		return fmt.Errorf("read the header of file %q: %w", logFileName, err)
	}
	if id := ledger.Hash(read.Header.LedgerID); id != o.options.LedgerID {
		return fmt.Errorf("the outbox belongs to ledger %s, expected %s; use another data directory", id, o.options.LedgerID)
	}
	o.history.setSize(read.Header.HistorySize)
	o.logSize, o.syncedSize = read.end, int64(binary.BigEndian.Uint64(read.Header.SnapshotSize[:]))
	o.needsRewrite = read.isDegraded
	return nil
}

func (o *Outbox) applyTransaction(frames []frame, commit *storedCommit) error {
	for _, applied := range frames {
		if applied.Request != nil {
			if slices.ContainsFunc(applied.Request.listKeys(), func(key ledger.Hash) bool { return o.byKey[key] != nil }) {
				return fmt.Errorf("file %q repeats a request at offset %d: %w", logFileName, applied.offset, ErrDamaged)
			}
			o.addRequest(applied.Request, applied.offset)
		}
		if update := applied.Update; update != nil {
			if r := o.byKey[update.ID]; r != nil && len(r.progress.Locations) == len(update.Progress.Locations) {
				o.countRequest(r, -1)
				r.progress = update.Progress
				o.countRequest(r, 1)
			}
		}
	}
	o.cursor, o.loggedCursor = commit.Cursor, commit.Cursor
	return nil
}

// checkTail returns ErrDamaged if the replay ended before a length that the header
// or a later commit declares durable. Otherwise the rest is a torn tail.
func (o *Outbox) checkTail(contentSize int64) error {
	durableSize := o.syncedSize
	for copyIndex := range copyCount {
		_, err := recordFormat.Scan(copyReader{o.log, copyIndex}, o.logSize+1, contentSize, func(found record.Record) error {
			decoded, err := decodeItem(found.Payload)
			// Bytes inside a user's payload do not know their own offset.
			if err == nil && decoded.Commit != nil && found.Sequence == uint64(found.Offset) {
				durableSize = max(durableSize, decoded.Commit.SyncedSize)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	if o.logSize < durableSize {
		return fmt.Errorf("file %q is readable up to offset %d of %d acknowledged bytes: %w", logFileName, o.logSize, durableSize, ErrDamaged)
	}
	return nil
}
