package replica

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// Fence is what a replica has promised by certifying a succession.
type Fence struct {
	// Height is that of the succession. The replica votes for no block up to it.
	Height uint64 `json:"height"`
	// KeptHash is zero, or the uncertified block before the succession that the replica has signed.
	KeptHash ledger.Hash `json:"kept_hash"`
}

func (s *Storage) loadFence() error {
	data, err := vfs.ReadFile(s.Directory, datadir.FenceName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err == nil {
		err = json.Unmarshal(data, &s.fence)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", datadir.FenceName, err)
	}
	return nil
}

// GetFence returns the zero value unless the replica has certified a succession.
func (s *Storage) GetFence() Fence { return s.fence }

// ListPendingSuccessions returns the hashes of the setting successions that the stored chain lacks.
func (s *Storage) ListPendingSuccessions() []ledger.Hash {
	hashes := s.Blocks.Genesis().ListSuccessions()
	if len(hashes) == 0 {
		return nil
	}
	for _, block := range s.Blocks.GetTransitions(s.Blocks.Tip().Height) {
		if _, isSuccession := block.Change.GetLostGroup(); isSuccession {
			hashes = slices.DeleteFunc(hashes, func(hash ledger.Hash) bool { return hash == block.Header.Hash() || hash == block.Header.PreviousHash })
		}
	}
	return hashes
}

// IsFenced reports whether the replica awaits a succession, and so must sign no block. An empty or
// restored data_dir lacks the Fence, so the settings, which must precede a certification, count too.
func (s *Storage) IsFenced() bool {
	s.hasAllSuccessions = s.hasAllSuccessions || len(s.ListPendingSuccessions()) == 0
	return !s.hasAllSuccessions || s.Blocks.Tip().Height < s.fence.Height
}

// SaveFence durably replaces the fence. It must precede the replica's signature of a succession.
func (s *Storage) SaveFence(fence Fence) error {
	data, err := json.Marshal(fence)
	if err == nil {
		err = vfs.ReplaceFile(s.Directory, datadir.FenceName, data)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", datadir.FenceName, err)
	}
	s.fence = fence
	return nil
}

// MayLackSignedBlock reports whether the replica can have signed a block after its tip that GetSignedBlock
// does not return. Recovery on an empty disk restores the consensus state, but no signed block.
func (s *Storage) MayLackSignedBlock() bool {
	height := s.Blocks.Tip().Height + 1
	return !s.isInitialized || s.state.Consensus.Height > height || s.state.Consensus.HasLostDiskAt(height)
}

// GetSignedBlock returns nil, or the block after the tip that the replica has signed.
func (s *Storage) GetSignedBlock() *ledger.Block {
	if block := s.state.Block; block != nil && block.Header.Height == s.Blocks.Tip().Height+1 {
		return block
	}
	return nil
}
