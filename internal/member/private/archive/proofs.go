package archive

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"meridian.example/meridian/internal/crypto/seal"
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
	entries []*storedEntry
	// ids[i] and salts[i] are those of record i.
	ids         []ledger.Hash
	salts       []seal.IDSalt
	proveRecord func(recordIndex int) (*ledger.PackProof, error)
}

// openPack returns the evidence of the pack of stored. It selects the entry that completed the pack, whose
// block gives the records their time.
func (e *evidence) openPack(stored *storedRecord) (*packEvidence, error) {
	last := e.getLastEntry()
	pack, prove := &packEvidence{entries: []*storedEntry{last}}, seal.PackProver(nil)
	pack.proveRecord = func(recordIndex int) (*ledger.PackProof, error) {
		return prove(recordIndex, slices.Index(e.entries, last))
	}
	if last.Part != nil {
		outline, err := readField(e.source.log, stored.Details.OutlineOffset, func(i *item) *seal.Outline { return i.Outline })
		if err != nil {
			return nil, e.source.checkResult(err)
		}
		for _, leaf := range outline.Leaves {
			pack.ids = append(pack.ids, ledger.ComputePackedID(leaf))
		}
		pack.salts, prove = outline.Salts, outline.NewProver()
		return pack, nil
	}
	message, err := assembleMessage(e.source.state.LedgerID, e.entries)
	if err != nil {
		return nil, err
	}
	if !message.IsProvedByOneEntry() {
		pack.entries = e.entries
	}
	records, prove, err := message.DecodeRecords()
	for _, record := range records {
		pack.ids, pack.salts = append(pack.ids, record.ID), append(pack.salts, record.IDSalt)
	}
	return pack, err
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
	if stored != nil && stored.Details.Shared != nil {
		return nil, ErrShared
	} else if stored == nil || !stored.IsPacked {
		return e.buildReceipt(e.selectReceiptEntries(), nil)
	}
	pack, err := e.openPack(stored)
	if err != nil {
		return nil, err
	}
	proof, err := pack.proveRecord(slices.Index(pack.ids, stored.ID))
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
	stored, e, err := r.findEvidence(id)
	if err != nil {
		return nil, err
	} else if stored.Details.Shared != nil {
		return nil, ErrShared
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
