package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"meridian.example/meridian/internal/storage/framing"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// bufferPool holds frame buffers, shared by all stores of the process.
var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

// appendBlockFrame appends the frame of block to buffer.
func appendBlockFrame(buffer []byte, format framing.Format, block *ledger.Block) ([]byte, error) {
	start := len(buffer)
	buffer, err := block.AppendBinary(append(buffer, make([]byte, framing.HeaderSize)...))
	if err != nil {
		return nil, fmt.Errorf("encode block %d: %w", block.Header.Height, err)
	}
	format.PutHeader(buffer[start:], block.Header.Height)
	return buffer, nil
}

// Append stores the successor of Tip, which the caller has verified; tip is the
// position after it. The block is durable after the next Sync. An error that does
// not match ErrFailed leaves the store unchanged.
func (s *Store) Append(block *ledger.Block, tip ledger.Tip) (err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err := s.getWriteError(); err != nil {
		return err
	}
	header := &block.Header
	if header.Height != s.tip.Height+1 || header.PreviousHash != s.tip.Hash {
		return fmt.Errorf("block %d with previous_hash %s does not extend tip %d with hash %s", header.Height, header.PreviousHash, s.tip.Height, s.tip.Hash)
	}
	if tip.Height != header.Height || tip.Hash != header.Hash() {
		return fmt.Errorf("tip %d with hash %s is not the position after block %d", tip.Height, tip.Hash, header.Height)
	}
	buffer := bufferPool.Get().(*[]byte)
	defer bufferPool.Put(buffer)
	if *buffer, err = appendBlockFrame((*buffer)[:0], BlockFormat, block); err != nil {
		return err
	}
	if err := s.writeBlock(block, tip, *buffer); err != nil {
		return s.recordFailure(err)
	}
	// Later calls catch up on maintenance that lacked a descriptor.
	if err := s.maintainFiles(); !isOutOfDescriptors(err) {
		return s.recordFailure(err)
	}
	return nil
}

// writeBlock writes frame, which encodes block, and then publishes tip.
func (s *Store) writeBlock(block *ledger.Block, tip ledger.Tip, frame []byte) error {
	if err := s.openActiveFile(tip.Height); err != nil {
		return err
	}
	if !block.Header.IsVersion1 && !s.hasHeaderVersionFile {
		if err := vfs.WriteFile(s.directory, s.getHeaderVersionName(3), nil); err != nil {
			return err
		}
		s.hasHeaderVersionFile, s.hasUnsyncedMetadata = true, true
	}
	if err := s.writeHashRecord(tip); err != nil {
		return err
	}
	transitions, transitionsSize := s.transitions, s.transitionsSize
	if block.Change != nil {
		transition, err := s.appendTransition(block)
		if err != nil {
			return err
		}
		transitions = append(transitions, transition)
	}
	if _, err := s.activeFile.WriteAt(frame, s.activeSize); err != nil {
		s.transitionsSize = transitionsSize
		return err
	}
	s.tailPage.moveTo(s.segments[len(s.segments)-1], tip.Height)
	s.tailPage.setOffset(tip.Height, s.activeSize)
	s.activeSize += int64(len(frame))
	s.tip, s.tipBlock, s.transitions = tip, copyCertifiedHeader(block), transitions
	s.publishContents()
	return nil
}

func copyCertifiedHeader(block *ledger.Block) *ledger.Block {
	return &ledger.Block{Header: block.Header, Certificate: slices.Clone(block.Certificate)}
}

// openActiveFile opens the segment of height, starting one if the last is full.
func (s *Store) openActiveFile(height uint64) (err error) {
	if len(s.segments) == 0 || s.segments[len(s.segments)-1].last < height {
		if err := s.closeActiveFile(); err != nil {
			return err
		}
		span := s.getSegmentSpan()
		if len(s.segments) == 0 {
			span -= s.options.SegmentPhase % minSegmentSpan
		}
		s.activeSize, s.rollbackSize = 0, 0
		s.segments = append(s.segments, segment{height, height + span - 1})
	}
	if s.activeFile == nil {
		s.hasUnsyncedMetadata = true
		s.activeFile, err = s.directory.OpenOrCreate(s.getSegmentName(s.segments[len(s.segments)-1], blocksSuffix))
	}
	return err
}

func (s *Store) closeActiveFile() error {
	file := s.activeFile
	if file == nil {
		return nil
	}
	s.activeFile, s.hasUnsyncedMetadata = nil, true
	return file.Close()
}

// maintainFiles does a bounded amount of work on derived and obsolete files.
func (s *Store) maintainFiles() error {
	active, height := s.segments[len(s.segments)-1], s.tip.Height
	if height == active.last || (height+1-active.first)%offsetsPerPage == 0 {
		if err := s.writeOffsetPage(active, s.tailPage); err != nil {
			return err
		}
	}
	if err := cmp.Or(s.pruneSegments(), s.updateSnapshot()); err != nil {
		return err
	}
	if len(s.obsoleteNames) > 0 && s.completeHashRecords(s.obsoleteNames[0]) {
		isRemoved, err := vfs.RemoveIncrementally(s.directory, s.obsoleteNames[0])
		if err != nil {
			return err
		}
		if isRemoved {
			s.obsoleteNames = s.obsoleteNames[1:]
		}
	}
	return nil
}

// Sync makes all blocks durable, including those that an earlier process
// appended. It normally costs one fdatasync.
func (s *Store) Sync() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err := s.getWriteError(); err != nil {
		return err
	}
	if s.activeFile != nil {
		if err := s.activeFile.Sync(); err != nil {
			if s.options.AllowsRetries {
				return s.recordFailure(err)
			}
			// Linux keeps pages whose writeback failed readable and marks them clean.
			// Truncation stops the next process from taking them for durable blocks.
			return s.recordFailure(errors.Join(err, s.activeFile.Truncate(s.rollbackSize)))
		}
	}
	s.rollbackSize = s.activeSize
	if s.hasUnsyncedMetadata {
		if err := s.syncInactiveFiles(); err != nil {
			return s.recordFailure(err)
		}
		s.hasUnsyncedMetadata = false
	}
	return nil
}

// listUnsyncedNames returns the transitions files and the segments from syncedMarker on.
func (s *Store) listUnsyncedNames() []string {
	names := s.getTransitionsNames()
	for _, current := range slices.Backward(s.segments) {
		if current.last < s.syncedMarker.height {
			break
		}
		names = append(names, s.getSegmentName(current, blocksSuffix))
	}
	return names
}

// syncInactiveFiles syncs the files of listUnsyncedNames and the directory, and then
// moves syncedMarker to the tip.
func (s *Store) syncInactiveFiles() error {
	for _, name := range s.listUnsyncedNames() {
		if err := vfs.IgnoreNotExist(vfs.SyncFile(s.directory, name)); err != nil {
			return err
		}
	}
	if err := s.directory.Sync(); err != nil {
		return err
	}
	return s.syncedMarker.storeHeight(s.directory, s.tip.Height)
}
