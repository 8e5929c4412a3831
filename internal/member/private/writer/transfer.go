package writer

// A document is a transfer: the chunks of its content, and then its record. All are sealed requests, so the outbox
// and the recovery treat them like any other. The record is stored last, and no chunk is sent without it.

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"meridian.example/meridian/document"
	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/ledger"
)

const (
	// transferTailRoundCount is the time from the last attempt of a chunk until the record is saved.
	transferTailRoundCount = 3
	// chunkBytesPerEntry is the compressed content in each of the 64 entries of a full chunk.
	chunkBytesPerEntry = document.ChunkSize / 64
)

// TransferProgress describes a pending document.
type TransferProgress struct {
	// SavedSize counts the bytes of the content that are in blocks.
	SavedSize, Size int64
	// RemainingTime is as in EstimateTransfer.
	RemainingTime time.Duration
}

// transfer holds the pending requests with one outbox.Transfer.
type transfer struct {
	outbox.Transfer
	// record is nil before it is stored and after it is finished.
	record *request
	chunks requestList
	// isUploading means that SubmitDocument may still add the record.
	isUploading bool
}

// SubmitDocument is Submit for one record whose body is the manifest of content.
func (in *intake) SubmitDocument(input SubmissionInput, content io.Reader) (Status, error) {
	manifest, err := document.ParseManifest(input.Fields.Kind, input.Body)
	if err != nil {
		return Status{}, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	now := in.getTime()
	submission, err := in.newSubmission(&input, now)
	if err != nil {
		return Status{}, err
	}
	nonce, err := in.keys.drawNonce()
	if err != nil {
		return Status{}, err
	}
	submission.IsBatch, submission.Transfer = true, outbox.Transfer{ID: binary.BigEndian.Uint64(nonce[:]), Size: manifest.Size}
	in.sender.setUploading(submission.Transfer, true)
	defer in.sender.setUploading(submission.Transfer, false)
	isNew, err := in.isNewSubmission(submission, now)
	if isNew {
		err = in.storeChunks(&submission, manifest, content, now)
	}
	if err != nil {
		return Status{}, err
	}
	statuses, err := in.queueSubmissions([]outbox.Submission{submission}, now)
	if err != nil {
		return Status{}, err
	}
	return statuses[0], nil
}

// isNewSubmission reports whether Submit would queue submission, or returns its refusal.
func (in *intake) isNewSubmission(submission outbox.Submission, now time.Time) (bool, error) {
	in.coverage.horizonMutex.RLock()
	defer in.coverage.horizonMutex.RUnlock()
	originals, _, err := in.findOriginals([]outbox.Submission{submission})
	if err != nil || originals[0] != nil {
		return false, err
	}
	call := &intakeCall{intake: in, term: in.sender.getTerm(), view: in.sender.getView()}
	submission.Round = call.view.GetArrivalRound(now)
	created, err := call.newRequest(submission)
	return err == nil && created.Progress.Outcome == outbox.OutcomePending, err
}

// storeChunks makes a transaction of each chunk, so that a concurrent submission waits for at most one, also on the
// link between a member's machines.
func (in *intake) storeChunks(record *outbox.Submission, manifest *document.Manifest, content io.Reader, now time.Time) error {
	if err := in.outbox.CheckTransferRoom(manifest.CountChunks() + 1); err != nil {
		return err
	}
	requestID := record.GetRecord().ComputeRequestID(in.roster.getTrace().index)
	var estimator compressionEstimator
	for index := range manifest.CountChunks() {
		gate.Wait()
		label := seal.ComputeChunkLabel(requestID, index)
		body := slices.Concat(label[:], make([]byte, min(document.ChunkSize, manifest.Size-int64(index)*document.ChunkSize)))
		if _, err := io.ReadFull(content, body[len(label):]); err != nil {
			return fmt.Errorf("read chunk %d of the content: %w", index, err)
		}
		chunk, err := in.newSubmission(&SubmissionInput{Recipients: record.Recipients, Body: body, Fields: seal.Fields{Kind: document.KindChunk}}, now)
		if err != nil {
			return err
		}
		chunk.IsBatch, chunk.Transfer, chunk.CompressedSize = true, record.Transfer, estimator.estimateSize(body)
		if _, err := in.queueSubmissions([]outbox.Submission{chunk}, now); err != nil {
			return err
		}
	}
	if count := in.sender.countLiveChunks(record.Transfer); count != manifest.CountChunks() {
		return fmt.Errorf("%w: only %d of the document's %d chunks are still queued, as after a change of the member's writer", mailbox.ErrBehind, count, manifest.CountChunks())
	}
	return nil
}

// compressionEstimator uses DEFLATE, which is a hundred times faster than the compressor of a pack and gains less.
type compressionEstimator struct {
	compressor *flate.Writer
	output     bytes.Buffer
}

func (e *compressionEstimator) estimateSize(chunk []byte) int {
	if e.output.Reset(); e.compressor == nil {
		e.compressor = must.Get(flate.NewWriter(&e.output, flate.BestSpeed))
	}
	e.compressor.Reset(&e.output)
	must.Get(e.compressor.Write(chunk))
	must.Succeed(e.compressor.Close())
	return min(e.output.Len(), len(chunk))
}

// EstimateCompressedSize returns an argument of EstimateTransfer.
func EstimateCompressedSize(content io.Reader) (compressedSize int64, err error) {
	var estimator compressionEstimator
	for chunk := make([]byte, document.ChunkSize); err == nil; {
		gate.Wait()
		var size int
		size, err = io.ReadFull(content, chunk)
		compressedSize += int64(estimator.estimateSize(chunk[:size]))
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = nil
	}
	return compressedSize, err
}

// DeriveFileSalt returns the salt for the record of a file's hash. A repeated request gets the same one.
func (in *intake) DeriveFileSalt(digest ledger.Hash, idempotencyKey string) (ledger.Hash, error) {
	seeds, err := in.keys.deriveSeeds(ledger.ComputeHash("file-salt-request", digest[:]), idempotencyKey)
	if err != nil {
		return ledger.Hash{}, err
	}
	return ledger.ComputeHash("file-salt", seeds[0][:]), nil
}

func (s *sender) setUploading(key outbox.Transfer, isUploading bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.takePendingRequests()
	s.queue.getTransfer(key).isUploading = isUploading
}

// countLiveChunks returns the number of pending chunks that are not being cancelled.
func (s *sender) countLiveChunks(key outbox.Transfer) (count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.takePendingRequests()
	for _, chunk := range s.queue.getTransfer(key).chunks {
		if !chunk.isCancelRequested {
			count++
		}
	}
	return count
}

func (q *queue) getTransfer(key outbox.Transfer) *transfer {
	if q.transfers[key] == nil {
		q.transfers[key] = &transfer{Transfer: key}
	}
	return q.transfers[key]
}

// joinTransfer gives a new request one of the lowest priorities, and no position in a run.
func (q *queue) joinTransfer(r *request, pending *outbox.Pending) {
	r.priority, r.transfer = priorityTransfer, q.getTransfer(pending.Transfer)
	if r.transfer.Size > maxShortTransferSize {
		r.priority = priorityLongTransfer
	}
	if pending.IsChunk {
		r.transfer.chunks = r.transfer.chunks.insertRequest(r, compareSequences)
	} else {
		r.transfer.record = r
	}
}

// leaveTransfer follows the end of a request.
func (r *request) leaveTransfer() {
	if t := r.transfer; t != nil && t.record == r {
		t.record = nil
	} else if t != nil {
		t.chunks = t.chunks.deleteRequest(r, compareSequences)
	}
}

// stopOrphanedChunks cancels the chunks whose record is finished or was never stored. A node that is not the
// member's writer may yet get that record, so only one that sends calls it.
func (q *queue) stopOrphanedChunks() {
	for key, t := range q.transfers {
		if t.record != nil || t.isUploading {
			continue
		} else if len(t.chunks) == 0 {
			delete(q.transfers, key)
		}
		for _, chunk := range t.chunks {
			if chunk.isCancelRequested = true; chunk.stage == stageReady {
				q.resumeRequest(chunk)
			}
		}
	}
}

// isAwaitingTransfer reports whether r is a record with unsaved chunks, or a chunk whose record may never be sent.
// A chunk that is partly saved can no longer be cancelled.
func (r *request) isAwaitingTransfer() bool {
	switch t := r.transfer; {
	case t == nil:
		return false
	case t.record == r:
		return len(t.chunks) > 0
	default:
		return !r.isPartlySaved && (t.record == nil || t.record.stage != stageReady)
	}
}

// measureRemainder returns the bytes of the content that are in no block, and an estimate of their compressed size.
func (t *transfer) measureRemainder() (unsavedSize, compressedSize int64) {
	for _, chunk := range t.chunks {
		size, compressed := int64(int(chunk.bodySize)-seal.ChunkLabelSize), int64(chunk.compressedSize)
		if len(chunk.packs) > 0 {
			remainingCount := int64(chunk.packs[0].remainingCount)
			size, compressed = size*remainingCount/int64(len(chunk.packs[0].entries)), remainingCount*chunkBytesPerEntry
		}
		unsavedSize, compressedSize = unsavedSize+size, compressedSize+compressed
	}
	return unsavedSize, compressedSize
}

// EstimateTransfer returns the time until a new document of size bytes, which compresses to compressedSize, is saved,
// if the present limits and the recent rate of single submissions last. It counts earlier documents, but no list.
func (s *sender) EstimateTransfer(size, compressedSize int64) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.estimateRemainingTime(s.countTransferRounds(size, compressedSize), func(t *transfer) bool { return t.Size <= size })
}

