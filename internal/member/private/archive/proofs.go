package archive

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"time"

	"meridian.example/meridian/disclosure"
	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/ledger"
)

// evidence proves one message.
type evidence struct {
	source *snapshot
	// entries holds all entries of the message, in the order in which they were sealed.
	entries []*storedEntry
}

// findEvidence returns a record and the evidence of its message.
func (r Reader) findEvidence(id ledger.Hash) (*storedRecord, *evidence, error) {
	source, stored, err := r.findRecord(id)
	if err != nil {
		return nil, nil, err
	}
	message, err := source.log.readMessage(stored.MessageOffset)
	if err != nil {
		return nil, nil, source.checkResult(err)
	}
	e, err := source.readEvidence(message.EntryOffsets)
	return stored, e, source.checkResult(err)
}

func (s *snapshot) readEvidence(entryOffsets []int64) (*evidence, error) {
	entries, err := s.log.readEntries(entryOffsets)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(entries, func(entry *storedEntry) bool { return entry.Unproved != nil }) {
		return nil, ErrNoProof
	}
	return &evidence{s, entries}, nil
}

// getLastEntry returns the entry that completed the message.
func (e *evidence) getLastEntry() *storedEntry {
	return slices.MaxFunc(e.entries, func(a, b *storedEntry) int { return a.getIncludedEntry().ComparePosition(b.getIncludedEntry()) })
}

// selectReceiptEntries returns the entry that gives a single record its ID and, if that is in an
// earlier block, the one that gives it its time.
func (e *evidence) selectReceiptEntries() []*storedEntry {
	first, last := e.entries[0], e.getLastEntry()
	if first.Location.Height == last.Location.Height {
		return []*storedEntry{first}
	}
	return []*storedEntry{first, last}
}

// readInclusion returns some of e.entries with the headers of their blocks.
func (e *evidence) readInclusion(entries []*storedEntry) (inclusion ledger.Inclusion, err error) {
	headerOffsets := map[uint64]int64{}
	for _, entry := range entries {
		inclusion.Entries, headerOffsets[entry.Location.Height] = append(inclusion.Entries, entry.getIncludedEntry()), entry.HeaderOffset
	}
	for _, height := range slices.Sorted(maps.Keys(headerOffsets)) {
		header, err := e.source.log.readHeader(headerOffsets[height])
		if err == nil && header.Header.Height != height {
			err = fmt.Errorf("%w: the header at offset %d of its log has height %d, expected %d", ErrDamaged, headerOffsets[height], header.Header.Height, height)
		} else if err == nil {
			err = e.source.archive.checkHeader(&header.Header)
		}
		if err != nil {
			return inclusion, e.source.checkResult(err)
		}
		inclusion.Headers = append(inclusion.Headers, *header)
	}
	return inclusion, nil
}

// packEvidence proves the records of one pack.
type packEvidence struct {
	// entries holds those that a proof must show.
	entries     []*storedEntry
	records     []seal.OpenedRecord
	proveRecord func(packIndex uint32) (*ledger.PackProof, error)
}

// openPack selects the entry that completed the pack, whose block gives the records their time.
func (e *evidence) openPack() (*packEvidence, error) {
	message, err := assembleMessage(e.source.state.LedgerID, e.entries)
	if err != nil {
		return nil, err
	}
	records, prove, err := message.DecodeRecords()
	if err != nil {
		return nil, err
	}
	last := e.getLastEntry()
	pack := &packEvidence{entries: e.entries, records: records, proveRecord: func(packIndex uint32) (*ledger.PackProof, error) {
		return prove(int(packIndex), slices.Index(e.entries, last))
	}}
	if message.IsProvedByOneEntry() {
		pack.entries = []*storedEntry{last}
	}
	return pack, nil
}

// listTransitions returns all known transitions. It fails if the ledger copy was replaced and
// does not yet have those that inclusion needs.
func (e *evidence) listTransitions(inclusion ledger.Inclusion) ([]*ledger.Block, error) {
	chain := e.source.archive.options.Ledger
	header, height := &inclusion.GetLastHeader().Header, chain.Tip().Height
	if height < header.Height {
		return nil, fmt.Errorf("%w: the ledger copy has reached height %d, but the proof needs %d", ErrDamaged, height, header.Height)
	}
	return chain.GetTransitions(height), nil
}

func (e *evidence) buildReceipt(entries []*storedEntry, pack *ledger.PackProof) (*ledger.Receipt, error) {
	inclusion, err := e.readInclusion(entries)
	if err != nil {
		return nil, err
	}
	transitions, err := e.listTransitions(inclusion)
	if err != nil {
		return nil, err
	}
	return ledger.NewRecordReceipt(e.source.state.LedgerID, transitions, inclusion, pack), nil
}

// GetReceipt returns the receipt of the record id, or else of the archived entry id. It lists as
// few entries as possible, since they tell in which rounds one member wrote.
func (r Reader) GetReceipt(id ledger.Hash) (*ledger.Receipt, error) {
	stored, e, err := r.findEvidence(id)
	if errors.Is(err, ErrNotFound) {
		e, err = r.findEntryEvidence(id)
	}
	if err != nil {
		return nil, err
	}
	if stored == nil || !stored.IsPacked {
		return e.buildReceipt(e.selectReceiptEntries(), nil)
	}
	pack, err := e.openPack()
	if err != nil {
		return nil, err
	}
	proof, err := pack.proveRecord(stored.Cursor.PackIndex)
	if err != nil {
		return nil, err
	}
	return e.buildReceipt(pack.entries, proof)
}

