package writer

import (
	"errors"
	"maps"
	"slices"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/ledger"
)

// FindOwnEntries returns this member's entries in block that the scan of sent records
// cannot recognize by itself: the public ones, and those of migrated records.
func (l *lister) FindOwnEntries(block *ledger.Block) ([]archive.OwnEntry, error) {
	items, err := l.outbox.FindUnaddressedRequests(block)
	var entries []archive.OwnEntry
	for _, index := range slices.Sorted(maps.Keys(items)) {
		item, entry := items[index], &block.Entries[index]
		isPublic := item.Fingerprint == outbox.ComputePublicFingerprint(entry.Payload)
		entries = append(entries, archive.OwnEntry{Index: index, IsPublic: isPublic, KeySeed: findKeySeed(item, entry.ID())})
	}
	return entries, err
}

// HadRecordAtStart reports whether the submission of the saved record id precedes this process.
func (l *lister) HadRecordAtStart(id ledger.Hash) (bool, error) {
	item, err := l.outbox.FindRequest(id)
	if errors.Is(err, ErrNotFound) {
		return false, nil
	}
	return item.Sequence <= l.loadedSequence, err
}

// IsIncomplete is outbox.Outbox.IsIncomplete.
func (l *lister) IsIncomplete() bool { return l.outbox.IsIncomplete() }

// ClearIncomplete is outbox.Outbox.ClearIncomplete.
func (l *lister) ClearIncomplete() error { return l.outbox.ClearIncomplete() }

// DescribeLoss returns the first block whose submissions the outbox lacks if it was lost or restored.
// mayBeMoved means that it is an intact copy, and not older than the pruned blocks.
func (w *Writer) DescribeLoss() (firstHeight uint64, mayBeMoved bool) {
	return w.loadedHeight + 1, w.outbox.IsIntactCopy() && !w.wasBehindStore
}

// CreateLog makes the outbox durable although it has no submission.
func (w *Writer) CreateLog() error { return w.outbox.Append(0) }

// HasRecord reports whether the outbox has the submission of the saved record id.
func (w *Writer) HasRecord(id ledger.Hash) (bool, error) {
	_, err := w.outbox.FindRequest(id)
	if errors.Is(err, ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

// FindAbsence returns the first block of the gap that includes height, or 0. hadOtherNode means that
// workers have reported another node with this key since that block.
func (w *Writer) FindAbsence(height uint64) (firstHeight uint64, hadOtherNode bool) {
	for _, gap := range w.coverage.getStored().Gaps {
		if gap.FirstHeight <= height && height <= getLastHeight(gap) {
			return gap.FirstHeight, w.coverage.duplicateHeight.Load() >= gap.FirstHeight
		}
	}
	return 0, false
}
