package ledger

import (
	"cmp"
	"fmt"
	"slices"
)

// Tip is a verified position in the chain.
type Tip struct {
	LedgerID Hash
	// Height and Round are those of the last block, or 0 before the first.
	Height, Round uint64
	// Hash is the last block's hash, or LedgerID before the first.
	Hash Hash
	// Configuration is in force for Height+1.
	Configuration *Configuration
}

// Extend verifies that block is the certified successor of t and returns the
// position after it. On error it returns t.
func (t Tip) Extend(block *Block) (Tip, error) {
	tip, _, err := t.ExtendAndSummarize(block)
	return tip, err
}

// ExtendAndSummarize is Extend followed by Block.Summarize, but hashes the entries once.
func (t Tip) ExtendAndSummarize(block *Block) (Tip, *Summary, error) {
	if err := t.verifySuccessor(&block.Header, block.Certificate); err != nil {
		return t, nil, err
	}
	if _, err := block.computeEntriesSize(); err != nil {
		return t, nil, err
	}
	summary := block.Summarize()
	if err := cmp.Or(summary.VerifyBody(), block.checkChangeHash()); err != nil {
		return t, nil, err
	}
	tip, err := t.applyHeader(&block.Header, block.Change)
	return tip, summary, err
}

// SkipTo verifies a checkpoint above t, starting from t's configuration, and returns its
// position. It ignores the transitions up to t.
func (t Tip) SkipTo(c *Checkpoint) (Tip, error) {
	later := slices.DeleteFunc(slices.Clone(c.Transitions), func(block *Block) bool { return block != nil && block.Header.Height <= t.Height })
	var last *Block
	if count := len(later); count > 0 && c.Header.HasChange() {
		later, last = later[:count-1], later[count-1]
	}
	if c.Header.HasChange() && (last == nil || last.Header.Hash() != c.Header.Hash()) {
		return t, fmt.Errorf("block %d has a change, but is not the checkpoint's last transition", c.Header.Height)
	}
	tip, err := t.applyTransitions(later)
	if err == nil {
		err = tip.verifyDescendant(&c.Header, c.Certificate)
	}
	if err != nil {
		return t, err
	}
	if last != nil {
		return tip.ApplyTransition(last)
	}
	return tip.applyHeader(&c.Header, nil)
}

func (t Tip) checkHeight(h *Header) error {
	if h.Height != t.Height+1 {
		return fmt.Errorf("block has height %d, expected %d", h.Height, t.Height+1)
	}
	return nil
}

func (t Tip) verifySuccessor(h *Header, certificate Certificate) error {
	if err := t.checkHeight(h); err != nil {
		return err
	}
	return t.verifyDescendant(h, certificate)
}

// verifyDescendant checks that t's configuration certified h at any later height.
func (t Tip) verifyDescendant(h *Header, certificate Certificate) error {
	if err := t.checkDescendant(h); err != nil {
		return err
	}
	if err := certificate.Verify(t.Configuration, h.Hash()); err != nil {
		return fmt.Errorf("block %d: %w", h.Height, err)
	}
	return nil
}

// PreviewBlock is Extend without the check of the certificate.
func (t Tip) PreviewBlock(block *Block) (Tip, error) {
	if err := cmp.Or(t.checkHeight(&block.Header), t.checkDescendant(&block.Header), block.VerifyBody()); err != nil {
		return t, err
	}
	return t.applyHeader(&block.Header, block.Change)
}

func (t Tip) checkDescendant(h *Header) error {
	c := t.Configuration
	switch {
	case h.Height <= t.Height:
		return fmt.Errorf("block has height %d, expected more than %d", h.Height, t.Height)
	case h.Round <= t.Round:
		return fmt.Errorf("block %d has round %d, expected more than %d", h.Height, h.Round, t.Round)
	case h.Height == t.Height+1 && h.PreviousHash != t.Hash:
		return fmt.Errorf("block %d has previous_hash %s, expected %s", h.Height, h.PreviousHash, t.Hash)
	case h.ConfigurationHash != c.Hash():
		return fmt.Errorf("block %d has configuration_hash %s, expected %s", h.Height, h.ConfigurationHash, c.Hash())
	case h.HasChange() == (h.NextConfigurationHash == h.ConfigurationHash):
		return fmt.Errorf("block %d has change_hash %s, which contradicts next_configuration_hash %s", h.Height, h.ChangeHash, h.NextConfigurationHash)
	case uint64(h.EntryCount) > uint64(c.Parameters.RoundCapacity):
		return fmt.Errorf("block %d has entry_count %d, expected at most %d", h.Height, h.EntryCount, c.Parameters.RoundCapacity)
	}
	if err := cmp.Or(h.validate(), c.trusted.checkHeader(h, c.Sequence)); err != nil {
		return fmt.Errorf("block %d: %w", h.Height, err)
	}
	return nil
}

// applyHeader returns the position after a verified header and its change.
func (t Tip) applyHeader(h *Header, change *Change) (Tip, error) {
	next := t.Configuration
	if change != nil {
		var err error
		if next, err = next.applyChange(h, change); err != nil {
			return t, fmt.Errorf("block %d: %w", h.Height, err)
		}
		if next.Hash() != h.NextConfigurationHash {
			return t, fmt.Errorf("block %d has next_configuration_hash %s, expected %s", h.Height, h.NextConfigurationHash, next.Hash())
		}
	}
	return Tip{LedgerID: t.LedgerID, Height: h.Height, Round: h.Round, Hash: h.Hash(), Configuration: next}, nil
}

// ApplyTransition verifies the first block after t that has a change, at any
// height, and returns the position after it. The block's entries must be
// stripped. No transition can be omitted, because each is certified under the
// configuration that its predecessor produces. On error it returns t.
func (t Tip) ApplyTransition(block *Block) (Tip, error) {
	if block == nil || block.Change == nil || len(block.Entries) > 0 {
		return t, fmt.Errorf("transition after height %d must have a change and no entries", t.Height)
	}
	if err := t.verifyDescendant(&block.Header, block.Certificate); err != nil {
		return t, err
	}
	if err := block.checkChangeHash(); err != nil {
		return t, err
	}
	return t.applyHeader(&block.Header, block.Change)
}

func (t Tip) applyTransitions(blocks []*Block) (Tip, error) {
	for _, block := range blocks {
		var err error
		if t, err = t.ApplyTransition(block); err != nil {
			return Tip{}, err
		}
	}
	return t, nil
}
