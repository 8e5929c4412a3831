package ledger

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
)

// Receipt proves to a holder of the genesis file that an entry is saved.
// Without Authorship it says nothing about the author, and any member can
// produce it.
type Receipt struct {
	Version  int  `json:"version"`
	LedgerID Hash `json:"ledger_id"`
	EntryID  Hash `json:"id"`
	Entry
	// Index is the entry's index in its block, and Proof its RFC 6962 audit path.
	Index int    `json:"index"`
	Proof []Hash `json:"proof"`
	// Checkpoint proves the header of the entry's block.
	Checkpoint Checkpoint  `json:"checkpoint"`
	Authorship *Authorship `json:"authorship,omitempty"`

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
	ids := computeEntryIDs(block.Entries)
	proof, err := proveInclusion(ids, index)
	if err != nil {
		return nil, err
	}
	entry := block.Entries[index]
	entry.Payload = append([]byte{}, entry.Payload...)
	r := &Receipt{
		Version: FormatVersion, LedgerID: ledgerID, EntryID: ids[index], Entry: entry, Index: index, Proof: proof,
		Checkpoint: Checkpoint{Header: block.Header, Certificate: block.Certificate},
	}
	for _, transition := range transitions {
		if height := transition.Header.Height; height < block.Header.Height {
			r.Checkpoint.Transitions = append(r.Checkpoint.Transitions, transition.StripEntries())
		} else if height > block.Header.Height {
			r.laterTransitions = append(r.laterTransitions, transition.StripEntries())
		}
	}
	if block.Change != nil {
		r.Checkpoint.Transitions = append(r.Checkpoint.Transitions, block.StripEntries())
	}
	return r, nil
}

// ParseReceipt decodes a receipt without verifying it.
func ParseReceipt(data []byte) (*Receipt, error) {
	r := new(Receipt)
	if err := r.UnmarshalJSON(data); err != nil {
		return nil, err
	}
	return r, nil
}

// Verify checks every field of the receipt against genesis.
func (r *Receipt) Verify(genesis *Genesis) error {
	if err := checkVersion(r.Version, FormatVersion); err != nil {
		return err
	}
	if id := genesis.LedgerID(); r.LedgerID != id {
		return fmt.Errorf("receipt has ledger_id %s, but the genesis has ledger ID %s", r.LedgerID, id)
	}
	if id := r.ID(); r.EntryID != id {
		return fmt.Errorf("receipt has id %s, but its public_key and payload hash to %s", r.EntryID, id)
	}
	header := &r.Checkpoint.Header
	if verifyInclusion(header, r.EntryID, r.Index, r.Proof) != nil {
		return fmt.Errorf("proof does not show entry %s at index %d of block %d", r.EntryID, r.Index, header.Height)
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

// UnmarshalJSON implements [json.Unmarshaler]. Whitespace and field order are
// free. Any other deviation from the receipt's own encoding is an error, such
// as an omitted zero or nonzero padding bits in base64.
func (r *Receipt) UnmarshalJSON(data []byte) error {
	type receiptJSON Receipt
	var form receiptJSON
	if err := decodeDocument("receipt", data, &form, &form.Version, FormatVersion); err != nil {
		return err
	}
	canonical, err := json.Marshal(form)
	if err != nil {
		return err
	}
	actual, actualErr := decodeTree(data)
	expected, expectedErr := decodeTree(canonical)
	if err := cmp.Or(actualErr, expectedErr); err != nil {
		return err
	}
	if !reflect.DeepEqual(actual, expected) {
		return errors.New("decode receipt: a field is missing or is not in its canonical form")
	}
	*r = Receipt(form)
	return nil
}

func decodeTree(data []byte) (tree any, err error) {
	input := json.NewDecoder(bytes.NewReader(data))
	input.UseNumber()
	err = input.Decode(&tree)
	return tree, err
}
