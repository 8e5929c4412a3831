package outbox

import (
	"errors"
	"fmt"

	"meridian.example/meridian/document"
)

// ErrTransferTooLarge reports a document for which even an empty outbox has no room (HTTP 413).
var ErrTransferTooLarge = errors.New("the document is too large for this node's outbox")

// Transfer is equal for the record of a document and its chunks, and zero for any other request.
type Transfer struct {
	// ID is random, and Size is that of the whole content.
	ID   uint64 `cbor:"1,keyasint"`
	Size int64  `cbor:"2,keyasint"`
}

// IsChunk reports whether the submission is a part of a document. It can be found by its ID, but no list or count has it.
func (s *Submission) IsChunk() bool { return s.Fields.Kind == document.KindChunk }

// CheckTransferRoom fails if requestCount further requests would fill more than half of the outbox. The other half
// stays free for records.
func (o *Outbox) CheckTransferRoom(requestCount int) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	switch limit := o.options.MaxQueuedEntries; {
	case 2*requestCount > limit:
		return fmt.Errorf("%w: it needs max_queued_entries = %d, which is %d", ErrTransferTooLarge, 2*requestCount, limit)
	case 2*(o.live.queuedCount+requestCount) > limit:
		return fmt.Errorf("%w: %d submissions are queued, and the document's %d would exceed half of max_queued_entries = %d", ErrFull, o.live.queuedCount, requestCount, limit)
	}
	return nil
}