func (r Reader) findEntryEvidence(id ledger.Hash) (e *evidence, err error) {
	for _, a := range r.archives {
		source := a.current.Load()
		value, offset, err := source.findItem(computeEntryKey(id))
		if err == nil && value.Entry != nil {
			e, err = source.readEvidence([]int64{offset})
		}
		if err := source.checkResult(err); err != nil || e != nil {
			return e, err
		}
	}
	return nil, ErrNotFound
}

// ListEntryReceipts returns a receipt for each entry of the record id.
func (r Reader) ListEntryReceipts(id ledger.Hash) ([]*ledger.Receipt, error) {
	_, e, err := r.findEvidence(id)
	if err != nil {
		return nil, err
	}
	receipts := make([]*ledger.Receipt, len(e.entries))
	for index := range e.entries {
		receipts[index], err = e.buildReceipt(e.entries[index:][:1], nil)
		if err != nil {
			return nil, err
		}
	}
	return receipts, nil
}

// CheckDisclosable returns ErrPublic or ErrNoProof if record, which r has returned, has no disclosure.
func (r Reader) CheckDisclosable(record SavedRecord) error {
	switch {
	case record.IsPublic:
		return ErrPublic
	case slices.Contains(record.Locations, store.Location{}):
		return ErrNoProof
	case !record.IsAuthorKeyRetired:
		return nil
	}
	_, err := r.buildMessage([]SavedRecord{record})
	return err
}

// retiredKeyError is ErrNoProof for a record that an earlier release archived although nobody
// can tell it from a forgery.
type retiredKeyError struct{}

func (retiredKeyError) Error() string {
	return "the record's author cannot be proved: " + seal.ErrRetiredKey.Error()
}
func (retiredKeyError) Unwrap() error { return ErrNoProof }

// DiscloseRecord writes the disclosure of the record id.
func (r Reader) DiscloseRecord(output io.Writer, id ledger.Hash) error {
	record, err := r.GetRecord(id)
	if err == nil && record.IsPublic {
		return ErrPublic
	}
	return r.WriteDisclosure(output, func(yield func(SavedRecord, error) bool) { yield(record, err) })
}

// WriteDisclosure writes one disclosure of records, which r has returned, in ascending order of
// their cursors. It skips public entries. It writes nothing before the first record is proved,
// and an error leaves a file that does not verify.
func (r Reader) WriteDisclosure(output io.Writer, records iter.Seq2[SavedRecord, error]) error {
	chain := r.archives[0].options.Ledger
	writer := disclosure.NewWriter(output, chain.Tip().LedgerID, chain.GetTransitions)
	var group []SavedRecord // of one message
	var previous Cursor
	for record, err := range records {
		switch {
		case err != nil:
			return err
		case record.IsPublic:
			continue
		case record.Cursor.Compare(previous) <= 0:
			return fmt.Errorf("disclose the record with cursor %s after %s: expected ascending order", record.Cursor, previous)
		case len(group) > 0 && (record.Cursor.Height != previous.Height || record.Cursor.Index != previous.Index):
			if err := r.discloseMessage(writer, group); err != nil {
				return err
			}
			group = nil
		}
		group, previous = append(group, record), record.Cursor
	}
	if len(group) == 0 {
		return ErrNotFound
	}
	if err := r.discloseMessage(writer, group); err != nil {
		return err
	}
	return writer.Close()
}

func (r Reader) discloseMessage(writer *disclosure.Writer, records []SavedRecord) error {
	message, err := r.buildMessage(records)
	if err != nil {
		return fmt.Errorf("disclose record %s of %s: %w", records[0].ID, records[0].Time.Format(time.RFC3339), err)
	}
	return writer.WriteMessage(*message)
}

// buildMessage returns the disclosure of some records of one message.
func (r Reader) buildMessage(records []SavedRecord) (*disclosure.Message, error) {
	stored, e, err := r.findEvidence(records[0].ID)
	if err != nil {
		return nil, err
	}
	message, entries := &disclosure.Message{Records: buildClaims(records)}, e.entries
	if stored.IsPacked {
		entries, err = e.provePackedClaims(message.Records, records)
		if err != nil {
			return nil, err
		}
	}
	for _, entry := range entries {
		message.Keys = append(message.Keys, entry.EntryKey[:])
	}
	message.Inclusion, err = e.readInclusion(entries)
	if err != nil {
		return nil, err
	}
	transitions, err := e.listTransitions(message.Inclusion)
	if err == nil && stored.IsAuthorKeyRetired && !seal.AcceptsRetiredKey(stored.Author, transitions, &message.GetLastHeader().Header) {
		return nil, retiredKeyError{}
	}
	return message, err
}

func buildClaims(records []SavedRecord) []disclosure.Claim {
	claims := make([]disclosure.Claim, len(records))
	for index, record := range records {
		claims[index].Record = disclosure.Record{
			ID: record.ID, Author: record.Author, IsAuthorKeyRetired: record.IsAuthorKeyRetired,
			Height: record.Cursor.Height, Round: record.Round, Time: record.Time, Body: record.Body,
		}
	}
	return claims
}

// provePackedClaims completes the claims about records, and returns the entries that they need.
func (e *evidence) provePackedClaims(claims []disclosure.Claim, records []SavedRecord) ([]*storedEntry, error) {
	pack, err := e.openPack()
	if err != nil {
		return nil, err
	}
	for index, record := range gate.All(records) {
		claims[index].Pack, err = pack.proveRecord(record.Cursor.PackIndex)
		if err != nil {
			return nil, err
		}
		claims[index].RequestTag = pack.records[record.Cursor.PackIndex].IDSalt[:]
	}
	return pack.entries, nil
}
