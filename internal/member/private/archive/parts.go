package archive

import (
	"slices"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/ledger"
)

// AddPart stores an authentic entry of block, unless it is known, and archives the records that it
// completes or releases. arrival describes the entry.
func (t *Transaction) AddPart(block *ledger.Block, entry ledger.IncludedEntry, part *seal.Part, arrival Arrival) error {
	link := part.ComputeLink(part.Header.Index)
	if known, _, err := t.findItem(link); err != nil || known.Entry != nil {
		return err
	}
	stored, err := t.buildEntry(block, entry)
	if err != nil {
		return err
	}
	stored.Link, stored.EntryKey, stored.Part = link, part.Key, &storedPart{Author: part.Author, Order: part.Order, Note: part.Note}
	if _, err := t.appendItem(item{Entry: stored, Part: stored.Part}); err != nil {
		return err
	}
	offsets, entries := make([]int64, part.Header.Count), make([]*storedEntry, part.Header.Count)
	for index := range slices.Backward(entries) { // The last entry is the likeliest to be missing.
		value, offset, err := t.findItem(part.ComputeLink(index))
		if err != nil || value.Entry == nil {
			return err
		}
		offsets[index], entries[index] = offset, value.Entry
	}
	pack := completePack{EntryCount: len(entries), Completion: arrival.Cursor, Round: arrival.Round, UnixNanoseconds: arrival.Time.UnixNano()}
	if pack.MessageOffset, err = t.appendItem(item{Message: new(newStoredMessage(offsets, entries))}); err != nil {
		return err
	}
	to := &delivery{author: arrival.Author, cursor: arrival.Cursor, time: arrival.Time}
	if order := entries[0].Part.Order; order.Run != 0 {
		return t.addOrderedPack(part.Author, order, pack, to)
	}
	return t.deliverPack(pack, to)
}

// deliverPack archives the records of pack. A malformed pack is the author's error, and is ignored.
func (t *Transaction) deliverPack(pack completePack, to *delivery) error {
	message, err := t.base.log.readMessage(pack.MessageOffset)
	if err != nil {
		return err
	}
	entries, err := t.base.log.readEntries(message.EntryOffsets)
	if err != nil {
		return err
	}
	opened, _ := openParts(t.base.state.LedgerID, entries)
	if opened == nil || len(opened.Records) == 0 {
		return nil
	}
	outlineOffset, err := t.appendItem(item{Outline: &opened.Outline, Part: &storedPart{Author: entries[0].Part.Author}})
	if err != nil {
		return err
	}
	first := entries[0].Part
	partial := storedPartialCopies{IsSelfAddressed: slices.Contains(first.Note.Recipients, first.Author)}
	for index, record := range opened.Records {
		stored := storedRecord{
			ID: record.ID, RequestID: record.RequestID, Author: to.author, Cursor: to.takeCursor(), Round: pack.Round, UnixNanoseconds: pack.UnixNanoseconds,
			IsPacked: true, MessageOffset: pack.MessageOffset, Body: record.Body,
			Details: recordDetails{Fields: record.Fields, FollowsGap: to.followsGap, OutlineOffset: outlineOffset},
		}
		if !pack.Completion.hasEntryOf(to.cursor) {
			stored.Details.Completion = pack.Completion
		}
		if t.base.state.IsSent {
			isCopiedToSelf, err := t.hasItem(computePartialCopyKey(record.RequestID, true))
			if err != nil {
				return err
			}
			stored.Details.IsSelfAddressed = partial.IsSelfAddressed || isCopiedToSelf
		}
		if first.Note.IsPartial(index) {
			partial.RecordKeys = append(partial.RecordKeys, record.RequestID, record.ID)
			continue
		}
		if err := t.addPackedRecord(&stored, sender{first.Author, to.author}, to); err != nil {
			return err
		}
		to.followsGap = to.followsGap && t.lastRecordID != record.ID
	}
	if len(partial.RecordKeys) > 0 {
		_, err = t.appendItem(item{PartialCopies: &partial})
	}
	return err
}

// takeCursor returns the cursor of the next record.
func (d *delivery) takeCursor() Cursor {
	cursor := d.cursor
	d.cursor.PackIndex++
	return cursor
}

func (t *Transaction) hasItem(key ledger.Hash) (bool, error) {
	value, _, err := t.findItem(key)
	return err == nil && len(value.listKeys()) > 0, err
}

// openParts decodes the entries of a complete pack of version 3.
func openParts(ledgerID ledger.Hash, stored []*storedEntry) (*seal.OpenedPack, error) {
	entries, keys := make([]ledger.Entry, len(stored)), make([]seal.Key, len(stored))
	for index, entry := range stored {
		entries[index], keys[index] = ledger.Entry{PublicKey: entry.PublicKey, Payload: entry.Payload}, entry.EntryKey
	}
	return seal.OpenPack(ledgerID, stored[0].Part.Author, entries, keys, gate.Wait)
}

// HasPartialCopy reports whether an archive of sent records has a copy that was sealed with
// seal.Record.IsPartial, and has key as its ID or request ID. Some of its recipients then have it.
func (a *Archive) HasPartialCopy(key ledger.Hash) (bool, error) {
	source := a.current.Load()
	for _, isSelfAddressed := range []bool{false, true} {
		value, _, err := source.findItem(computePartialCopyKey(key, isSelfAddressed))
		if err := source.checkResult(err); err != nil || value.PartialCopies != nil {
			return err == nil, err
		}
	}
	return false, nil
}
