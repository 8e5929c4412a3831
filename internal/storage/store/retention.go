package store

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

const (
	// maxIndexSizePerEntry covers an entry's 41 bytes, its copy in a merge, and obsolete entries.
	maxIndexSizePerEntry = 128
	// windowSegmentCount is the number of segments into which a SizeLimit is divided.
	windowSegmentCount = 16
)

// SizeLimit bounds the bytes of the blocks and the entry index. It assumes that every block is
// full, so the retained heights depend only on the chain's parameters. The zero value is no limit.
type SizeLimit struct {
	MaxSize int64
	// IsDefault means that the owner has not asked for pruning. The limit then applies only to a
	// store that was created with one, or once opened with one that is not a default.
	IsDefault bool
}

// getWindowName returns the empty file that permits pruning by a default SizeLimit.
func (s *Store) getWindowName() string { return s.prefix + "window" }

// applySizeLimit sets maxSize. names are the files of the directory.
func (s *Store) applySizeLimit(names []string) error {
	limit, hasWindow := s.options.SizeLimit, slices.Contains(names, s.getWindowName())
	if limit.MaxSize == 0 || limit.IsDefault && !hasWindow && len(s.segments) > 0 {
		return nil
	}
	s.maxSize = limit.MaxSize
	if hasWindow {
		return nil
	}
	return vfs.WriteFile(s.directory, s.getWindowName(), nil)
}

// countFittingBlocks returns how many blocks up to the tip fit maxSize, or 0 without a limit.
// Heights below 1 count with the parameters of the genesis.
func (s *Store) countFittingBlocks() uint64 {
	if s.maxSize == 0 {
		return 0
	}
	c := s.published.Load()
	tipHeight, transitions := c.tip.Height, c.transitions
	remainingSize, height, parameters := uint64(s.maxSize), tipHeight, &s.options.Genesis.Configuration.Parameters
	for _, transition := range slices.Backward(transitions) {
		changed := transition.Change.Parameters
		if changed == nil {
			continue
		}
		size := (height - transition.Header.Height) * getMaxStoredSize(changed)
		if size > remainingSize {
			parameters = changed
			break
		}
		remainingSize, height = remainingSize-size, transition.Header.Height
	}
	return max(tipHeight-height+remainingSize/getMaxStoredSize(parameters), 2*minSegmentSpan)
}

func getMaxStoredSize(parameters *ledger.Parameters) uint64 {
	return uint64(ledger.MaxBlockSize(parameters.RoundCapacity) + parameters.RoundCapacity*maxIndexSizePerEntry)
}

// GetRetainBlocks returns the number of recent blocks that the store keeps, or 0 if it keeps
// all. It does no I/O, and depends only on the options, the directory's origin and the chain.
func (s *Store) GetRetainBlocks() uint64 {
	if count := s.countFittingBlocks(); count > 0 {
		return count - clampSegmentSpan(count/windowSegmentCount)
	}
	return s.options.RetainBlocks
}

// GetFirstRetainedHeight returns the lowest height that the options ask the store to have.
func (s *Store) GetFirstRetainedHeight() uint64 {
	tipHeight, count := s.Tip().Height, s.GetRetainBlocks()
	switch {
	case count > 0:
		return tipHeight + 1 - min(count, tipHeight)
	case s.options.SizeLimit.MaxSize > 0:
		return s.FirstHeight() // A default that does not apply asks for nothing.
	}
	return 1
}

func clampSegmentSpan(span uint64) uint64 { return min(max(span, minSegmentSpan), maxSegmentSpan) }

// getSegmentSpan returns the number of blocks of a new segment.
func (s *Store) getSegmentSpan() uint64 {
	switch {
	case s.options.segmentSpan > 0:
		return s.options.segmentSpan
	case s.maxSize > 0:
		return clampSegmentSpan(min(s.countFittingBlocks(), uint64(s.maxSize)/getMaxStoredSize(&s.tip.Configuration.Parameters)) / windowSegmentCount)
	case s.options.RetainBlocks > 0:
		return clampSegmentSpan(s.options.RetainBlocks / 4)
	}
	return maxSegmentSpan
}

func (s *Store) isExpired(g segment) bool {
	if s.maxSize > 0 {
		return s.tip.Height+1-g.first >= s.countFittingBlocks()
	}
	return s.options.RetainBlocks > 0 && s.tip.Height-g.last >= s.options.RetainBlocks
}

func (s *Store) isPrunable(oldest segment) bool {
	return s.isExpired(oldest) && (s.options.GetPruneLimit == nil || oldest.last <= s.options.GetPruneLimit())
}

// confirmPruning announces the removal of oldest, and repeats isPrunable, since GetPruneLimit can have fallen.
func (s *Store) confirmPruning(oldest segment) bool {
	if s.options.SetPruningHeight == nil {
		return true
	}
	s.options.SetPruningHeight(oldest.last)
	isConfirmed := s.isPrunable(oldest)
	if !isConfirmed {
		s.options.SetPruningHeight(0)
	}
	return isConfirmed
}

// recordUnexpiredHeight stores where the store would start without GetPruneLimit, if that holds back a segment.
func (s *Store) recordUnexpiredHeight() error {
	height := s.unexpiredMarker.height
	for index := 0; index+1 < len(s.segments) && s.isExpired(s.segments[index]); index++ {
		height = max(height, s.segments[index].last+1)
	}
	return s.unexpiredMarker.storeHeight(s.directory, height)
}

// pruneSegments schedules the removal of the segments outside RetainBlocks or SizeLimit.
func (s *Store) pruneSegments() error {
	for len(s.segments) > 1 && s.isPrunable(s.segments[0]) && s.confirmPruning(s.segments[0]) {
		oldest := s.segments[0]
		s.obsoleteNames = append(s.obsoleteNames, s.getSegmentName(oldest, blocksSuffix))
		if oldest.hasOffsetsFile() {
			s.obsoleteNames = append(s.obsoleteNames, s.getSegmentName(oldest, offsetsSuffix))
		}
		s.segments, s.firstHeight = s.segments[1:], oldest.last+1
		s.publishContents()
		if s.options.OnPrune != nil {
			s.options.OnPrune()
		}
	}
	return cmp.Or(s.firstMarker.storeHeight(s.directory, s.firstHeight), s.recordUnexpiredHeight())
}
