// Package store keeps a certified chain on disk, and a replica's consensus state.
//
// Blocks are checksummed frames in append-only segment files. Offsets and the
// entry index are derived from them and are rebuilt when damaged. A damaged block
// is never served: Scrub reports it, and Repair accepts a copy from any peer.
// docs/storage.md specifies the files.
package store

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"meridian.example/meridian/internal/storage/hashindex"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

var (
	// ErrNotFound reports height 0 or a height above the tip.
	ErrNotFound = errors.New("block not found")
	// ErrPruned reports a height below FirstHeight.
	ErrPruned = errors.New("block is pruned")
	// ErrCorrupt reports a damaged block. The next Scrub returns its height, and a
	// retry succeeds after Repair.
	ErrCorrupt = errors.New("stored block is damaged")
	// ErrOtherBranch reports a certified block that does not link to the stored ones.
	ErrOtherBranch = errors.New("block is of another branch")
	// ErrWrongLedger reports a directory that holds the files of another ledger.
	ErrWrongLedger = errors.New("directory belongs to another ledger")
	// ErrFailed reports a failed write or fsync. The store or state file refuses all
	// later writes, because the state of the disk is unknown until it is reopened.
	// Options.AllowsRetries is the exception.
	ErrFailed = errors.New("storage write failed")
	// ErrReadOnly reports a write after Close or OpenReadOnly.
	ErrReadOnly = errors.New("store is closed or read-only")
)

// Options configures a store.
type Options struct {
	Genesis *ledger.Genesis
	// Checkpoint, if set, is the position after which an empty store starts.
	Checkpoint *ledger.Checkpoint
	// IndexEntries enables FindEntry.
	IndexEntries bool
	// KeepsHashes enables ComparePrunedHash for the blocks that Append stores.
	KeepsHashes bool
	// MinComparedHeight, unless 0, is the lowest height at which an unknown hash must not count as equal.
	MinComparedHeight uint64
	// HasPrivateReads keeps damage that a read finds out of the result of Scrub. A
	// repair request would tell a replica which block was read.
	HasPrivateReads bool
	// DiscardsCache makes Open read from the device the blocks that an earlier process
	// may have failed to sync. A caller that relies on Sync must set it.
	DiscardsCache bool
	// AllowsRetries keeps the store writable after ErrFailed, and keeps the blocks of a
	// failed Sync readable. No later Sync guarantees their durability, so it is only for
	// a caller that can fetch them again. A failed Append may have advanced Tip.
	AllowsRetries bool
	// RetainBlocks, unless 0, is the number of recent blocks to keep. Older ones are
	// deleted one segment at a time.
	RetainBlocks uint64
	// SizeLimit is an alternative to RetainBlocks.
	SizeLimit SizeLimit
	// SegmentPhase shortens the first segment, so that stores that share a file
	// system and start together create and delete files at different heights.
	SegmentPhase uint64
	// GetPruneLimit, if not nil, returns the highest height that no reader needs any
	// more, even after a crash. Later blocks are kept whatever the retention is. Open
	// and Append call it, so it must not block.
	GetPruneLimit func() uint64
	// SetPruningHeight, if not nil, receives the last height of a segment before the call of GetPruneLimit
	// that decides its removal, and 0 if the segment stays. A reader that lowers the limit and then loads
	// that height and FirstHeight therefore knows which blocks remain. It must not block.
	SetPruningHeight func(height uint64)
	// OnPrune, if not nil, is called after FirstHeight has risen and before a file is removed.
	OnPrune func()
	// segmentSpan, unless 0, replaces the span that follows from the retention.
	segmentSpan uint64
}

