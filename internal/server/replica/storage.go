package replica

import (
	"errors"
	"fmt"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/protocol/consensus"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// stateVersion is the format version of durableState. Earlier ones differ only in their candidate:
// version 1 always has a version1.Candidate, and versions 2 and 3 a version2.Candidate.
const stateVersion = 4

// durableState is what a replica syncs to disk before it signs anything.
type durableState struct {
	Version int `cbor:"0,keyasint"`
	// Consensus has the votes, the lock and the decision of the current height.
	Consensus consensus.State `cbor:"1,keyasint"`
	// Block is the decided block before it has a certificate.
	Block *ledger.Block `cbor:"2,keyasint,omitzero"`
}

// Storage is a replica's data directory: its blocks and its consensus state.
type Storage struct {
	// Blocks holds the certified chain.
	Blocks *store.Store
	// Directory is the data directory.
	Directory vfs.FS

	genesis   *ledger.Genesis
	stateFile *store.StateFile
	state     durableState
	fence     Fence
	// hasAllSuccessions caches an empty result of ListPendingSuccessions.
	hasAllSuccessions bool
	// isInitialized is false for an empty disk, which may have lost votes.
	isInitialized bool
	// isRestored is true while the directory has restoredFileName.
	isRestored bool
	// hasUnsyncedBlocks is true if Blocks has appends that may not be durable.
	hasUnsyncedBlocks bool
	timer             syncTimer
}

// OpenStorage opens or creates the files of a replica in directory.
func OpenStorage(directory vfs.FS, genesis *ledger.Genesis) (*Storage, error) {
	return OpenStorageWithWindow(directory, genesis, store.Options{})
}

// OpenStorageWithWindow is OpenStorage with the retention of options.
func OpenStorageWithWindow(directory vfs.FS, genesis *ledger.Genesis, options store.Options) (*Storage, error) {
	options.Genesis, options.DiscardsCache = genesis, true
	ledgerDirectory, err := directory.Sub("ledger")
	if err != nil {
		return nil, err
	}
	blocks, err := store.Open(ledgerDirectory, options)
	if err != nil {
		return nil, err
	}
	masked := vfs.NewSectorMask(directory)
	stateFile, data, err := store.OpenStateFile(masked, "consensus")
	if err != nil {
		return nil, errors.Join(err, blocks.Close())
	}
	s := &Storage{Blocks: blocks, Directory: directory, genesis: genesis, stateFile: stateFile, isInitialized: data != nil, hasUnsyncedBlocks: true}
	if err := errors.Join(masked.OverwriteBadSectors(), s.loadFence()); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	if s.isInitialized {
		if s.state, err = decodeState(data); err != nil {
			return nil, errors.Join(err, s.Close())
		}
	}
	return s, nil
}

func decodeState(data []byte) (durableState, error) {
	var state durableState
	err := codec.Unmarshal(data, &state)
	if state.Version < 1 || state.Version > stateVersion {
		return durableState{}, fmt.Errorf("consensus state has format version %d, and this release reads versions 1 to %d", state.Version, stateVersion)
	}
	return state, err
}

// Initialize marks empty storage as that of a replica that has never voted. It is
// correct only before the first start with a new key.
func (s *Storage) Initialize() error {
	if s.isInitialized || s.Blocks.Tip().Height > 0 {
		return errors.New("the data directory is already initialized")
	}
	return s.saveState(consensus.State{}, nil)
}

// IsInitialized is false for an empty or restored disk until recovery has saved a state.
func (s *Storage) IsInitialized() bool { return s.isInitialized }

// saveState durably replaces the state. The blocks are synced first, because the
// old state may be the only other copy of the latest block.
func (s *Storage) saveState(state consensus.State, block *ledger.Block) error {
	if err := s.SyncBlocks(); err != nil {
		return err
	}
	next := durableState{Version: stateVersion, Consensus: state, Block: block}
	if err := s.timer.timeSync(func() error { return s.stateFile.Save(codec.Marshal(&next)) }); err != nil {
		return fmt.Errorf("save the consensus state of height %d: %w", state.Height, err)
	}
	s.state, s.isInitialized = next, true
	return nil
}

func (s *Storage) appendBlock(block *ledger.Block, tip ledger.Tip) error {
	s.hasUnsyncedBlocks = true
	if err := s.Blocks.Append(block, tip); err != nil {
		return fmt.Errorf("store block %d: %w", tip.Height, err)
	}
	return nil
}

// SyncBlocks makes the appended blocks durable.
func (s *Storage) SyncBlocks() error {
	if !s.hasUnsyncedBlocks {
		return nil
	}
	if err := s.timer.timeSync(s.Blocks.Sync); err != nil {
		return fmt.Errorf("sync the ledger: %w", err)
	}
	s.hasUnsyncedBlocks = false
	return nil
}

// Close closes the files.
func (s *Storage) Close() error { return errors.Join(s.stateFile.Close(), s.Blocks.Close()) }
