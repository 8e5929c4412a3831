// Package inbox finds the records that are sealed to a member in its own copy of the
// ledger, and keeps them on disk. It never uses the network.
//
// The inbox is a deterministic function of the ledger and the member's keys. Records
// are ordered by the position of the entry that completed them, and that position is
// their cursor, so a rebuilt inbox has the same order and the same cursors.
//
// Both data files are append-only, and a state file commits their lengths; whatever
// follows after a crash is overwritten. Incomplete records are only on disk, so no
// sender can exhaust memory or evict another sender's fragments.
package inbox

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

const (
	formatVersion = 1

	stateFileName    = "state"
	trieFileName     = "trie"
	sequenceFileName = "sequence"
)

// ErrDamaged reports a corrupt inbox file. The next ScanBlocks rebuilds the inbox if
// the ledger copy still has every block that the inbox has scanned.
var ErrDamaged = errors.New("inbox is damaged")

// Ledger is the part of *store.Store that the inbox reads.
type Ledger interface {
	Tip() ledger.Tip
	FirstHeight() uint64
	ReadBlock(height uint64) (*ledger.Block, error)
	GetTransitions(height uint64) []*ledger.Block
}

// Options configures an Inbox. All fields are required.
type Options struct {
	// FS is the inbox directory. The caller closes it.
	FS      vfs.FS
	Ledger  Ledger
	Genesis *ledger.Genesis
	Keyring *config.Keyring
	// Pause is called before each short slice of work.
	Pause func()
}

// state is the content of the state file.
type state struct {
	_        struct{} `cbor:",toarray"`
	Version  uint8
	LedgerID ledger.Hash
	// The blocks from FirstHeight to Height are scanned; both are 0 before the first.
	FirstHeight, Height uint64
	MissedHeight        uint64
	RecordCount         uint64
	Trie                trieExtent
}

// Progress describes how far the inbox has scanned the ledger.
type Progress struct {
	Height      uint64
	RecordCount uint64
	// MissedHeight is the first height that was pruned before it was scanned, or 0.
	MissedHeight uint64
	// Err is the error of the latest ScanBlocks.
	Err error
}

// snapshot is what readers see. Its records are durable; its height may not be.
type snapshot struct {
	state
	err     error
	changed chan struct{}
}

// Inbox holds a member's received records. One goroutine calls ScanBlocks and Close;
// the other methods are safe for concurrent use.
type Inbox struct {
	options                Options
	stateFile              *store.StateFile
	trieFile, sequenceFile vfs.File
	current                atomic.Pointer[snapshot]
	isDamaged              atomic.Bool
	durableHeight          atomic.Uint64
	// resetMutex keeps readers out while the files are emptied.
	resetMutex sync.RWMutex

	// The remaining fields belong to the scanning goroutine. roster is in force for
	// the next height to be scanned, or nil.
	roster *roster
	// saved is the content of the state file, unless isSaveUncertain.
	saved           state
	isSaveUncertain bool
}

// Open opens or creates an inbox. Its duration does not depend on the inbox's size.
func Open(options Options) (*Inbox, error) {
	b := &Inbox{options: options}
	if err := b.openFiles(); err != nil {
		return nil, errors.Join(err, b.closeFiles())
	}
	return b, nil
}

func (b *Inbox) openFiles() (err error) {
	var data []byte
	if b.stateFile, data, err = store.OpenStateFile(b.options.FS, stateFileName); err != nil {
		return err
	}
	if b.trieFile, err = b.options.FS.OpenOrCreate(trieFileName); err != nil {
		return err
	}
	if b.sequenceFile, err = b.options.FS.OpenOrCreate(sequenceFileName); err != nil {
		return err
	}
	if err := errors.Join(b.trieFile.DiscardCache(), b.sequenceFile.DiscardCache(), b.options.FS.Sync()); err != nil {
		return err
	}
	if data == nil {
		size, err := b.trieFile.Size()
		if err != nil {
			return err
		}
		if size > 0 && b.options.Ledger.FirstHeight() > 1 {
			return b.explainDamage(fmt.Errorf("%w: its state file is unreadable", ErrDamaged))
		}
		return b.resetFiles()
	}
	if b.saved, err = decodeState(data, b.options.Ledger.Tip().LedgerID); err != nil {
		return err
	}
	b.durableHeight.Store(b.saved.Height)
	b.publishState(b.saved, nil)
	return nil
}