// Store is a gap-free range of a chain. It is safe for concurrent use, and holds
// one descriptor between calls. Reads of blocks take no lock, and the entry index shares none
// with writes of blocks. Locks are taken in the order of the fields.
type Store struct {
	directory vfs.FS
	options   Options
	// prefix starts every file name. It holds the layout version and the ledger ID.
	prefix string
	// maxSize is Options.SizeLimit.MaxSize if that applies to this directory, and else 0.
	maxSize int64
	// refresh is nil except in a result of NewFollower.
	refresh func()

	verifierMutex sync.Mutex
	verifier      blockVerifier

	// writeMutex serializes Append, Sync, Repair, Close and writes of transitions.
	writeMutex sync.Mutex
	// activeFile is the last segment, or nil if it has to be opened.
	activeFile vfs.File
	// activeSize is the size of the last segment. Appends since the last Sync, or
	// since Open, start at rollbackSize <= activeSize.
	activeSize, rollbackSize int64
	transitionsSize          int64
	// snapshotSequence is the configuration sequence of the snapshot file, or 0.
	snapshotSequence uint64
	// hasUnsyncedMetadata covers file names and the transitions files.
	hasUnsyncedMetadata       bool
	firstMarker, syncedMarker marker
	// unexpiredMarker, if it exceeds firstHeight, is where the store would start without GetPruneLimit.
	unexpiredMarker      marker
	obsoleteNames        []string
	hashCursor           hashCursor
	hasHeaderVersionFile bool
	// earlier is nil, or the store of the latest Extension.
	earlier *Store
	// contents is the writer's copy, which publishContents shows to readers.
	contents

	scrubberMutex sync.Mutex
	scrubber      scrubber

	// indexMutex guards index, which began at indexedFirstHeight or was pruned to it.
	indexMutex         sync.Mutex
	index              *hashindex.Index
	indexedFirstHeight uint64

	published atomic.Pointer[contents]
	// writeErr is nil, or the reason why writes are refused.
	writeErr atomic.Pointer[error]
}

// contents describes the stored blocks. The elements of its slices are never modified.
type contents struct {
	tip ledger.Tip
	// tipBlock has only a header and a certificate. It is nil at height 0.
	tipBlock *ledger.Block
	// firstHeight <= tip.Height+1, with equality if the store is empty.
	firstHeight uint64
	// segments cover the heights from firstHeight to tip.Height without a gap.
	// Their files may be missing.
	segments    []segment
	transitions []*ledger.Block
	// tailPage is the offset page of the tip.
	tailPage offsetPage
}

// publishContents follows each change of s.contents. The caller holds writeMutex.
func (s *Store) publishContents() { s.published.Store(new(s.contents)) }

// Tip returns the position after the last block.
func (s *Store) Tip() ledger.Tip { return s.published.Load().tip }

// FirstHeight returns the lowest stored height, or Tip().Height+1 if there is none.
// Pruning raises it, and an Extension lowers it.
func (s *Store) FirstHeight() uint64 { return s.published.Load().firstHeight }

// Genesis returns Options.Genesis.
func (s *Store) Genesis() *ledger.Genesis { return s.options.Genesis }

// GetTransitions returns every block with a change up to and including height,
// without entries, whether pruned or not. The caller must not modify them.
func (s *Store) GetTransitions(height uint64) []*ledger.Block {
	return slices.Clone(selectTransitions(s.published.Load().transitions, height))
}

// GetCheckpoint returns the checkpoint of the tip, or ErrNotFound at height 0.
func (s *Store) GetCheckpoint() (*ledger.Checkpoint, error) {
	c := s.published.Load()
	if c.tipBlock == nil {
		return nil, fmt.Errorf("%w: the ledger is empty", ErrNotFound)
	}
	return &ledger.Checkpoint{Transitions: slices.Clone(c.transitions), Header: c.tipBlock.Header, Certificate: c.tipBlock.Certificate}, nil
}

// Close ends all writes and releases the descriptor. It does not call Sync.
func (s *Store) Close() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.indexMutex.Lock()
	defer s.indexMutex.Unlock()
	s.writeErr.Store(&ErrReadOnly)
	if s.earlier != nil {
		return errors.Join(s.closeActiveFile(), s.earlier.Close())
	}
	return s.closeActiveFile()
}

func (s *Store) getWriteError() error {
	if err := s.writeErr.Load(); err != nil {
		return *err
	}
	return nil
}

// isOutOfDescriptors identifies an error that has left the disk unchanged.
func isOutOfDescriptors(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// recordFailure takes the result of a write, and refuses later writes if it failed.
func (s *Store) recordFailure(err error) error {
	if err == nil || isOutOfDescriptors(err) {
		return err
	}
	if err = fmt.Errorf("%w: %w", ErrFailed, err); s.options.AllowsRetries {
		return err
	}
	s.writeErr.CompareAndSwap(nil, new(err))
	return s.getWriteError()
}
