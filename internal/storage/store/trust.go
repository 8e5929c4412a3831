package store

import (
	"fmt"
	"sort"

	"meridian.example/meridian/ledger"
)

// checkTrustedCheckpoint refuses a recovered chain that contradicts the trusted checkpoint. Its
// blocks were verified when they were stored, but possibly under an earlier checkpoint or none.
func (r *recovery) checkTrustedCheckpoint() error {
	genesis := r.options.Genesis
	if genesis.GetTrustedHeight() == 0 || r.tipBlock == nil {
		return nil
	}
	blocks := append([]*ledger.Block{r.tipBlock}, r.transitions...)
	if height := max(genesis.GetTrustedHeight(), r.firstHeight); height < r.tip.Height {
		// The repair of a damaged block verifies its replacement.
		if block, err := r.loadBlock(height); err == nil {
			blocks = append(blocks, block)
		} else if !isDamage(err) {
			return err
		}
	}
	for _, block := range blocks {
		sequence := sort.Search(len(r.transitions), func(index int) bool { return r.transitions[index].Header.Height >= block.Header.Height })
		if err := genesis.CheckTrust(&block.Header, uint64(sequence)); err != nil {
			return fmt.Errorf("stored block %d %w; correct trusted_checkpoint, or move the directory ledger aside to fetch the trusted chain", block.Header.Height, err)
		}
	}
	return nil
}
