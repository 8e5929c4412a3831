package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

const (
	// recentBlockCount is the number of blocks below the tip that are scrubbed first
	// after Open, because a power loss damages those.
	recentBlockCount = 1024
	// maxQueuedDamageCount bounds the heights that reads queue for Scrub.
	maxQueuedDamageCount = 1024
	// transitionsScrubInterval is the largest number of blocks between two checks of
	// the transitions files.
	transitionsScrubInterval = 4096
)

// scrubber is the state of the cyclic scan.
type scrubber struct {
	nextHeight uint64
	// restartHeight is where the scan continues after the tip, if it is retained.
	restartHeight uint64
	// initialCount is the number of blocks that were stored at Open, less the number scanned since.
	initialCount int64
	// damagedHeights is sorted and holds what the next Scrub returns.
	damagedHeights []uint64
}

// newScrubber starts with the recent blocks. It continues at a pseudorandom
// height, so that a node that restarts often still covers a long chain.
func newScrubber(firstHeight uint64, tip ledger.Tip) scrubber {
	blockCount := tip.Height + 1 - firstHeight
	if blockCount <= recentBlockCount {
		return scrubber{initialCount: int64(blockCount)}
	}
	return scrubber{
		initialCount:  int64(blockCount),
		nextHeight:    tip.Height + 1 - recentBlockCount,
		restartHeight: firstHeight + binary.BigEndian.Uint64(tip.Hash[:])%blockCount,
	}
}

// Scrub verifies the checksums of the next blockCount blocks of an endless cyclic
// scan, and rebuilds damaged offsets and transitions files. It returns the damaged
// heights that it has found since the last call, in ascending order, and those that
// reads have found unless Options.HasPrivateReads is set.
func (s *Store) Scrub(blockCount int) (damagedHeights []uint64, err error) {
	reader := blockReader{store: s}
	defer reader.closeFile()
	buffer := bufferPool.Get().(*[]byte)
	defer bufferPool.Put(buffer)
	firstHeight := s.FirstHeight()
	for range min(blockCount, int(s.Tip().Height+1-firstHeight)) {
		height := s.advanceScrubber()
		reader.nextHeight = 0 // The offset lookup is part of the check.
		encoded, err := reader.readEncoded(height, *buffer)
		if err = s.classifyError(height, err, true); err == nil {
			*buffer = encoded
		} else if !errors.Is(err, ErrCorrupt) && !errors.Is(err, ErrPruned) && !isOutOfDescriptors(err) {
			return nil, err
		}
		if height == firstHeight || height%transitionsScrubInterval == 0 {
			if err := s.scrubTransitions(); err != nil && !isOutOfDescriptors(err) {
				return nil, err
			}
		}
	}
	s.scrubberMutex.Lock()
	defer s.scrubberMutex.Unlock()
	damagedHeights, s.scrubber.damagedHeights = s.scrubber.damagedHeights, nil
	return slices.DeleteFunc(damagedHeights, func(height uint64) bool { return height < s.FirstHeight() }), nil
}

func (s *Store) advanceScrubber() uint64 {
	s.scrubberMutex.Lock()
	defer s.scrubberMutex.Unlock()
	if s.scrubber.nextHeight > s.Tip().Height {
		s.scrubber.nextHeight, s.scrubber.restartHeight = s.scrubber.restartHeight, 0
	}
	height := max(s.scrubber.nextHeight, s.FirstHeight())
	s.scrubber.nextHeight = height + 1
	s.scrubber.initialCount--
	return height
}

// HasScrubbedInitialBlocks reports whether Scrub has verified as many blocks as the store had at Open.
// That covers those that a power loss can have damaged.
func (s *Store) HasScrubbedInitialBlocks() bool {
	s.scrubberMutex.Lock()
	defer s.scrubberMutex.Unlock()
	return s.scrubber.initialCount <= 0
}

func (s *Store) scrubTransitions() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err := s.getWriteError(); err != nil || len(s.transitions) == 0 {
		return err
	}
	return s.recordFailure(s.restoreTransitionsFiles())
}

