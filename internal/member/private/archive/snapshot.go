package archive

import (
	"fmt"
	"slices"
	"time"

	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/ledger"
)

// snapshot is what readers see. Its records are durable; its height may not be.
type snapshot struct {
	archive    *Archive
	generation int
	changed    chan struct{}
	scanErr    error
	// The remaining fields are set only if isReadable.
	isReadable bool
	state      state
	extent     indexExtent
	log        itemLog
	holds      storedHolds
}

// checkResult returns the error to report for a read that ended with err, which may be nil.
// Readers take no lock, so a read is valid only if no file was emptied meanwhile.
func (s *snapshot) checkResult(err error) error {
	if !s.isReadable || s.archive.current.Load().generation != s.generation {
		if damage := s.archive.GetDamage(); damage != nil {
			return damage
		}
		return errRebuilding
	}
	return s.archive.reportDamage(err)
}

// findItem returns the newest item with key and its offset, or an empty item.
func (s *snapshot) findItem(key ledger.Hash) (*item, int64, error) {
	if !s.isReadable {
		return nil, 0, errRebuilding
	}
	offset, isFound, err := s.archive.index.findOffset(key, s.state.LogSize)
	if err != nil || !isFound {
		return new(item), 0, err
	}
	value, _, err := s.log.readItem(offset)
	if err == nil && !slices.Contains(value.listKeys(), key) {
		err = fmt.Errorf("%w: the item at offset %d lacks its key", errIndexDamaged, offset)
	}
	return value, offset, err
}

// findRecord returns the record with the ID or request ID id, or nil.
func (s *snapshot) findRecord(id ledger.Hash) (*storedRecord, error) {
	value, _, err := s.findItem(id)
	switch {
	case err != nil:
		return nil, err
	case value.Alias != nil:
		return s.log.readRecord(value.Alias.RecordOffset)
	}
	return value.Record, nil
}

// recordConverter completes stored records. Consecutive records of a pack share one read of
// its list of entries.
type recordConverter struct {
	source        *snapshot
	messageOffset int64
	entryIDs      []ledger.Hash
	locations     []store.Location
}

func (c *recordConverter) convertRecord(stored *storedRecord) (SavedRecord, error) {
	if c.entryIDs == nil || c.messageOffset != stored.MessageOffset {
		message, err := c.source.log.readMessage(stored.MessageOffset)
		if err != nil {
			return SavedRecord{}, err
		}
		c.messageOffset, c.entryIDs, c.locations = stored.MessageOffset, message.EntryIDs, nil
		for _, location := range message.Locations {
			c.locations = append(c.locations, store.Location{Height: location.Height, Round: location.Round, Index: location.Index})
		}
	}
	record := SavedRecord{
		ID: stored.ID, RequestID: stored.RequestID, Author: stored.Author, Body: stored.Body,
		Cursor: stored.Cursor, Round: stored.Round, Time: time.Unix(0, stored.UnixNanoseconds).UTC(),
		IsSent: c.source.state.IsSent, IsPublic: stored.IsPublic, IsPacked: stored.IsPacked, IsAuthorKeyRetired: stored.IsAuthorKeyRetired,
		Fields: stored.Details.Fields, Completion: stored.Details.Completion, FollowsGap: stored.Details.FollowsGap,
		EntryIDs: c.entryIDs, Locations: c.locations, IsIncomplete: stored.Details.IsIncomplete,
	}
	if stored.Details.Shared != nil {
		record.SharedBy = stored.Details.Shared.By
	}
	return record, nil
}