// countTransferRounds returns the used rounds that compressedSize bytes of a content of size bytes take. An admission
// that an overflow has lowered recovers within a minute, so it does not count.
func (s *sender) countTransferRounds(size, compressedSize int64) float64 {
	const minSpareCount = 0.25 // A member whose records fill every write gets a finite estimate.
	writeCount := s.view.Tip.Configuration.Parameters.WriteCount
	spareCount := max(float64(writeCount)-s.singleLoad.getMean(s.plan.round), minSpareCount)
	return float64(compressedSize) / chunkBytesPerEntry / min(spareCount, float64(s.transferLimit.getWriteCount(writeCount, size > maxShortTransferSize)))
}

// estimateRemainingTime is the time of roundCount used rounds after the transfers for which isEarlier holds.
func (s *sender) estimateRemainingTime(roundCount float64, isEarlier func(*transfer) bool) time.Duration {
	for _, t := range s.queue.transfers {
		if t.record != nil && isEarlier(t) {
			_, compressedSize := t.measureRemainder()
			roundCount += s.countTransferRounds(t.Size, compressedSize)
		}
	}
	roundDuration := s.transferLimit.gap.GetRounds() * float64(s.view.Tip.Configuration.Parameters.RoundDuration)
	return time.Duration(min((math.Ceil(roundCount)+transferTailRoundCount)*roundDuration, math.MaxInt64/2))
}

// addTransferProgress completes the status of a pending record.
func (s *sender) addTransferProgress(status *Status, stored *outbox.Request) {
	if stored.Transfer == (outbox.Transfer{}) {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t := s.queue.transfers[stored.Transfer]
	if t == nil || t.record == nil || t.record.number != stored.Number {
		return
	}
	unsavedSize, compressedSize := t.measureRemainder()
	isEarlier := func(other *transfer) bool { return len(t.chunks) > 0 && compareUrgency(other.record, t.record) < 0 }
	status.Transfer = &TransferProgress{SavedSize: t.Size - unsavedSize, Size: t.Size, RemainingTime: s.estimateRemainingTime(s.countTransferRounds(t.Size, compressedSize), isEarlier)}
	if len(t.chunks) > 0 && slices.Contains([]Reason{ReasonBacklog, ReasonHeld, ReasonOrderingKey}, status.Reason) {
		status.Reason = ReasonTransferring
	}
}
