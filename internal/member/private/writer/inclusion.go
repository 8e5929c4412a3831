package writer

// The archive of sent records decides about each block once, so it lacks a public entry whose request
// is repeated after that scan. The outbox stores the proof of such an entry with its submission.

import (
	"cmp"
	"errors"
	"fmt"

	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/ledger"
)

// attachInclusion completes a result of findSaved before it is stored.
func (t *tracker) attachInclusion(saved *outbox.Request) error {
	if saved.Kind != outbox.KindPublic || t.sent.hasRecord(saved.RecordID) {
		return nil
	}
	location := saved.Progress.Location
	if location.Height > t.store.Tip().Height { // The ledger copy is being fetched again.
		return nil
	}
	block, err := t.store.ReadBlock(location.Height)
	if errors.Is(err, store.ErrPruned) {
		return nil
	} else if err != nil {
		return fmt.Errorf("read block %d for the proof of a repeated entry: %w", location.Height, err)
	}
	entries, err := block.ProveEntries([]int{location.Index})
	if err != nil {
		return err
	}
	header, err := (&ledger.Checkpoint{Header: block.Header, Certificate: block.Certificate}).MarshalBinary()
	saved.Inclusion = &outbox.Inclusion{Header: header, Proof: entries[0].Proof}
	return err
}

// BuildStoredReceipt returns the receipt of an entry whose proof the outbox has, or ErrNotFound.
func (t *tracker) BuildStoredReceipt(entryID ledger.Hash) (*ledger.Receipt, error) {
	stored, err := t.outbox.FindRequest(entryID)
	if err != nil || stored.Inclusion == nil || stored.Body == nil || stored.RecordID != entryID {
		return nil, cmp.Or(err, ErrNotFound)
	}
	location, tip := stored.Progress.Location, t.store.Tip()
	if location.Height > tip.Height { // The ledger copy may lack changes that precede the block.
		return nil, ErrNotFound
	}
	var certified ledger.Checkpoint
	if err := certified.UnmarshalBinary(stored.Inclusion.Header); err != nil {
		return nil, fmt.Errorf("decode the stored header of block %d: %w", location.Height, err)
	}
	entry := ledger.Entry{PublicKey: derivePublicKey(findKeySeed(stored, entryID)), Payload: stored.Body}
	return ledger.NewRecordReceipt(tip.LedgerID, t.store.GetTransitions(tip.Height), ledger.Inclusion{
		Headers: []ledger.CertifiedHeader{{Header: certified.Header, Certificate: certified.Certificate}},
		Entries: []ledger.IncludedEntry{{Entry: entry, Height: location.Height, Index: location.Index, Proof: stored.Inclusion.Proof}},
	}, nil), nil
}
