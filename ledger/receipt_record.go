package ledger

import (
	"errors"
	"fmt"
	"slices"
)

// RecordProof lists the entries that give a sealed record its ID and its time. An entry of a pack
// commits to the record. That a further entry of an unpacked record belongs to the first is
// encrypted, so only a disclosure proves it.
type RecordProof struct {
	// EntryCount is the number of listed entries. The record may have more.
	EntryCount int `json:"entry_count"`
	// Inclusion lists one entry of a pack, or all of a pack of version 1 in the pack's order.
	// Otherwise the first entry is followed by others in ledger order.
	Inclusion
	Pack *PackProof `json:"pack,omitempty"`
}

// IsCommitmentOnly reports whether EntryID is that of a packed record. The receipt then proves that
// a saved entry commits to the ID, but neither that the record's body is saved nor that no earlier
// entry did so.
func (r *Receipt) IsCommitmentOnly() bool { return r.Record != nil && r.Record.Pack != nil }

// GetProvedPosition returns the block and the index that a verified receipt proves for EntryID.
// For an unpacked record they are those of its first entry, because nothing public ties
// a further entry to it.
func (r *Receipt) GetProvedPosition() (checkpoint *Checkpoint, index int) {
	if r.Record != nil && r.Record.Pack == nil && len(r.Record.Entries) > 0 {
		first := r.Record.Entries[0]
		for _, certified := range r.Record.Headers {
			if certified.Header.Height == first.Height {
				transitions := slices.DeleteFunc(slices.Clone(r.Checkpoint.Transitions), func(block *Block) bool { return block == nil || block.Header.Height > first.Height })
				return &Checkpoint{Transitions: transitions, Header: certified.Header, Certificate: certified.Certificate}, first.Index
			}
		}
	}
	return &r.Checkpoint, r.Index
}

func (r *Receipt) verifyRecord(genesis *Genesis) error {
	history, record := NewHistory(genesis), r.Record
	if err := history.ApplyTransitions(r.Checkpoint.Transitions...); err != nil {
		return err
	}
	if err := history.VerifyInclusion(&record.Inclusion); err != nil {
		return err
	}
	switch {
	case record.EntryCount != len(record.Entries):
		return fmt.Errorf("entry_count is %d, but %d entries are listed", record.EntryCount, len(record.Entries))
	case record.Entries[0].ID() != r.ID():
		return errors.New("the first entry differs from the receipt's public_key and payload")
	case record.GetLastHeader().Header.Hash() != r.Checkpoint.Header.Hash():
		return errors.New("the last header differs from the checkpoint's")
	case record.Pack == nil && !slices.IsSortedFunc(record.Entries[1:], IncludedEntry.ComparePosition):
		return errors.New("the entries after the first are not in ledger order")
	case record.Pack == nil:
		return nil
	case r.Authorship != nil:
		// Whoever has seen the leaf can commit to it in entries of their own.
		return errors.New("only a disclosure can prove the author of a packed record")
	case ComputePackedID(record.Pack.Leaf) != r.EntryID:
		return fmt.Errorf("the leaf has ID %s, expected %s", ComputePackedID(record.Pack.Leaf), r.EntryID)
	}
	return record.Pack.Verify(r.LedgerID, record.Entries)
}