// queueDamage queues height, and the block that cause says must be repaired first.
func (s *Store) queueDamage(height uint64, cause error) {
	if headerErr, isHeaderErr := errors.AsType[*damagedHeaderError](cause); isHeaderErr {
		s.queueDamage(headerErr.height, nil)
	}
	s.scrubberMutex.Lock()
	defer s.scrubberMutex.Unlock()
	heights := s.scrubber.damagedHeights
	if index, isQueued := slices.BinarySearch(heights, height); !isQueued {
		s.scrubber.damagedHeights = slices.Insert(heights, index, height)[:min(len(heights)+1, maxQueuedDamageCount)]
	}
}

// Repair verifies an untrusted block and durably writes it over the stored one if
// that is damaged. Repair heights in ascending order: the error matches ErrCorrupt
// if the block's offset depends on an earlier damaged block, which the next Scrub
// returns.
func (s *Store) Repair(block *ledger.Block) error {
	height := block.Header.Height
	if _, err := s.findSegment(height); err != nil {
		return err
	}
	if err := s.VerifyEarlierBlock(block); err != nil {
		return err
	}
	frame, err := appendBlockFrame(nil, BlockFormat, block)
	if err != nil {
		return err
	}
	if stored, err := s.loadBlock(height); err != nil || s.VerifyEarlierBlock(stored) != nil {
		if err := s.overwriteFrame(height, frame); err != nil {
			return err
		}
	} else if stored.Header != block.Header {
		return fmt.Errorf("block %d has hash %s, but the stored certified block has hash %s", height, block.Header.Hash(), stored.Header.Hash())
	}
	s.scrubberMutex.Lock()
	defer s.scrubberMutex.Unlock()
	s.scrubber.damagedHeights = slices.DeleteFunc(s.scrubber.damagedHeights, func(queued uint64) bool { return queued == height })
	return nil
}

// VerifyEarlierBlock checks the certificate and the body of a block up to the tip, which may be
// pruned, and its links to the adjacent blocks that are readable.
func (s *Store) VerifyEarlierBlock(block *ledger.Block) error {
	header, tip := &block.Header, s.Tip()
	s.verifierMutex.Lock()
	if header.ConfigurationHash == tip.Configuration.Hash() {
		s.verifier.position = tip
	}
	configuration, err := s.verifier.findConfiguration(header, s.GetTransitions(header.Height))
	s.verifierMutex.Unlock()
	if err != nil {
		return err
	} else if err := verifyCertifiedBlock(block, configuration); err != nil {
		return err
	}
	expectedHash := header.PreviousHash
	if header.Height == 1 {
		expectedHash = tip.LedgerID
	} else if previous, err := s.loadBlock(header.Height - 1); err == nil {
		expectedHash = previous.Header.Hash()
	}
	if header.PreviousHash != expectedHash {
		return fmt.Errorf("%w: block %d has previous_hash %s, expected %s", ErrOtherBranch, header.Height, header.PreviousHash, expectedHash)
	}
	if next, err := s.loadBlock(header.Height + 1); err == nil && next.Header.PreviousHash != header.Hash() {
		return fmt.Errorf("%w: block %d has hash %s, expected %s", ErrOtherBranch, header.Height, header.Hash(), next.Header.PreviousHash)
	}
	return nil
}

func (s *Store) overwriteFrame(height uint64, frame []byte) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	g, err := s.findSegment(height)
	if err = cmp.Or(s.getWriteError(), err); err != nil {
		return err
	}
	// If the active segment was deleted, appends must move to the new file.
	if g.last >= s.tip.Height {
		if err := s.closeActiveFile(); err != nil {
			return s.recordFailure(err)
		}
	}
	file, err := s.directory.OpenOrCreate(s.getSegmentName(g, blocksSuffix))
	if err != nil {
		return s.recordFailure(err)
	}
	defer file.Close()
	offset, err := s.findOffset(g, file, height)
	if err != nil {
		return s.classifyError(height, err, true)
	}
	if err := writeDurably(file, frame, offset); err != nil {
		return s.recordFailure(err)
	}
	return s.recordFailure(s.directory.Sync())
}

func writeDurably(file vfs.File, data []byte, offset int64) error {
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	return file.Sync()
}