func decodeState(data []byte, ledgerID ledger.Hash) (decoded state, err error) {
	switch err := codec.Unmarshal(data, &decoded); {
	case err != nil:
		return state{}, fmt.Errorf("inbox state is not in format version %d: %w", formatVersion, err)
	case decoded.Version != formatVersion:
		return state{}, fmt.Errorf("inbox has format version %d, expected %d", decoded.Version, formatVersion)
	case decoded.LedgerID != ledgerID:
		return state{}, fmt.Errorf("inbox belongs to ledger %s, expected %s", decoded.LedgerID, ledgerID)
	}
	return decoded, nil
}

func (b *Inbox) explainDamage(err error) error {
	return fmt.Errorf("%w; the ledger copy starts at height %d and cannot rebuild it: restore the inbox directory from a backup, or move it away to start again at that height",
		err, b.options.Ledger.FirstHeight())
}

// resetFiles empties the inbox.
func (b *Inbox) resetFiles() error {
	b.resetMutex.Lock()
	defer b.resetMutex.Unlock()
	empty := state{Version: formatVersion, LedgerID: b.options.Ledger.Tip().LedgerID}
	if err := b.saveState(empty); err != nil {
		return err
	}
	b.roster = nil
	b.isDamaged.Store(false)
	b.publishState(empty, nil)
	return errors.Join(b.trieFile.Truncate(0), b.sequenceFile.Truncate(0))
}

// saveState makes the data that next refers to durable, and then next itself.
func (b *Inbox) saveState(next state) error {
	if next.Trie.End > b.saved.Trie.End {
		for _, file := range []vfs.File{b.trieFile, b.sequenceFile} {
			b.options.Pause()
			if err := file.Sync(); err != nil {
				return errors.Join(err, file.DiscardCache())
			}
		}
	}
	b.options.Pause()
	if b.isSaveUncertain {
		// A state file refuses every write after a failed one until it is reopened.
		reopened, _, err := store.OpenStateFile(b.options.FS, stateFileName)
		if err != nil {
			return err
		}
		_ = b.stateFile.Close()
		b.stateFile = reopened
	}
	err := b.stateFile.Save(codec.Marshal(next))
	if b.isSaveUncertain = err != nil; err == nil {
		b.saved = next
		b.durableHeight.Store(next.Height)
	}
	return err
}

func (b *Inbox) publishState(next state, err error) {
	if previous := b.current.Swap(&snapshot{next, err, make(chan struct{})}); previous != nil {
		close(previous.changed)
	}
}

// Changed returns a channel that is closed at the next change of the progress.
func (b *Inbox) Changed() <-chan struct{} { return b.current.Load().changed }

// GetProgress returns the state of the scan.
func (b *Inbox) GetProgress() Progress {
	current := b.current.Load()
	return Progress{Height: current.Height, RecordCount: current.RecordCount, MissedHeight: current.MissedHeight, Err: current.err}
}

// GetDurableHeight returns the height after which the scan resumes following a
// crash. It never blocks.
func (b *Inbox) GetDurableHeight() uint64 { return b.durableHeight.Load() }

// Close saves the scanned height and closes the files.
func (b *Inbox) Close() error {
	var err error
	if current := b.current.Load().state; current != b.saved {
		err = b.saveState(current)
	}
	return errors.Join(err, b.closeFiles())
}

func (b *Inbox) closeFiles() (err error) {
	if b.stateFile != nil {
		err = b.stateFile.Close()
	}
	for _, file := range []vfs.File{b.trieFile, b.sequenceFile} {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
