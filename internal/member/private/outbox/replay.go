package outbox

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"meridian.example/meridian/internal/storage/framing"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// replayLog applies the log's complete transactions. It sets needsRewrite if it
// finds a torn tail or a damaged copy.
func (o *Outbox) replayLog() error {
	file, err := o.options.FS.Open(logFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return errors.Join(o.checkAbsent(historyFileName), o.checkAbsent(version1HistoryFileName))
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
	applyTransaction := o.applyTransaction
	if o.reader.format != frameFormat {
		o.legacy, applyTransaction = &legacyLog{groups: map[uint64]*loggedGroup{}, numbers: map[ledger.Hash]uint64{}}, o.applyLegacyTransaction
	}
	var transaction []frame
	for offset := o.logSize; offset < contentSize; {
		read, err := o.reader.readFrame(offset)
		if errors.Is(err, framing.ErrCorrupt) {
			break
		}
		if err != nil {
			return err
		}
		if read.Request == nil {
			o.garbageSize += read.end - offset
		}
		offset, transaction = read.end, append(transaction, read)
		o.needsRewrite = o.needsRewrite || read.isDegraded
		if read.Commit != nil {
			if err := applyTransaction(transaction); err != nil {
				return err
			}
			o.logSize, transaction = offset, transaction[:0]
		}
	}
	// An interrupted or discarded write can leave frames in the first copy alone.
	_, err = o.reader.format.ReadHeaderAt(copyReader{file, 0}, o.logSize)
	o.isReadOnly = getFileSize(o.logSize) != fileSize || err == nil
	o.needsRewrite = o.needsRewrite || o.isReadOnly
	return o.checkTail(contentSize)
}

// checkAbsent returns ErrDamaged if there is a history, which implies a lost log.
func (o *Outbox) checkAbsent(historyName string) error {
	file, err := o.options.FS.Open(historyName)
	if err != nil {
		return vfs.IgnoreNotExist(err)
	}
	return errors.Join(fmt.Errorf("file %q is missing: %w", logFileName, ErrDamaged), file.Close())
}

func (o *Outbox) readHeader() error {
	o.reader = newFrameReader(o.log, logFileName)
	read, err := o.reader.readDurableFrame(0, isHeader)
	for version := uint8(firstCountedVersion); version > 0 && errors.Is(err, framing.ErrVersion); version-- {
		older := newFrameReader(o.log, logFileName)
		if older.format.Version = version; older.format == version1Format {
			older = o.newVersion1Reader(o.log, logFileName)
		}
		if olderHeader, olderErr := older.readDurableFrame(0, isHeader); !errors.Is(olderErr, framing.ErrVersion) {
			o.reader, o.isUpgraded, read, err = older, version < 3, olderHeader, olderErr
		}
	}
	if err != nil {
		return err
	}
	if id := ledger.Hash(read.Header.LedgerID); id != o.options.LedgerID {
		return fmt.Errorf("the outbox belongs to ledger %s, expected %s; use another data directory", id, o.options.LedgerID)
	}
	o.history.size.Store(read.Header.HistorySize)
	o.logSize, o.syncedSize = read.end, int64(binary.BigEndian.Uint64(read.Header.SnapshotSize[:]))
	o.needsRewrite = read.isDegraded
	return nil
}

// applyTransaction applies frames, of which the last is a commit.
func (o *Outbox) applyTransaction(frames []frame) error {
	var runs []Run
	for _, applied := range frames {
		switch {
		case applied.Request != nil:
			number, earlier := applied.Request.Number, o.live.requests
			if len(earlier) > 0 && number < earlier[len(earlier)-1].number && o.live.findRequest(number) == nil {
				return fmt.Errorf("file %q has request %d out of order at offset %d: %w", logFileName, number, applied.offset, ErrDamaged)
			}
			o.garbageSize += o.live.storeRequest(applied.Request, extent{applied.offset, applied.end}, 0)
		case applied.Update != nil:
			o.live.updateRequest(applied.Update.Number, func(r *liveRequest) { r.progress = applied.Update.Progress })
		case applied.Cancellation != nil:
			o.live.applyCancellation(applied.Cancellation)
		case applied.Run != nil:
			runs = append(runs, *applied.Run)
		case applied.Commit != nil:
			o.applyCommit(applied.content, runs)
		}
	}
	return nil
}

// checkTail returns ErrDamaged if the replay ended before a length that the header
// or a later commit declares durable. Otherwise the rest is a torn tail.
func (o *Outbox) checkTail(contentSize int64) error {
	durableSize := o.syncedSize
	for copyIndex := range copyCount {
		_, err := o.reader.format.Scan(copyReader{o.log, copyIndex}, o.logSize+1, contentSize, func(found framing.Frame) error {
			decoded, err := o.reader.decode(found.Payload)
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
