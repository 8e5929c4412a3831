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
	"meridian.example/meridian/ledger"
)

// evidence proves one message.
type evidence struct {
	options   *Options
	inclusion ledger.Inclusion
	entryKeys [][]byte
	// records and tree are set for a pack.
	records []seal.Record
	tree    *ledger.PackTree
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
	e, err := source.readEvidence(message.EntryOffsets, stored.IsPacked)
	return stored, e, source.checkResult(err)
}

func (s *snapshot) readEvidence(entryOffsets []int64, isPack bool) (*evidence, error) {
	entries, err := s.log.readEntries(entryOffsets)
	if err != nil {
		return nil, err
	}
	e, headerOffsets := &evidence{options: &s.archive.options}, map[uint64]int64{}
	for _, entry := range entries {
		if entry.Unproved != nil {
			return nil, ErrNoProof
		}
		e.inclusion.Entries, e.entryKeys = append(e.inclusion.Entries, entry.getIncludedEntry()), append(e.entryKeys, entry.EntryKey[:])
		headerOffsets[entry.Location.Height] = entry.HeaderOffset
	}
	for _, height := range slices.Sorted(maps.Keys(headerOffsets)) {
		header, err := s.log.readHeader(headerOffsets[height])
		if err != nil {
			return nil, err
		}
		if header.Header.Height != height {
			return nil, fmt.Errorf("%w: the header at offset %d of its log has height %d, expected %d", ErrDamaged, headerOffsets[height], header.Header.Height, height)
		}
		e.inclusion.Headers = append(e.inclusion.Headers, *header)
	}
	if !isPack {
		return e, nil
	}
	message, err := assembleMessage(s.state.LedgerID, entries)
	if err == nil {
		e.records, e.tree, err = message.DecodeRecords()
	}
	return e, err
}

// buildClaim returns the statement about a record of the message, with its proof if it is packed.
func (e *evidence) buildClaim(record Record) (claim disclosure.Claim, err error) {
	claim.Record = disclosure.Record{
		ID: record.ID, Author: record.Author, IsAuthorKeyRetired: record.IsAuthorKeyRetired,
		Height: record.Cursor.Height, Round: record.Round, Time: record.Time, Body: record.Body,
	}
	if index := int(record.Cursor.PackIndex); e.tree != nil {
		if index >= len(e.records) {
			return claim, fmt.Errorf("%w: a record has index %d in a pack of %d", ErrDamaged, index, len(e.records))
		}
		claim.RequestTag = e.records[index].Tag[:]
		claim.Pack, err = e.tree.ProveRecord(index)
	}
	return claim, err
}

// listTransitions returns all known transitions. It fails if the ledger copy was replaced and
// does not yet have those that the message needs.
func (e *evidence) listTransitions() ([]*ledger.Block, error) {
	header, height := &e.inclusion.GetLastHeader().Header, e.options.Ledger.Tip().Height
	if height < header.Height {
		return nil, fmt.Errorf("%w: the ledger copy has reached height %d, but the proof needs %d", ErrDamaged, height, header.Height)
	}
	return e.options.Ledger.GetTransitions(height), nil
}

func (e *evidence) buildReceipt(inclusion ledger.Inclusion, pack *ledger.PackProof) (*ledger.Receipt, error) {
	transitions, err := e.listTransitions()
	if err != nil {
		return nil, err
	}
	return ledger.NewRecordReceipt(e.options.Ledger.Tip().LedgerID, transitions, inclusion, pack), nil
}

// GetReceipt returns the receipt of the whole record id, or else of the archived entry id.
func (r Reader) GetReceipt(id ledger.Hash) (*ledger.Receipt, error) {
	stored, e, err := r.findEvidence(id)
	if errors.Is(err, ErrNotFound) {
		e, err = r.findEntryEvidence(id)
	}
	var pack *ledger.PackProof
	if err == nil && e.tree != nil {
		pack, err = e.tree.ProveRecord(int(stored.Cursor.PackIndex))
	}
	if err != nil {
		return nil, err
	}
	return e.buildReceipt(e.inclusion, pack)
}

func (r Reader) findEntryEvidence(id ledger.Hash) (e *evidence, err error) {
	for _, a := range r.archives {
		source := a.current.Load()
		value, offset, err := source.findItem(computeEntryKey(id))
		if err == nil && value.Entry != nil {
			e, err = source.readEvidence([]int64{offset}, false)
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
	receipts := make([]*ledger.Receipt, len(e.inclusion.Entries))
	for index, entry := range e.inclusion.Entries {
		headerIndex := slices.IndexFunc(e.inclusion.Headers, func(h ledger.CertifiedHeader) bool { return h.Header.Height == entry.Height })
		receipts[index], err = e.buildReceipt(ledger.Inclusion{Headers: e.inclusion.Headers[headerIndex:][:1], Entries: []ledger.IncludedEntry{entry}}, nil)
		if err != nil {
			return nil, err
		}
	}
	return receipts, nil
}

// DiscloseRecord writes the disclosure of the record id.
func (r Reader) DiscloseRecord(output io.Writer, id ledger.Hash) error {
	record, err := r.GetRecord(id)
	if err == nil && record.IsPublic {
		return ErrPublic
	}
	return r.WriteDisclosure(output, func(yield func(Record, error) bool) { yield(record, err) })
}

// WriteDisclosure writes one disclosure of records, which r has returned, in ascending order of
// their cursors. It skips public entries. It writes nothing before the first record is proved,
// and an error leaves a file that does not verify.
func (r Reader) WriteDisclosure(output io.Writer, records iter.Seq2[Record, error]) error {
	chain := r.archives[0].options.Ledger
	writer := disclosure.NewWriter(output, chain.Tip().LedgerID, chain.GetTransitions)
	var group []Record // of one message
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

func (r Reader) discloseMessage(writer *disclosure.Writer, records []Record) error {
	_, e, err := r.findEvidence(records[0].ID)
	if err == nil {
		_, err = e.listTransitions()
	}
	if err != nil {
		return fmt.Errorf("disclose record %s of %s: %w", records[0].ID, records[0].Time.Format(time.RFC3339), err)
	}
	message := disclosure.Message{Inclusion: e.inclusion, Keys: e.entryKeys, Records: make([]disclosure.Claim, len(records))}
	for index, record := range gate.All(records) {
		message.Records[index], err = e.buildClaim(record)
		if err != nil {
			return err
		}
	}
	return writer.WriteMessage(message)
}
