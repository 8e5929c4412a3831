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
	var transaction []frame
	for offset := o.logSize; offset < contentSize; {
		read, err := o.reader.readFrame(offset)
		if errors.Is(err, framing.ErrCorrupt) {
			break
		}
		if err != nil {
			return err
		}
		switch {
		case read.Request != nil:
			read.Request.removePayloads(true)
		case read.Submission != nil:
			read.Submission.Body = nil
		default:
			o.garbageSize += read.end - offset
		}
		offset, transaction = read.end, append(transaction, read)
		o.needsRewrite = o.needsRewrite || read.isDegraded
		if read.Commit != nil {
			if err := o.applyTransaction(transaction); err != nil {
				return err
			}
			o.logSize, transaction = offset, transaction[:0]
		}
	}
	// An interrupted or discarded write can leave frames in the first copy alone.
	_, err = o.reader.format.ReadHeaderAt(copyReader{file, 0}, o.logSize)
	o.isReadOnly = getFileSize(o.logSize) != fileSize || err == nil || o.reader.format != frameFormat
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
	if errors.Is(err, framing.ErrVersion) {
		version3Reader, version2Reader := o.reader, o.reader
		version3Reader.format.Version, version2Reader.format = 3, version2Format
		for _, older := range []frameReader{version3Reader, version2Reader, o.newVersion1Reader(o.log, logFileName)} {
			if olderHeader, olderErr := older.readDurableFrame(0, isHeader); !errors.Is(olderErr, framing.ErrVersion) {
				o.reader, o.isUpgraded, read, err = older, older.format.Version < 3, olderHeader, olderErr
			}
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
	for index, applied := range frames {
		if o.reader.format == version1Format {
			o.numberVersion1Frame(applied.content)
		}
		switch {
		case applied.Request != nil:
			if err := o.applyRequest(frames[index:]); err != nil {
				return err
			}
		case applied.Update != nil:
			o.live.updateRequest(applied.Update.Number, func(r *liveRequest) {
				if len(r.progress.Locations) == len(applied.Update.Progress.Locations) {
					r.progress = applied.Update.Progress
				}
			})
		case applied.Cancellation != nil:
			o.live.cancelSubmission(applied.Cancellation)
		case applied.Removal != 0:
			o.garbageSize += o.live.removeRequest(applied.Removal)
		case applied.Commit != nil:
			o.counters, o.lastSequence, o.cursor = applied.Commit.Counters, applied.Commit.Counters.Sequence, applied.Commit.Cursor
			if attributes := applied.Attributes; attributes != nil {
				o.isUpgraded, o.cursor.PausedHeight = attributes.IsUpgraded, attributes.PausedHeight
			}
			if lineage := applied.Lineage; lineage != nil {
				o.loadedPosition, o.counters.ChangeCount = lineage.Position, lineage.ChangeCount
			}
		}
	}
	return nil
}

// applyRequest adds the request in frames[0], whose submissions follow it.
func (o *Outbox) applyRequest(frames []frame) error {
	request, span := frames[0].Request, extent{offset: frames[0].offset, end: frames[0].end}
	for index := 1; frames[index].Submission != nil; index++ {
		request.Submissions = append(request.Submissions, *frames[index].Submission)
		span.submissionOffsets, span.end = append(span.submissionOffsets, frames[index].offset), frames[index].end
	}
	earlier := o.live.requests
	if len(request.Submissions) != request.SubmissionCount || len(earlier) > 0 && earlier[len(earlier)-1].number >= request.Number {
		return fmt.Errorf("file %q has an incomplete or repeated request at offset %d: %w", logFileName, span.offset, ErrDamaged)
	}
	o.live.addRequest(request, span)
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
