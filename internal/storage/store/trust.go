package store

import (
	"fmt"
	"slices"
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
			return newTrustError(block.Header.Height, err)
		}
	}
	if height := genesis.GetTrustedHeight(); height < r.firstHeight {
		isEqual, isKnown, err := r.ComparePrunedHash(height, genesis.GetTrustedHash())
		if isKnown && !isEqual {
			return newTrustError(height, fmt.Errorf("%w: its hash was not %s", ledger.ErrUntrusted, genesis.GetTrustedHash()))
		}
		return err
	}
	return nil
}

func newTrustError(height uint64, cause error) error {
	return fmt.Errorf("stored block %d %w; correct trusted_checkpoint, or move the directory ledger aside to fetch the trusted chain", height, cause)
}

// GetMajorityRotationHeight returns the height of the latest change that retired the keys of a
// majority of some group's replicas, or 0. The resolution of a fork ends with such a change.
func (s *Store) GetMajorityRotationHeight() (height uint64) {
	groups := s.options.Genesis.Configuration.Groups
	for _, block := range s.published.Load().transitions {
		for index, next := range block.Change.Groups {
			if next == nil {
				continue
			}
			retired := slices.DeleteFunc(slices.Clone(groups[index].Replicas), func(replica ledger.Server) bool {
				return slices.ContainsFunc(next.Replicas, func(kept ledger.Server) bool { return kept.PublicKey == replica.PublicKey })
			})
			if len(retired) >= groups[index].MajoritySize() {
				height = block.Header.Height
			}
			groups[index] = *next
		}
	}
	return height
}

// NeedsComparison reports whether data that was derived from the block of height must be refused if that block's hash is unknown.
func (s *Store) NeedsComparison(height uint64) bool {
	return s.options.MinComparedHeight > 0 && height >= s.options.MinComparedHeight
}
