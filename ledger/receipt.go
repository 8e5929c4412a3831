package ledger

import (
	"fmt"
	"slices"
)

// recordReceiptVersion is the version of a receipt with a Record.
const recordReceiptVersion = 2

// Receipt proves to a holder of the genesis file that an entry is saved which has EntryID, or
// commits to it. Without Authorship it says nothing about the author, and any member can produce it.
type Receipt struct {
	Version  int  `json:"version"`
	LedgerID Hash `json:"ledger_id"`
	// EntryID is the ID of Entry, or of the packed record that Record proves.
	EntryID Hash `json:"id"`
	// Entry is the first entry of Record, if there is one.
	Entry
	// Index, Proof (an RFC 6962 audit path) and Checkpoint locate the entry, or the last one
	// that Record lists. Anybody can add that one; see [Receipt.GetProvedPosition].
	Index      int        `json:"index"`
	Proof      []Hash     `json:"proof"`
	Checkpoint Checkpoint `json:"checkpoint"`
	// OmittedTransitionCount is the number of transitions that precede those of Checkpoint; see [Receipt.OmitTransitions].
	OmittedTransitionCount int `json:"omitted_transition_count,omitempty"`
	// Record is set for a packed record and for a record that was completed after the block
	// of its first entry.
	Record     *RecordProof `json:"record,omitempty"`
	Authorship *Authorship  `json:"authorship,omitempty"`

	// laterTransitions follow the entry's block. AddAuthorship may need them.
	laterTransitions []*Block
}

// NewReceipt returns the receipt of block.Entries[index]. transitions are the
// chain's blocks with a change, in order, at least up to block. Pass the later
// ones too if AddAuthorship may be called with a key that is newer than block.
func NewReceipt(ledgerID Hash, transitions []*Block, block *Block, index int) (*Receipt, error) {
	if index < 0 || index >= len(block.Entries) {
		return nil, fmt.Errorf("index %d is out of range: block %d has %d entries", index, block.Header.Height, len(block.Entries))
	}
	entries, err := block.ProveEntries([]int{index})
	if err != nil {
		return nil, err
	}
	isBlock := func(transition *Block) bool { return transition.Header.Height == block.Header.Height }
	if block.Change != nil && !slices.ContainsFunc(transitions, isBlock) {
		transitions = append(slices.Clip(transitions), block)
	}
	return NewRecordReceipt(ledgerID, transitions, Inclusion{[]CertifiedHeader{{block.Header, block.Certificate}}, entries}, nil), nil
}

// NewRecordReceipt is NewReceipt for the entries that a [RecordProof] lists.
// pack is nil unless the record is packed.
func NewRecordReceipt(ledgerID Hash, transitions []*Block, inclusion Inclusion, pack *PackProof) *Receipt {
	first, last, header := inclusion.Entries[0].Entry, inclusion.GetLastEntry(), inclusion.GetLastHeader()
	first.Payload = append([]byte{}, first.Payload...)
	r := &Receipt{
		Version: FormatVersion, LedgerID: ledgerID, EntryID: first.ID(), Entry: first, Index: last.Index, Proof: last.Proof,
		Checkpoint: Checkpoint{Header: header.Header, Certificate: header.Certificate},
	}
	if pack != nil {
		r.EntryID = ComputePackedID(pack.Leaf)
	} else {
		inclusion.Entries = slices.Clone(inclusion.Entries)
		slices.SortFunc(inclusion.Entries[1:], IncludedEntry.ComparePosition)
	}
	if pack != nil || len(inclusion.Entries) > 1 {
		r.Version, r.Record = recordReceiptVersion, &RecordProof{EntryCount: len(inclusion.Entries), Inclusion: inclusion, Pack: pack}
	}
	for _, transition := range transitions {
		if transition.Header.Height <= last.Height {
			r.Checkpoint.Transitions = append(r.Checkpoint.Transitions, transition.StripEntries())
		} else {
			r.laterTransitions = append(r.laterTransitions, transition.StripEntries())
		}
	}
	return r
}

// OmitTransitions removes the transitions up to trustedHeight, so that the size of the receipt does not
// depend on them. It then verifies only with a trusted checkpoint of at least that height.
func (r *Receipt) OmitTransitions(trustedHeight uint64) {
	remaining, count := OmitTrustedTransitions(r.Checkpoint.Transitions, trustedHeight)
	r.Checkpoint.Transitions, r.OmittedTransitionCount = remaining, r.OmittedTransitionCount+count
}

// ParseReceipt decodes a receipt without verifying it.
func ParseReceipt(data []byte) (*Receipt, error) {
	r := new(Receipt)
	if err := r.UnmarshalJSON(data); err != nil {
		return nil, err
	}
	return r, nil
}

// Verify checks every field of the receipt against genesis. It first restores any omitted transitions
// from the trusted checkpoint of genesis, which the other methods need.
func (r *Receipt) Verify(genesis *Genesis) error {
	if err := checkVersion(r.Version, recordReceiptVersion); err != nil {
		return err
	}
	if (r.Version == recordReceiptVersion) != (r.Record != nil) {
		return fmt.Errorf("receipt has version %d, but exactly those of version %d have a record", r.Version, recordReceiptVersion)
	}
	if id := genesis.LedgerID(); r.LedgerID != id {
		return fmt.Errorf("receipt has ledger_id %s, but the genesis has ledger ID %s", r.LedgerID, id)
	}
	if omitted, err := genesis.GetTrustedTransitions(0, r.OmittedTransitionCount); err != nil {
		return err
	} else if len(omitted) > 0 {
		r.Checkpoint.Transitions, r.OmittedTransitionCount = slices.Concat(omitted, r.Checkpoint.Transitions), 0
	}
	if err := r.verifyEntries(genesis); err != nil {
		return err
	}
	tip, configuration, err := r.Checkpoint.verifyHeader(genesis)
	if err != nil || r.Authorship == nil {
		return err
	}
	if err := r.verifyAuthorship(configuration, tip); err != nil {
		return fmt.Errorf("authorship: %w", err)
	}
	return nil
}

func (r *Receipt) verifyEntries(genesis *Genesis) error {
	if id := r.ID(); r.EntryID != id && (r.Record == nil || r.Record.Pack == nil) {
		return fmt.Errorf("receipt has id %s, but its public_key and payload hash to %s", r.EntryID, id)
	}
	locatedID := r.EntryID
	if r.Record != nil {
		if err := r.verifyRecord(genesis); err != nil {
			return fmt.Errorf("record: %w", err)
		}
		locatedID = r.Record.GetLastEntry().ID()
	}
	if header := &r.Checkpoint.Header; verifyInclusion(header, locatedID, r.Index, r.Proof) != nil {
		return fmt.Errorf("proof does not show entry %s at index %d of block %d", locatedID, r.Index, header.Height)
	}
	return nil
}

// UnmarshalJSON implements [json.Unmarshaler] as [DecodeCanonicalJSON] does.
func (r *Receipt) UnmarshalJSON(data []byte) error {
	type receiptJSON Receipt
	var form receiptJSON
	if err := decodeDocument("receipt", data, &form, &form.Version, recordReceiptVersion); err != nil {
		return err
	}
	if err := checkCanonicalJSON(data, form); err != nil {
		return fmt.Errorf("decode receipt: %w", err)
	}
	*r = Receipt(form)
	return nil
}
