package inbox

import (
	"fmt"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/ledger"
)

// readSnapshot calls read with a view of the current state.
func (b *Inbox) readSnapshot(read func(view) error) error {
	b.resetMutex.RLock()
	defer b.resetMutex.RUnlock()
	return b.recordDamage(read(b.newView(&b.current.Load().state)))
}

// ReadPage returns up to maxCount records that follow after, oldest first. The page
// ends early once its bodies total maxSize bytes.
func (b *Inbox) ReadPage(after Cursor, maxCount, maxSize int) (client.InboxPage, error) {
	return b.readPage(after, 1, maxCount, maxSize)
}

// ReadPageBefore is ReadPage for the records that precede before, newest first.
func (b *Inbox) ReadPageBefore(before Cursor, maxCount, maxSize int) (client.InboxPage, error) {
	return b.readPage(before, -1, maxCount, maxSize)
}

// readPage reads from start, exclusive, in the direction of step, which is 1 or -1.
func (b *Inbox) readPage(start Cursor, step, maxCount, maxSize int) (client.InboxPage, error) {
	page := client.InboxPage{Records: []client.Record{}, Cursor: start.String()}
	err := b.readSnapshot(func(v view) error {
		page.ScannedHeight = v.state.Height
		index, err := v.countDeliveries(start)
		if err != nil {
			return err
		}
		index += min(step, 0)
		for size := 0; index >= 0 && index < int(v.state.RecordCount) && len(page.Records) < maxCount && size < maxSize; index += step {
			d, err := v.readDelivery(index)
			if err != nil {
				return err
			}
			if d.Cursor == start {
				continue
			}
			record, err := v.readRecord(d)
			if err != nil {
				return fmt.Errorf("read the record with cursor %s: %w", d.Cursor, err)
			}
			page.Records, page.Cursor = append(page.Records, record), record.Cursor
			size += len(record.Body)
		}
		return nil
	})
	if len(page.Records) > 0 {
		err = nil // The next page starts with the unreadable record and reports it.
	}
	return page, err
}

// FindEntryIDs returns the entries of the record id, or nil if it is not in the inbox.
func (b *Inbox) FindEntryIDs(id ledger.Hash) ([]ledger.Hash, error) {
	var record client.Record
	err := b.readSnapshot(func(v view) error {
		matches, err := v.trie.findNodes(computeRecordKey(id))
		if len(matches) > 0 {
			record, err = v.readRecord(delivery{Descriptor: matches[0]})
		}
		return err
	})
	return record.EntryIDs, err
}

func (v view) readRecord(d delivery) (client.Record, error) {
	var stored descriptor
	if err := v.trie.readValue(d.Descriptor, &stored); err != nil {
		return client.Record{}, err
	}
	fragments, err := v.readFragments(stored.Fragments)
	if err != nil {
		return client.Record{}, err
	}
	record, err := seal.AssembleRecord(fragments)
	if err != nil {
		return client.Record{}, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return client.Record{
		ID: record.EntryIDs[0], EntryIDs: record.EntryIDs, Body: record.Body,
		Author: stored.Author, IsAuthorKeyRetired: stored.IsAuthorKeyRetired,
		Height: d.Cursor.Height, Round: stored.Round, Cursor: d.Cursor.String(),
	}, nil
}
